package congestion

import "time"

const (
	// baseLife is how long the least delay is believed. It is kept for up to twice that.
	baseLife = 5 * time.Minute
	// A delay that stays within steadyBand for steadySpell is a longer route, and no queue:
	// other flows make theirs rise and fall, and this one's follows what is in flight.
	steadySpell, steadyBand = 12 * time.Second, 20 * time.Millisecond
	steadyTallies           = 40
	// fineSpell and fineTallies replace those, and slightQueue the band, for a shallow buffer.
	fineSpell, fineTallies = time.Second, 8
	// leastPatience covers a receiver that is briefly busy.
	leastPatience = 100 * time.Millisecond
	// leastTransit stands for a round trip too short to measure, since the rules divide by it.
	leastTransit = 10 * time.Microsecond
)

// transit is a datagram's time there and back, and there alone. The latter is out
// by the difference between two clocks, so only its changes mean anything.
type transit struct{ both, there time.Duration }

func (t transit) least(u transit) transit { return transit{min(t.both, u.both), min(t.there, u.there)} }

const unmeasured = time.Duration(1 << 62)

// delay tells the queue on the way there from the path's own delay. A queue on the
// way back, such as the crew's upload, is no reason to slow down.
type delay struct {
	roundTrip, deviation time.Duration
	// queue is the lesser of the last two samples, since one may have met a busy processor.
	queue, lastQueue time.Duration
	sampled          time.Duration

	// base is the empty path's. nextBase replaces it at baseLife after renewed.
	base, nextBase transit
	renewed        time.Duration
	steady         spell
	// fine is set while queues of a few milliseconds count, and so do changes of route that small.
	fine bool
}

// spell is a run of tallies with about the same round trip.
type spell struct {
	from, longest           time.Duration
	shortest                transit
	leastFlight, mostFlight float64
	tallies                 int
}

func newDelay(roundTrip, now time.Duration) delay {
	base := transit{max(roundTrip, leastTransit), unmeasured}
	none := spell{from: now, shortest: transit{unmeasured, unmeasured}, leastFlight: mostWindow}
	return delay{roundTrip: max(roundTrip, time.Millisecond), deviation: roundTrip / 4, base: base, nextBase: base, renewed: now, steady: none}
}

func (d *delay) patience() time.Duration { return d.roundTrip + max(4*d.deviation, leastPatience) }

// sample takes the tally of a datagram. crossing is how long the path takes over a full one,
// and least says that the window can shrink no further.
func (d *delay) sample(m mark, t Tally, crossing time.Duration, least bool, now time.Duration) {
	whole := max(now-m.left, time.Millisecond)
	d.deviation += ((whole - d.roundTrip).Abs() - d.deviation) / 4
	d.roundTrip = min(d.roundTrip+(whole-d.roundTrip)/4, 2*whole)

	seen := transit{max(whole-t.Held, leastTransit), t.Arrived - m.left}
	if now-d.renewed > baseLife {
		d.base, d.nextBase, d.renewed = d.nextBase, seen, now
	}
	d.noteSteady(seen, m.flight, least, now)
	d.base, d.nextBase = d.base.least(seen), d.nextBase.least(seen)
	// One way cannot have queued for longer than both, so any excess is the clocks' drift.
	d.base.there = max(d.base.there, seen.there-(seen.both-d.base.both))

	queue := max(seen.there-d.base.there-crossing, 0)
	d.queue, d.lastQueue, d.sampled = min(queue, d.lastQueue), queue, now
}

func (d *delay) noteSteady(seen transit, flight float64, least bool, now time.Duration) {
	s := &d.steady
	*s = spell{s.from, max(s.longest, seen.both), s.shortest.least(seen), min(s.leastFlight, flight), max(s.mostFlight, flight), s.tallies + 1}
	band, length, tallies := steadyBand, steadySpell, steadyTallies
	if d.fine {
		band, length, tallies = slightQueue/2, fineSpell, fineTallies
	}
	varies := s.longest-s.shortest.both > band
	lasted := now-s.from > length && s.tallies > tallies
	notOurs := least || s.mostFlight > 2*s.leastFlight
	if lasted && notOurs && !varies {
		d.base, d.nextBase = s.shortest, s.shortest
	}
	if lasted && notOurs || varies {
		*s = spell{now, seen.both, seen, flight, flight, 0}
	}
}
