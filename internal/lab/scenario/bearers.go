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

// Bearer finds one of a site's in the fleet file.
func (s *Scenario) Bearer(node contact.Node, name string) (contact.Bearer, bool) {
	if name == "" {
		return contact.Bearer{}, false
	}
	for _, site := range s.Fleet.Sites() {
		if site.Node != node {
			continue
		}
		for _, b := range s.Fleet.BearersOf(site) {
			if b.Name == name {
				return b, true
			}
		}
	}
	return contact.Bearer{}, false
}

// Links lists every link that is ever open, by the plan, the weather or a bearer, in order.
func (s *Scenario) Links() []contact.Link {
	var bearers []contact.Bearer
	for _, site := range s.Fleet.Sites() {
		bearers = append(bearers, s.Fleet.BearersOf(site)...)
	}
	return emulator.Links(s.Plan.WithBearers(bearers), s.Weather)
}

func (s *Scenario) checkBearers() error {
	for i, row := range s.Weather.Bearers {
		if _, known := s.Bearer(row.Node, row.Name); !known {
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
