package emulator

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
)

// path is one direction of a link: its transmitter, and its weather.
type path struct {
	link    contact.Link
	weather LinkWeather
	outages []contact.Contact // only the times are set
	actual  []contact.Contact
	rand    *rand.Rand
	// ip is set if the sender has no radio. queue is how much the transmitter buffers.
	ip        bool
	queue     time.Duration
	downloads []*download
	carrier   *carrier

	free  time.Time           // when the transmitter has sent all that it was given
	bytes int64               // offered in windows
	days  map[time.Time]int64 // a bearer's bill

	// Loss is a Gilbert chain. It steps once for each datagram, and in idle time
	// once for each full datagram that would have fitted: a fade passes whether
	// or not anyone is transmitting.
	faded  bool
	lasts  int // datagrams until faded changes
	intact int // datagrams until one is corrupted
}

func newPath(l contact.Link, w Weather, epoch time.Time, random *rand.Rand) *path {
	p := &path{link: l, rand: random, ip: w.OnIP(l.From)}
	for _, row := range w.Links {
		if row.From.Matches(l.From) && row.To.Matches(l.To) {
			p.weather = row
		}
	}
	p.foresee(w, epoch)
	for _, d := range w.Downloads {
		if d.From == l.From && d.To == l.To {
			p.downloads = append(p.downloads, &download{next: epoch.Add(d.Start), end: epoch.Add(d.End)})
		}
	}
	p.queue = queueLimit
	if p.ip && p.weather.Queue > 0 {
		p.queue = p.weather.Queue
	}
	p.intact = p.trials(p.weather.Corrupt) - 1
	p.enter(random.Float64() < p.weather.Loss)
	return p
}

// foresee takes the link's outages and real openings from the weather.
func (p *path) foresee(w Weather, epoch time.Time) {
	l := p.link
	p.outages, p.actual = nil, nil
	for _, o := range w.Outages {
		if o.From.Matches(l.From) && o.To.Matches(l.To) {
			p.outages = append(p.outages, contact.Contact{Start: epoch.Add(o.Start), End: epoch.Add(o.End)})
		}
	}
	for _, o := range w.Actual {
		if o.From == l.From && o.To == l.To {
			p.actual = append(p.actual, contact.Contact{
				From: o.From, To: o.To, Start: epoch.Add(o.Start), End: epoch.Add(o.End),
				Rate: o.Rate, Delay: time.Duration(o.Delay * float64(time.Second)),
			})
		}
	}
	slices.SortFunc(p.outages, func(a, b contact.Contact) int { return a.Start.Compare(b.Start) })
}

// trials draws how many tries it takes for something of a chance to happen.
func (p *path) trials(chance float64) int {
	const never = 1 << 50
	if chance <= 0 {
		return never
	}
	return 1 + int(min(p.rand.ExpFloat64()/-math.Log1p(-min(chance, 1)), never))
}

// chances are those of a fade's starting and ending, at one step.
func (p *path) chances() (starts, ends float64) {
	loss := p.weather.Loss
	if loss >= 1 {
		return 1, 0
	}
	ends = min(1/max(p.weather.Burst, 1), (1-loss)/loss)
	return ends * loss / (1 - loss), ends
}

func (p *path) enter(faded bool) {
	leaves, ends := p.chances()
	if faded {
		leaves = ends
	}
	p.faded, p.lasts = faded, p.trials(leaves)
}

// contactAt is what the link really does from t until the contact's end.
func (p *path) contactAt(plan *contact.Plan, t time.Time) (c contact.Contact, open bool) {
	c, open = plan.Next(p.link.From, p.link.To, t)
	open = open && c.Open(t)
	for _, actual := range p.actual {
		switch {
		case actual.Open(t):
			c, open = actual, true
		case actual.Start.After(t) && actual.Start.Before(c.End):
			c.End = actual.Start
		}
	}
	return c, open
}

// holds is the longest that a packet may wait to leave.
func (p *path) holds(c contact.Contact) time.Duration { return p.queue + c.TimeFor(4*link.MTU) }

// overflow is for bytes that the queue had no room for. On IP they have been paid for all the same.
func (p *path) overflow(t time.Time, bytes int64) {
	if p.ip {
		p.bill(t, bytes)
	}
}

func (p *path) bill(t time.Time, bytes int64) {
	p.bytes += bytes
	if p.days != nil {
		p.days[t.UTC().Truncate(24*time.Hour)] += bytes
	}
}

// fits reports whether a packet of that size crosses.
func (p *path) fits(bytes int64) bool { return p.weather.MTU == 0 || bytes <= p.weather.MTU }

// depart returns when something given to the transmitter at t starts to leave,
// and in which contact.
func (p *path) depart(plan *contact.Plan, t time.Time) (time.Time, contact.Contact, bool) {
	p.advance(plan, t)
	t = later(t, p.free)
	c, open := p.contactAt(plan, t)
	if !open {
		return t, c, false
	}
	if idle := math.Floor(float64(t.Sub(p.free)) / float64(max(c.TimeFor(link.MTU), 1))); idle >= 1 {
		starts, ends := p.chances()
		now := 0.0
		if p.faded {
			now = 1
		}
		p.enter(p.rand.Float64() < p.weather.Loss+(now-p.weather.Loss)*math.Pow(1-starts-ends, idle))
	}
	return t, c, true
}

// occupy charges the transmitter with bytes that start to leave at t.
func (p *path) occupy(c contact.Contact, t time.Time, bytes int64) {
	p.free = t.Add(c.TimeFor(bytes))
	p.bill(t, bytes)
}

type fate uint8

const (
	delivered fate = iota
	lost
	corrupted
)

// draw decides the fate that the next n datagrams share. n is from 1 to most.
func (p *path) draw(most int) (f fate, n int) {
	n = min(most, p.lasts)
	switch {
	case p.faded:
		f = lost
	case p.intact == 0:
		f, n, p.intact = corrupted, 1, p.trials(p.weather.Corrupt)-1
	default:
		n = min(n, p.intact)
		p.intact -= n
	}
	p.lasts -= n
	if p.lasts == 0 {
		p.enter(!p.faded)
	}
	return f, n
}

// outage reports whether what leaves at t is lost, and until when that holds. It
// forgets those that are over, so t must not go back.
func (p *path) outage(t time.Time) (out bool, until time.Time) {
	for len(p.outages) > 0 && !p.outages[0].End.After(t) {
		p.outages = p.outages[1:]
	}
	switch {
	case len(p.outages) == 0:
		return false, contact.Forever
	case p.outages[0].Open(t):
		return true, p.outages[0].End
	}
	return false, p.outages[0].Start
}
