package link_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
)

const year = 365 * 24 * time.Hour

func chain(t *testing.T) (*rig, []*station) {
	r := newRig(t, 1, contact.Schedule{Period: 6 * time.Hour, Contacts: slices.Concat(
		bothWays(ground, relay, time.Hour, 30*time.Minute, slowest, far),
		bothWays(relay, cluster, 3*time.Hour, 20*time.Minute, slowest, near),
	)}, emulator.Weather{})
	return r, []*station{r.station(ground, true), r.station(relay, true), r.station(cluster, true)}
}

func expectRightClocks(r *rig, stations []*station) {
	r.t.Helper()
	for i, s := range stations {
		if off := s.links.Now().Sub(at(r.Now())); off.Abs() > 3*time.Second {
			r.t.Fatalf("at %v, node %d is %v off", r.Now(), i+1, off)
		}
	}
}

func TestASteppedClockIsOutvotedAndDragsNobody(t *testing.T) {
	for victim := range 3 {
		for _, skew := range []time.Duration{5 * time.Minute, -5 * time.Minute, 6 * time.Hour, year} {
			r, stations := chain(t)
			r.Run(6 * time.Hour)
			for _, by := range []time.Duration{skew, 0} {
				stations[victim].host.Skew(by)
				for range 24 * 6 {
					r.Run(10 * time.Minute)
					expectRightClocks(r, stations)
				}
			}
		}
	}
}

func TestANodeThatBootsWithAWrongClockLearnsTheTime(t *testing.T) {
	in1970 := contact.Dawn.Sub(world.Epoch)
	for victim := range 3 {
		for _, skew := range []time.Duration{in1970, year + time.Hour, -7 * time.Minute, 2 * time.Hour} {
			r, stations := chain(t)
			r.Run(6 * time.Hour)
			s := stations[victim]
			s.host.Kill()
			s.host.Skew(skew)
			s.host.Start()
			r.Run(6 * time.Hour)
			expectRightClocks(r, stations)

			to := []contact.Node{relay, cluster, relay}[victim]
			s.send(to, link.Control, 1, 100)
			r.Run(6 * time.Hour)
			stations[to-1].expect(1)
		}
	}
}

func TestDatagramsThatWaitedOutAPauseMoveNoClock(t *testing.T) {
	r, stations := chain(t)
	stations[1].host.Pause()
	r.Run(4 * time.Hour)
	stations[1].host.Resume()
	r.Run(time.Second)
	expectRightClocks(r, stations)
}
