package scenario

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/record"
	"lodestar/internal/protocol/spec"
)

// carriersOf lists those of a fleet file that have a rate, for the emulator to enforce.
func carriersOf(fleet spec.Fleet) (all []emulator.Carrier) {
	add := func(c contact.Carrier, site contact.Node, bearer string) {
		if c.Rate == 0 {
			return
		}
		at := slices.IndexFunc(all, func(known emulator.Carrier) bool { return known.Name == c.Name })
		if at < 0 {
			at, all = len(all), append(all, emulator.Carrier{Carrier: c, Ways: map[contact.Node][]string{}})
		}
		all[at].Ways[site] = append(all[at].Ways[site], bearer)
	}
	sites := fleet.Sites()
	for i, ways := range fleet.Ways() {
		add(ways.Carrier, sites[i].Node, "")
		for _, b := range ways.Bearers {
			add(b.Carrier, b.Site, b.Name)
		}
	}
	return all
}

// CarrierEvents gives the emulator's counts as the record has them.
func CarrierEvents(uses []emulator.CarrierUse) (events []record.Event) {
	for _, use := range uses {
		events = append(events, record.Event{Kind: record.Carrier, Name: use.Name, Bytes: use.Bytes, Over: use.Over, Seconds: record.Seconds(use.Busy)})
	}
	return events
}

// addCarriers gives a tile its own copy of each.
func (t tile) addCarriers(big, s *Scenario) {
	for _, c := range s.Fleet.Carriers {
		c.Name = t.name(c.Name)
		if c.Hub != "" && c.Hub != spec.GroundName {
			c.Hub = t.name(c.Hub)
		}
		big.Fleet.Carriers = append(big.Fleet.Carriers, c)
	}
}

func (t tile) carrier(name string) string {
	if name == "" {
		return ""
	}
	return t.name(name)
}
