package link_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/platform/growth"
)

// The ground's clock is a minute fast, so every relay disagrees with it, as all seem to while its loop is behind.
func TestADatagramCostsTheSameHoweverManyClocksDisagree(t *testing.T) {
	t.Parallel()
	growth.Check(t, 100, []string{"."}, func(relays int) {
		var contacts []contact.Contact
		for i := range contact.Node(relays) {
			contacts = slices.Concat(contacts, bothWays(ground, 10+i, 0, 24*time.Hour, slowest, near))
		}
		r := newRig(t, 1, contact.Schedule{Contacts: contacts}, emulator.Weather{})
		hub, others := r.station(ground, true), make([]*station, relays)
		for i := range others {
			others[i] = r.station(10+contact.Node(i), true)
		}
		r.Run(time.Hour)
		hub.host.Skew(time.Minute)
		for range 3 {
			for _, s := range others {
				s.send(ground, link.Control, 1, 100)
			}
			r.Run(time.Minute)
		}
		if len(hub.received) != 3*relays {
			t.Errorf("%d bundles of %d have come", len(hub.received), 3*relays)
		}
		expectRightClocks(r, []*station{hub})
	})
}
