package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/loop"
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	r, stations := chain(t)
	stations[1].host.Pause()
	r.Run(4 * time.Hour)
	stations[1].host.Resume()
	r.Run(time.Second)
	expectRightClocks(r, stations)
}

func TestAnySetOfWrongClocksRecovers(t *testing.T) {
	t.Parallel()
	skews := []time.Duration{0, contact.Dawn.Sub(world.Epoch), year + time.Hour, 2 * time.Hour, -7 * time.Minute}
	for n := range 125 {
		set := []time.Duration{skews[n%5], skews[n/5%5], skews[n/25]}
		if !slices.Contains(set, 0) {
			continue
		}
		t.Run(fmt.Sprint(set), func(t *testing.T) {
			r, stations := chain(t)
			for i, s := range stations {
				s.host.Kill()
				s.host.Skew(set[i])
				s.host.Start()
			}
			r.Run(36 * time.Hour)
			expectRightClocks(r, stations)
		})
	}
}

func TestRelaysCannotMoveTheTrustedTime(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, contact.Schedule{Period: 6 * time.Hour, Contacts: slices.Concat(
		bothWays(ground, 2, 0, time.Hour, slowest, near), bothWays(ground, 3, 0, time.Hour, slowest, near),
	)}, emulator.Weather{})
	stations := []*station{r.station(ground, true), r.station(2, true), r.station(3, true)}
	for _, s := range stations[1:] {
		s.host.Kill()
		s.host.Skew(year)
		s.host.Start()
	}
	for range 24 * 60 * 6 {
		if r.Run(10 * time.Second); !stations[0].links.TrustedNow().Equal(at(r.Now())) {
			t.Fatalf("at %v the ground's clock shows %v", r.Now(), stations[0].links.TrustedNow())
		}
	}
	expectRightClocks(r, stations)
	if off := stations[1].links.TrustedNow().Sub(at(r.Now())); off.Abs() > 3*time.Second {
		t.Errorf("a relay that hears the ground is %v off", off)
	}
}

// The cluster first hears the ground after its clock has stepped, and so sees no step.
func TestAClockThatTheGroundHasDisownedIsNotTrusted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, contact.Schedule{Contacts: slices.Concat(
		bothWays(ground, relay, 0, time.Hour, slowest, near), bothWays(ground, cluster, 2*time.Hour, time.Hour, slowest, near),
	)}, emulator.Weather{})
	stations := []*station{r.station(ground, true), r.station(relay, true), r.station(cluster, true)}
	r.Run(90 * time.Minute)
	stations[0].host.Skew(12 * time.Minute)
	for range 2 * 60 {
		if r.Run(time.Minute); !stations[2].links.TrustedNow().Equal(at(r.Now())) {
			t.Fatalf("at %v the cluster's clock shows %v", r.Now(), stations[2].links.TrustedNow())
		}
	}
}

func TestAClockThatIsSetBackAgainstAllOthersIsNotTrusted(t *testing.T) {
	t.Parallel()
	r, stations := chain(t)
	r.Run(6 * time.Hour)
	for _, skew := range []time.Duration{-12 * time.Minute, 0} {
		stations[0].host.Skew(skew)
		for range 12 * 6 {
			if r.Run(10 * time.Minute); !stations[0].links.TrustedNow().Equal(at(r.Now())) {
				t.Fatalf("at %v the ground's clock shows %v", r.Now(), stations[0].links.TrustedNow())
			}
		}
	}
}

// dozing is a process whose steady clock has stood still for a while.
type dozing struct {
	*world.Process
	slept *time.Duration
}

func (d dozing) Elapsed() time.Duration { return d.Process.Elapsed() - *d.slept }

func TestANodeThatSleptKeepsItsRightClock(t *testing.T) {
	t.Parallel()
	for _, kernelKnows := range []bool{true, false} {
		r := newRig(t, 1, sixHourly(30*time.Minute, slowest, near), emulator.Weather{})
		var slept time.Duration
		r.configure = func(p *world.Process, config *link.Config) loop.Loop {
			if config.Self == ground {
				return p
			}
			if kernelKnows {
				config.Slept = func() time.Duration { return slept }
			}
			return dozing{p, &slept}
		}
		a, b := r.pair()
		r.Run(time.Hour)
		b.host.Pause()
		r.Run(40 * time.Minute)
		slept = 40 * time.Minute
		b.host.Resume()
		if b.links.Now(); !kernelKnows {
			r.Run(5 * time.Hour) // it takes a neighbour to tell a sleep from a step
		}
		expectRightClocks(r, []*station{a, b})
	}
}

func TestOnlyAGroundsTimeThatRulesOutTheOwnClockRefutesIt(t *testing.T) {
	t.Parallel()
	const skew = 7 * time.Hour
	for name, c := range map[string]struct {
		// The question left, and the ground heard it, this long before the answer came.
		asked, heard     time.Duration
		stepped, refuted bool
	}{
		"an answer in time":                 {asked: 6 * time.Hour, heard: 2 * time.Hour, refuted: true},
		"one that was held back":            {asked: 10 * time.Hour, heard: 2 * time.Hour},
		"one that rules out the relay's":    {asked: 6 * time.Hour, heard: 30 * time.Hour},
		"one from before the clock stepped": {asked: 6 * time.Hour, heard: 2 * time.Hour, stepped: true},
	} {
		t.Run(name, func(t *testing.T) {
			r, stations := chain(t)
			s := stations[2]
			s.host.Kill()
			s.host.Skew(skew)
			s.host.Start()
			r.Run(23 * time.Hour)
			if c.stepped {
				s.host.Skew(skew + time.Hour)
				s.links.Now()
			}
			if r.Run(time.Hour); !s.links.Disputed() || stations[1].links.Disputed() {
				t.Fatal("the cluster alone should dispute the time")
			}
			s.links.Settle(r.Now()-c.asked, at(r.Now()-c.heard))
			r.Run(24 * time.Hour)
			if off := s.links.TrustedNow().Sub(at(r.Now())); (off.Abs() < 3*time.Second) != c.refuted || s.links.Disputed() == c.refuted {
				t.Errorf("its time is %v off", off)
			}
		})
	}
}

func TestAGroundWhoseClockAloneIsWrongRefutesNoCluster(t *testing.T) {
	t.Parallel()
	r, stations := chain(t)
	stations[0].host.Kill()
	stations[0].host.Skew(year)
	stations[0].host.Start()
	for range 72 {
		r.Run(time.Hour)
		s := stations[2]
		if s.links.Settle(r.Now()-time.Minute, at(r.Now()+year)); !s.links.TrustedNow().Equal(at(r.Now())) {
			t.Fatalf("at %v the cluster's clock shows %v", r.Now(), s.links.TrustedNow())
		}
	}
}

func TestOnlyATimeThatAnotherNodeHasShownIsSeconded(t *testing.T) {
	t.Parallel()
	for skew, want := range map[time.Duration]bool{0: true, contact.Dawn.Sub(world.Epoch): true, 2 * time.Hour: false} {
		r, stations := chain(t)
		s := stations[2]
		s.host.Kill()
		s.host.Skew(skew)
		s.host.Start()
		if r.Run(time.Minute); s.links.Seconded() {
			t.Errorf("a clock that is %v out is seconded before any contact", skew)
		}
		if r.Run(24 * time.Hour); s.links.Seconded() != want {
			t.Errorf("with a clock that is %v out, seconded is %v", skew, !want)
		}
		if s.links.Settle(r.Now()-time.Minute, at(r.Now())); !s.links.Seconded() {
			t.Errorf("a clock that was %v out is not seconded after the ground's answer", skew)
		}
	}
}

type borrowing struct {
	*station
	disputes *[]bool
}

func (b borrowing) Borrowed() { *b.disputes = append(*b.disputes, b.links.Disputed()) }

func TestAUserIsToldWhenItsClockIsFirstDisputed(t *testing.T) {
	t.Parallel()
	r, stations := chain(t)
	s, disputes := stations[2], []bool{}
	s.host.Kill()
	s.host.Skew(24 * time.Hour)
	s.host.Start()
	s.links.Start(borrowing{s, &disputes})
	if r.Run(24 * time.Hour); len(disputes) != 1 || !disputes[0] {
		t.Fatalf("it was told with its clock disputed or not: %v", disputes)
	}
}

func TestAClockIsReadByTheDelayOfTheWayThatItCame(t *testing.T) {
	t.Parallel()
	for name, listed := range map[string]bool{"a long link beside a dead bearer": true, "a bearer that the plan lacks": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := lte()
			if s.real.Node, s.real.Name = relay, s.Name; listed {
				s.real.Down = from(0)
			}
			r := newRig(t, 1, sixHourly(time.Hour, slowest, far), emulator.Weather{Bearers: []emulator.Bearer{s.real}})
			r.plan = r.plan.WithBearers(planWith(s).AllBearers())
			shore, ship := r.pair()
			if !listed {
				r.Run(30 * time.Second)
				ship.host.Kill()
				r.plan = r.plan.Planned()
				ship.host.Start()
			}
			for range 120 {
				shore.send(relay, link.Control, 1, 100)
				r.Run(time.Minute)
				expectRightClocks(r, []*station{shore, ship})
			}
			if len(ship.received) == 0 {
				t.Error("the ship heard nothing")
			}
		})
	}
}
