package link_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

var repairs = []string{link.Adaptive: "Adaptive", link.AlwaysCoded: "AlwaysCoded", link.SizedOnly: "SizedOnly", link.RepeatOnly: "RepeatOnly"}

// hop is one link with a window every six hours.
type hop struct {
	delay, window time.Duration
	rate          int64
	loss, burst   float64
}

func (h hop) String() string {
	return fmt.Sprintf("%v,%dkBps,%v%%x%v", h.delay, h.rate/1000, float32(100*h.loss), h.burst)
}

var hops = []hop{
	{far, 30 * time.Minute, 250_000, 0.005, 3},
	{far, 30 * time.Minute, 250_000, 0.03, 8},
	{far, 30 * time.Minute, slowest, 0.007, 5},
	{far, 30 * time.Minute, slowest, 0.03, 8},
	{near, 10 * time.Minute, slowest, 0.002, 3},
	{near, 30 * time.Minute, 100_000, 0.03, 8},
}

func (h hop) rig(t testing.TB, seed uint64, repair link.Repair) (*rig, *station, *station) {
	r := newRig(t, seed, sixHourly(h.window, h.rate, h.delay), lossy(h.loss, h.burst))
	r.repair = repair
	a, b := r.pair()
	return r, a, b
}

// release sends one release a window, on an otherwise idle link. It returns how
// late each was, past a lossless link with no overhead, and the bytes per byte.
func (h hop) release(t testing.TB, repair link.Repair, size, trials int) (late []time.Duration, cost float64) {
	const windows = 10
	var sent int64
	for seed := range uint64(trials / windows) {
		r, a, b := h.rig(t, seed, repair)
		count := (size + piece - 1) / piece
		for range windows {
			floor := r.Now() + time.Minute + h.delay + contact.Contact{Rate: h.rate}.TimeFor(int64(size))
			clear(b.received)
			a.send(relay, link.Routine, count, size/count)
			for r.Run(6 * time.Hour); len(b.received) < count; {
				r.Run(6 * time.Hour)
			}
			late = append(late, b.lastArrival()-floor)
		}
		sent += a.links.Stats(relay).Total()
	}
	slices.Sort(late)
	return late, float64(sent) / float64(size*len(late))
}

// saturate keeps a link full. It returns the share of the rate that delivered
// pieces, and the share of pieces that missed the window that sent them.
func (h hop) saturate(t testing.TB, repair link.Repair, seeds, windows int) (goodput, missed float64) {
	var pieces, misses int
	volume := int(h.rate) * int(h.window.Seconds())
	for seed := range uint64(seeds) {
		r, a, b := h.rig(t, seed, repair)
		for range windows {
			a.send(relay, link.Routine, volume/piece+1, piece)
			r.Run(6 * time.Hour)
			for tag := range a.sent {
				if _, ok := b.received[tag]; !ok {
					misses++
				}
			}
			pieces += len(b.received)
			clear(a.sent)
			clear(b.received)
		}
	}
	return float64(pieces*piece) / float64(seeds*windows*volume), float64(misses) / float64(pieces)
}

func eachOption(b *testing.B, measure func(*testing.B, hop, link.Repair)) {
	for _, h := range hops {
		for repair, name := range repairs {
			b.Run(h.String()+"/"+name, func(b *testing.B) {
				for b.Loop() {
					measure(b, h, link.Repair(repair))
				}
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func BenchmarkRelease(b *testing.B) {
	for _, size := range []int{1000, 200_000, 5_000_000, 40_000_000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			eachOption(b, func(b *testing.B, h hop, repair link.Repair) {
				late, cost := h.release(b, repair, size, 1000)
				b.ReportMetric(late[len(late)/2].Seconds(), "p50-s")
				b.ReportMetric(late[len(late)*99/100].Seconds(), "p99-s")
				b.ReportMetric(late[len(late)-1].Seconds(), "worst-s")
				b.ReportMetric(cost, "bytes/byte")
			})
		})
	}
}

func BenchmarkSaturated(b *testing.B) {
	eachOption(b, func(b *testing.B, h hop, repair link.Repair) {
		goodput, missed := h.saturate(b, repair, 1e6*piece/10/int(h.rate)/int(h.window.Seconds()), 10) // a million pieces
		b.ReportMetric(goodput, "goodput")
		b.ReportMetric(missed*1e6, "missed/million")
	})
}

func TestALongLinkDeliversInTheFirstWindow(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1000, 10_000, 200_000, 5_000_000} {
		if late, _ := hops[1].release(t, link.Adaptive, size, 300); late[len(late)-1] > time.Minute {
			t.Errorf("one release of %d bytes was %v late", size, late[len(late)-1])
		}
	}
}

func TestABusyLongLinkLosesAlmostNothing(t *testing.T) {
	t.Parallel()
	if goodput, missed := hops[0].saturate(t, link.Adaptive, 2, 8); goodput < 0.88 || missed > 5e-4 {
		t.Errorf("goodput %.3f, and %.5f of the pieces missed their window", goodput, missed)
	}
}

func TestAThirdOfALongLinkCanBeLost(t *testing.T) {
	t.Parallel()
	foul := hop{far, 30 * time.Minute, 100_000, 0.33, 4}
	r, a, b := foul.rig(t, 1, link.Adaptive)
	a.send(relay, link.Routine, 50, piece)
	r.Run(18 * time.Hour) // the link is measured by now
	b.expect(50)
	a.send(relay, link.Routine, 200, piece)
	r.Run(time.Hour)
	b.expect(250)
}

func TestAMeteredLinkLeavesIdleTimeIdle(t *testing.T) {
	t.Parallel()
	for _, metered := range []bool{false, true} {
		s := sixHourly(time.Hour, slowest, far)
		if metered {
			s.Metered = []contact.Link{{From: ground, To: relay}}
		}
		r := newRig(t, 1, s, emulator.Weather{})
		a, _ := r.pair()
		a.send(relay, link.Routine, 20, piece)
		a.send(relay, link.Spare, 1, piece)
		r.Run(2 * time.Hour)
		if stats := a.links.Stats(relay); (stats.IdleRepair == 0) != metered || (stats.Spare == 0) != metered {
			t.Errorf("metered %v: sent %+v", metered, stats)
		}
	}
}

func TestOneLostAnswerCostsASmallBundleFewCopies(t *testing.T) {
	t.Parallel()
	weather := emulator.Weather{Outages: []emulator.Outage{{From: emulator.Selector(relay), End: time.Hour}}}
	r := newRig(t, 1, sixHourly(30*time.Minute, slowest, near), weather)
	a, _ := r.pair()
	a.send(relay, link.Control, 1, 1000)
	r.Run(time.Hour)
	if repair := a.links.Stats(relay).SizedRepair; repair < 1000 || repair > 3500 {
		t.Errorf("%d bytes of copies", repair)
	}
}

func TestABareBlockGetsParityWhenNoAnswerComes(t *testing.T) {
	t.Parallel()
	weather := lossy(0.01, 2)
	weather.Outages = []emulator.Outage{{From: emulator.Selector(relay), End: time.Hour}}
	r := newRig(t, 1, sixHourly(30*time.Minute, slowest, near), weather)
	a, b := r.pair()
	a.send(relay, link.Routine, 20, piece)
	a.send(relay, link.Control, 1, 500)
	a.send(relay, link.Bulk, 1000, piece) // so that there is no idle time
	r.Run(15 * time.Minute)
	for tag := range uint64(21) {
		if _, ok := b.received[tag+1]; !ok {
			t.Errorf("piece %d has not arrived", tag+1)
		}
	}
}
