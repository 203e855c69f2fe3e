package link_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

func TestEverythingArrivesInAnyWeather(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		r := newRig(t, seed, contact.Schedule{}, emulator.Weather{})
		random := r.NewRand("test")
		delay := []time.Duration{0, near, 5 * time.Minute, far}[random.IntN(4)]
		weather := lossy(random.Float64()*0.1, 1+random.Float64()*8)
		for range random.IntN(4) {
			start := time.Duration(random.IntN(3))*6*time.Hour + time.Duration(random.IntN(600))*time.Second
			weather.Outages = append(weather.Outages, emulator.Outage{
				From: emulator.Selector(random.IntN(3)), Start: start, End: start + time.Duration(1+random.IntN(900))*time.Second,
			})
		}
		r = newRig(t, seed, sixHourly(10*time.Minute, slowest+random.Int64N(200_000), delay), weather)
		r.repair = link.Repair(random.IntN(4))
		a, b := r.pair()
		const bundles = 100
		for range bundles {
			size := []int{8, 200, 1419, 1421, 20_000, piece, 2_000_000}[random.IntN(7)]
			class := link.Class(random.IntN(5))
			r.After(time.Duration(random.IntN(900))*time.Second, func() { a.send(relay, class, 1, size) })
		}
		r.RunUntil(10*24*time.Hour, func() bool { return len(b.received) == bundles })
		r.Run(7 * time.Hour)
		// Only what was given back, as when a contact broke off, can come twice.
		for _, tag := range a.lost {
			b.again[tag]--
		}
		maps.DeleteFunc(b.again, func(_ uint64, unexplained int) bool { return unexplained <= 0 })
		if len(b.received) != bundles || len(b.again) > 0 {
			t.Fatalf("seed %d: %d of %d bundles arrived, and these again: %v", seed, len(b.received), bundles, b.again)
		}
		// The radio takes no probe of a closed link, and drops some of what a trial sends.
		stats := a.links.Stats(relay)
		if got, want := stats.Total(), r.radio.Bytes()[contact.Link{From: ground, To: relay}]; got < want || got-stats.Probes > want+want/20 {
			t.Fatalf("seed %d: the node sent %d bytes, and %d fell within windows", seed, got, want)
		}
	}
}

func TestAnIdleLinkSendsOneHelloAWindow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(40*time.Minute, slowest, far), emulator.Weather{})
	a, b := r.pair()
	r.Run(24 * time.Hour)
	for _, stats := range []link.Stats{a.links.Stats(relay), b.links.Stats(ground)} {
		if stats.Total()-stats.Probes > 4*80 || stats.Acks == 0 || stats.Probes > 24*12*60 {
			t.Errorf("four windows cost %+v", stats)
		}
	}
	if want := []string{"opened 2 at 1m0s", "closed 2 at 41m0s", "opened 2 at 6h1m0s"}; !slices.Equal(a.events[:3], want) {
		t.Errorf("events %q", a.events)
	}
	if heard := b.links.Heard(ground).Sub(at(18*time.Hour + time.Minute + far)); heard.Abs() > time.Second {
		t.Errorf("Heard is %v off", heard)
	}
}

func TestAnUrgentBundleOvertakesOneThatHasStarted(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(time.Hour, slowest, near), emulator.Weather{})
	a, b := r.pair()
	a.send(relay, link.Bulk, 3, 8_000_000)
	r.Run(2 * time.Minute)
	tag := a.send(relay, link.Urgent, 1, 1000)
	r.Run(near + 3*time.Second)
	b.expect(1)
	if late := at(b.received[tag]).Sub(a.sent[tag]); late.Abs() > time.Second/10 {
		t.Errorf("it arrived %v after the time that Sent gave", late)
	}
}

func TestRepeatsDoNotStarveBehindABetterClass(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(time.Hour, 250_000, near), lossy(0.02, 3))
	a, b := r.pair()
	a.send(relay, link.Bulk, 10, piece)
	r.RunUntil(time.Hour, func() bool { return len(a.sent) == 10 })
	a.send(relay, link.Urgent, 10_000, piece)
	r.Run(3 * time.Minute)
	for tag := range uint64(10) {
		if _, ok := b.received[tag+1]; !ok {
			t.Errorf("piece %d has not arrived", tag+1)
		}
	}
}

func TestAWindowIsFilledAndStrandsOneBundleAtMost(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{near, far} {
		r := newRig(t, 1, sixHourly(20*time.Minute, 100_000, delay), emulator.Weather{})
		a, b := r.pair()
		a.send(relay, link.Routine, 1000, piece)
		r.Run(time.Hour)
		if stranded := len(a.given) - len(b.received); stranded > 1 {
			t.Errorf("delay %v: %d bundles were started and not finished", delay, stranded)
		}
		if used := float64(a.links.Stats(relay).Total()) / (1200 * 100_000); used < 0.999 {
			t.Errorf("delay %v: used %.4f of the window", delay, used)
		}
	}
}

func TestABundleGoesOnInTheNextWindow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(time.Minute, slowest, far), emulator.Weather{})
	a, b := r.pair()
	const size = 5_000_000
	a.send(relay, link.Control, 1, size)
	r.Run(24 * time.Hour)
	b.expect(1)
	if stats := a.links.Stats(relay); stats.Payload > size*105/100 || stats.Repeats > 0 {
		t.Errorf("sent %+v", stats)
	}
}

func TestSilenceAloneResendsNothing(t *testing.T) {
	t.Parallel()
	s := contact.Schedule{Contacts: oneWay(ground, relay, time.Minute, time.Hour, slowest, near), Period: 6 * time.Hour}
	r := newRig(t, 1, s, emulator.Weather{})
	a, b := r.pair()
	a.send(relay, link.Routine, 20, piece)
	r.Run(2 * time.Hour)
	b.expect(20)
	before := a.links.Stats(relay).Total()
	r.Run(48 * time.Hour)
	if more := a.links.Stats(relay).Total() - before; more > 8*80 || len(a.lost) > 0 {
		t.Errorf("%d more bytes were sent, and %d bundles called lost", more, len(a.lost))
	}
}

func TestLostAcknowledgementsCauseNoResending(t *testing.T) {
	t.Parallel()
	weather := emulator.Weather{
		Links:   []emulator.LinkWeather{{From: emulator.Selector(relay), Loss: 0.5, Burst: 4}},
		Outages: []emulator.Outage{{From: emulator.Selector(relay), Start: 6 * time.Hour, End: 7 * time.Hour}},
	}
	r := newRig(t, 1, sixHourly(20*time.Minute, 100_000, far), weather)
	a, b := r.pair()
	a.send(relay, link.Routine, 1000, piece)
	r.Run(48 * time.Hour)
	b.expect(1000)
	if stats := a.links.Stats(relay); stats.Repeats > 0 || len(a.lost) > 0 {
		t.Errorf("sent %+v, and called %d bundles lost", stats, len(a.lost))
	}
}

func TestASilentWindowIsReportedWithinIt(t *testing.T) {
	t.Parallel()
	weather := emulator.Weather{Outages: []emulator.Outage{{From: emulator.Selector(ground), End: time.Hour}}}
	r := newRig(t, 1, sixHourly(30*time.Minute, slowest, near), weather)
	a, b := r.pair()
	a.send(relay, link.Urgent, 1, piece)
	if r.Run(4 * time.Minute); len(a.lost) == 0 {
		t.Fatal("three minutes into the window, the bundle is not yet Lost")
	}
	r.Run(7 * time.Hour)
	b.expect(1)
}

func TestAFollowerTakesOverInMidWindow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(30*time.Minute, slowest, near), lossy(0.01, 3))
	a, leader := r.pair()
	follower := r.station(relay, false)
	a.send(relay, link.Routine, 100, piece)
	r.Run(5 * time.Minute)
	if sent := follower.links.Stats(ground).Total(); sent > 0 || len(follower.received) != len(leader.received) {
		t.Fatalf("the follower sent %d bytes, and heard %d bundles of %d", sent, len(follower.received), len(leader.received))
	}
	leader.host.Kill()
	follower.links.SetActive(true)
	r.Run(20 * time.Minute)
	follower.expect(100)
}

func TestKillingTheReceiverAtEveryTenthWastesLittle(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{near, time.Minute} {
		r := newRig(t, 1, sixHourly(5*time.Hour, 500_000, delay), lossy(0.005, 3))
		a, b := r.pair()
		const pieces = 16000
		a.send(relay, link.Routine, pieces, piece)
		cancelled := map[uint64]bool{}
		for tenth := 1; tenth < 10; tenth++ {
			r.RunUntil(time.Hour, func() bool { return len(b.received) >= tenth*pieces/10 })
			for tag := range b.received { // as custody signals would
				if !cancelled[tag] {
					cancelled[tag] = true
					a.links.Cancel(relay, tag)
				}
			}
			b.host.Kill()
			r.Run(5 * time.Second)
			b.host.Start()
		}
		r.Run(time.Hour)
		b.expect(pieces)
		stats := a.links.Stats(relay)
		if ratio := float64(stats.Payload+stats.Repeats) / (pieces * piece); ratio > 1.15 {
			t.Errorf("delay %v: sent %.3f times the size", delay, ratio)
		}
	}
}

func TestCancelStopsABundle(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1, sixHourly(time.Hour, slowest, near), emulator.Weather{})
	a, b := r.pair()
	unwanted := a.send(relay, link.Routine, 1, 10_000_000)
	a.send(relay, link.Routine, 1, piece)
	r.Run(90 * time.Second)
	a.links.Cancel(relay, unwanted)
	r.Run(time.Hour)
	b.expect(1)
	if _, told := a.sent[unwanted]; told || len(a.lost) > 0 || a.links.Stats(relay).Total() > 1_500_000 {
		t.Errorf("Sent called: %v; lost %v; %+v", told, a.lost, a.links.Stats(relay))
	}
}

func TestAcknowledgementsAreFrugal(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{near, far} {
		r := newRig(t, 1, sixHourly(40*time.Minute, 100_000, delay), lossy(0.007, 3))
		a, b := r.pair()
		a.send(relay, link.Routine, 1500, piece) // 40% of the day's windows
		r.Run(24 * time.Hour)
		if acks := b.links.Stats(ground).Acks; acks > 25_000 {
			t.Errorf("delay %v: %d bytes of acknowledgements in a day", delay, acks)
		}
	}
}

func TestANodeWhosePlanRanOutBeaconsAndAnswers(t *testing.T) {
	t.Parallel()
	old := bothWays(ground, relay, time.Minute, 10*time.Minute, slowest, near)
	r := newRig(t, 1, contact.Schedule{Contacts: old}, emulator.Weather{})
	a, b := r.pair()
	renewed, err := contact.NewPlan(contact.Schedule{Contacts: append(old, bothWays(ground, relay, 48*time.Hour, time.Hour, slowest, near)...)})
	if err != nil {
		t.Fatal(err)
	}
	r.Run(24 * time.Hour)
	r.radio.SetPlan(renewed)
	a.links.SetPlan(renewed)
	a.send(relay, link.Urgent, 1, 20_000)
	b.send(ground, link.Control, 1, 500)
	r.Run(24*time.Hour + time.Minute)
	a.expect(1)
	b.expect(1)
	r.Run(58 * time.Minute)
	if since := a.links.Now().Sub(a.links.Heard(relay)); since > 5*time.Minute {
		t.Errorf("the last beacon was %v ago", since)
	}
}

func TestALinkSlowerThanPlannedDoesNotCollapse(t *testing.T) {
	t.Parallel()
	const pieces, actual = 4000, 400_000
	r := newRig(t, 1, sixHourly(5*time.Hour, 1_250_000, near), emulator.Weather{})
	slower, err := contact.NewPlan(sixHourly(5*time.Hour, actual, near))
	if err != nil {
		t.Fatal(err)
	}
	r.radio.SetPlan(slower) // it queues what it cannot send yet
	a, b := r.pair()
	a.send(relay, link.Routine, pieces, piece)
	r.Run(time.Minute + pieces*piece*115/100/actual*time.Second)
	b.expect(pieces)
}

func TestAFastShortLinkIsNotHeldBack(t *testing.T) {
	t.Parallel()
	const pieces, rate = 20_000, 125_000_000
	plan := contact.Schedule{Contacts: []contact.Contact{
		contact.Always(ground, relay, rate, 50*time.Millisecond), contact.Always(relay, ground, slowest, 50*time.Millisecond),
	}}
	r := newRig(t, 1, plan, lossy(0.0001, 1))
	a, b := r.pair()
	a.send(relay, link.Routine, pieces, piece)
	r.Run((5 + pieces*piece*110/100/rate) * time.Second)
	b.expect(pieces)
}
