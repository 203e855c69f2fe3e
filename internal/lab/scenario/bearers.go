package scenario

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/record"
	"lodestar/internal/platform/yamlfile"
)

// Bearers has the fleet file's, by site and name.
type Bearers map[contact.Node]map[string]contact.Bearer

// Bearers indexes them.
func (s *Scenario) Bearers() Bearers {
	all := Bearers{}
	for _, ways := range s.Fleet.Ways() {
		for _, b := range ways.Bearers {
			if all[b.Site] == nil {
				all[b.Site] = map[string]contact.Bearer{}
			}
			all[b.Site][b.Name] = b
		}
	}
	return all
}

// Links lists every link that is ever open, by the plan, the weather or a bearer, in order.
func (s *Scenario) Links() []contact.Link {
	var bearers []contact.Bearer
	for _, ways := range s.Fleet.Ways() {
		bearers = append(bearers, ways.Bearers...)
	}
	return emulator.Links(s.Plan.WithBearers(bearers), s.Weather)
}

func (s *Scenario) checkBearers() error {
	listed := s.Bearers()
	for i, row := range s.Weather.Bearers {
		if _, known := listed[row.Node][row.Name]; !known {
			return yamlfile.Field(fmt.Sprintf("bearers[%d]", i), "node %d has no bearer %q in %s", row.Node, row.Name, FleetFile)
		}
	}
	return nil
}

// BillEvents gives the emulator's bills as the record has them.
func BillEvents(bills []emulator.Bill) (events []record.Event) {
	for _, bill := range bills {
		for _, day := range slices.SortedFunc(maps.Keys(bill.Days), time.Time.Compare) {
			events = append(events, record.Event{Kind: record.Bill, T: day.Sub(Epoch).Seconds(), From: uint64(bill.Node), Name: bill.Name, Bytes: bill.Days[day]})
		}
	}
	return events
}
