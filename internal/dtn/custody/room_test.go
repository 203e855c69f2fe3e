package custody

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func wasRefused(a Arrived) bool { return a.Refused }

// Each release is twice as large as the relay before its cluster.
func TestWhatARelayHasNoRoomForWaitsAtItsSender(t *testing.T) {
	t.Parallel()
	const day = 24 * 60
	for _, delay := range []time.Duration{time.Second, 5 * time.Minute, 22 * time.Minute} {
		trunk, last := window{a: 1, b: 2, end: day, delay: delay, metered: true}, window{a: 2, b: 10, start: 1, end: day}
		fast, slow := trunk, last
		fast.rate, slow.rate = 100*testRate, testRate/4
		for name, c := range map[string]struct {
			windows []window
			// It arrives by some minute, and so many of the link's delays.
			by, delays float64
		}{
			"away":      {append(repeated(180, 4, window{a: 2, b: 10, start: 120, end: 180}), trunk), 130, 0},
			"open":      {[]window{trunk, last}, 10, 1},
			"slow":      {[]window{fast, slow}, 32, 1},
			"crosslink": {append(repeated(180, 4, window{a: 3, b: 10, start: 120, end: 180}), window{a: 2, b: 3, end: day, delay: delay, metered: true}, window{a: 1, b: 2, end: day, metered: true}), 130, 3},
		} {
			t.Run(fmt.Sprint(name, delay), func(t *testing.T) {
				t.Parallel()
				net := newNetwork(t, 20*mb, c.windows)
				patch := net.patch(40 * mb)
				net.ship(10, net.job("a", message.Routine, patch))
				net.runUntil(1)
				net.mustArrive(10, patch, c.by+c.delays*delay.Minutes())
				for _, relay := range []contact.Node{2, 3} {
					if refused := net.count(relay, wasRefused); refused > patch.Size/4 {
						t.Errorf("node %d refused %d bytes", relay, refused)
					}
				}
			})
		}
	}
}

func TestAFullDiskIsTriedWithOnePieceAtATime(t *testing.T) {
	t.Parallel()
	for _, full := range []contact.Node{2, 10} {
		net := newNetwork(t, ample, []window{{a: 1, b: full, end: 600, delay: 20 * time.Second, metered: true}, {a: 2, b: 10, end: 600, metered: true}})
		net.hosts[full].Disk().SetFull(true)
		patch := net.patch(40 * mb)
		net.ship(10, net.job("a", message.Routine, patch))
		net.runUntil(240)
		if refused := net.count(full, wasRefused); refused > patch.Size/2 {
			t.Errorf("node %d refused %d bytes", full, refused)
		}
		net.hosts[full].Disk().SetFull(false)
		net.mustArrive(10, patch, 270)
	}
}
