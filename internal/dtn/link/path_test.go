package link_test

import (
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

var (
	firewall = emulator.IPSite{Forgets: 30 * time.Second}
	nat      = emulator.IPSite{Forgets: 30 * time.Second, NAT: true}
)

func TestAReleaseCrossesOnceWhateverTheShipsRouter(t *testing.T) {
	t.Parallel()
	for _, ship := range []emulator.IPSite{{}, firewall, nat} {
		if _, cost := (bearer{rate: 10 * mbit, roundTrip: leo, ship: ship}).start(t).deliver(link.Routine, 20e6); cost > 1.08 {
			t.Errorf("behind %+v, it cost %.2f times its size", ship, cost)
		}
	}
}

func TestAnIdleShipStaysInReachForFewBytes(t *testing.T) {
	t.Parallel()
	for _, ship := range []emulator.IPSite{firewall, nat} {
		v := bearer{rate: 2 * mbit, roundTrip: geo, ship: ship}.start(t)
		before := v.bytes()
		if v.Run(24 * time.Hour); v.bytes()-before > 500_000 {
			t.Errorf("behind %+v, an idle day cost %d bytes", ship, v.bytes()-before)
		}
		for range 20 {
			if v.Run(7 * time.Minute); v.latency(v.shore[0], v.ship[0], relay) > geo {
				t.Fatalf("behind %+v, a notice waited for the ship to speak", ship)
			}
		}
	}
}

func TestATransferGoesOnSoonAfterAChangeOfAddress(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{leo, geo} {
		b := bearer{rate: 2 * mbit, roundTrip: roundTrip, ship: nat}
		steady, _ := b.start(t).deliver(link.Routine, 10e6)
		b.ship.Moves = []time.Duration{80 * time.Second}
		if moved, _ := b.start(t).deliver(link.Routine, 10e6); moved-steady > 3*time.Second+2*roundTrip {
			t.Errorf("%v: the change cost %v", b, moved-steady)
		}
	}
}

func TestANewLeaderAtEitherEndIsFoundThroughNAT(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"shore", "ship"} {
		v := bearer{rate: 2 * mbit, roundTrip: leo, ship: nat}.start(t)
		v.deliver(link.Routine, 1e6)
		shore, ship := v.shore[0], v.ship[0]
		if end == "shore" {
			shore.host.Kill()
			shore = v.shore[1]
			shore.links.SetActive(true)
		} else {
			ship.host.Kill()
			ship = v.ship[1]
			ship.links.SetActive(true)
		}
		if took := v.latency(shore, ship, relay); took > 15*time.Second {
			t.Errorf("with a new leader on the %s, a notice took %v", end, took)
		}
	}
}

func TestALinkWithNoWayBackStillSends(t *testing.T) {
	t.Parallel()
	b := bearer{rate: 2 * mbit, roundTrip: leo}
	b.weather.Outages = []emulator.Outage{{From: emulator.Selector(relay), Start: 30 * time.Second, End: week}}
	b.start(t).deliver(link.Routine, 5e6)
}

func TestAShipIsFoundAgainOnceUDPPasses(t *testing.T) {
	t.Parallel()
	b := bearer{rate: 2 * mbit, roundTrip: leo, ship: nat}
	b.ship.NoUDP = []emulator.Spell{{Start: 50 * time.Second, End: 10 * time.Minute}}
	v := b.start(t)
	v.Run(10 * time.Minute)
	if took := v.latency(v.shore[0], v.ship[0], relay); took > time.Second {
		t.Errorf("a minute after the block, a notice took %v", took)
	}
}

func TestALinkThatSendsCopiesFindsItsRealRate(t *testing.T) {
	t.Parallel()
	const rate = 4 * mbit
	for _, planned := range []int64{rate / 4, rate * 2} {
		v := bearer{rate: rate, planned: planned, roundTrip: leo, queue: 5 * time.Second, mute: true}.start(t)
		v.deliver(link.Routine, 100e6)
		took, cost := v.deliver(link.Routine, 50e6)
		if used := 50e6 * cost / took.Seconds() / rate; cost < 3 || cost > 3.5 || used < 0.8 {
			t.Errorf("planned at %d B/s, it sent %.2f times its size, and used %.0f%% of the link", planned, cost, 100*used)
		}
	}
}

// Behind NAT no sibling hears what the leader misses, so only a turn can show whether the fault is the leader's.
func TestAShipsLeaderThatNobodyAnswersLetsAnotherTry(t *testing.T) {
	t.Parallel()
	for outage, want := range map[time.Duration]bool{time.Minute: false, 5 * time.Minute: true} {
		b := bearer{rate: 2 * mbit, roundTrip: leo, ship: nat}
		b.ship.NoUDP = []emulator.Spell{{Start: time.Minute, End: time.Minute + outage}}
		v := b.start(t)
		var ship, shore bool
		v.ship[0].links.Start(watching{v.ship[0], &ship})
		v.shore[0].links.Start(watching{v.shore[0], &shore})
		if v.Run(outage); ship != want || shore {
			t.Errorf("after %v, the ship would give way: %v, and the ground: %v", outage, ship, shore)
		}
		v.latency(v.ship[0], v.shore[0], ground)
		if v.Run(time.Minute); ship {
			t.Errorf("after %v, it would still give way once it is answered", outage)
		}
	}
}

func TestAGroundBehindNATLetsAnotherLeaderTryWhenNobodyAnswers(t *testing.T) {
	t.Parallel()
	b := bearer{rate: 2 * mbit, roundTrip: leo, shore: nat}
	b.shore.NoUDP = []emulator.Spell{{Start: time.Minute, End: week}}
	v := b.start(t)
	var givesWay bool
	v.shore[0].links.Start(watching{v.shore[0], &givesWay})
	if !v.RunUntil(time.Hour, func() bool { return givesWay }) {
		t.Error("after an hour, it has let no other replica try")
	}
}

func TestALeadersSiblingsGetWhatCrossedOnce(t *testing.T) {
	t.Parallel()
	v := bearer{rate: 2 * mbit, roundTrip: leo, ship: nat}.start(t)
	v.deliver(link.Routine, 4*piece)
	v.Run(time.Second)
	v.ship[1].expect(4)
	v.ship[2].expect(4)
}
