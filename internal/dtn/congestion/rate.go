package congestion

import (
	"math"
	"time"
)

// stretch is what became of the datagrams between two tallies.
type stretch struct {
	bytes, datagrams, lost float64
	took                   time.Duration // to arrive
	// dry is set if the sender ran out of work, so that the path could have carried more.
	dry bool
}

func (s stretch) plus(t stretch) stretch {
	return stretch{s.bytes + t.bytes, s.datagrams + t.datagrams, s.lost + t.lost, s.took + t.took, s.dry || t.dry}
}

func (s stretch) loss() float64 { return max(s.lost, 0) / max(s.datagrams, 1) }

func (s stretch) rate() float64 {
	return s.bytes * (1 - s.loss()) / max(s.took, time.Millisecond).Seconds()
}

// weatherMemory is how many datagrams loss is averaged over.
const weatherMemory = 2000

// faded keeps a share of the counts, and no more than weatherMemory.
func (s stretch) faded(keep float64) stretch {
	keep = min(weatherMemory/max(s.datagrams, 1), keep)
	return stretch{datagrams: keep * s.datagrams, lost: keep * s.lost}
}

// unknownWeather gives a new path the benefit of the doubt, and is soon outweighed.
var unknownWeather = stretch{datagrams: 20, lost: 2}

// exceeds reports whether more was lost than chance explains, in some weather.
func (s stretch) exceeds(weather stretch) bool {
	expected := max(weather.loss(), 0.001) * s.datagrams
	return s.lost > 1.25*expected+3*math.Sqrt(expected)
}

const (
	// peakLife is how long a peak above the planned rate is believed.
	peakLife = 10 * time.Minute
	// usualOver is the time that the usual rate is averaged over.
	usualOver = 2 * time.Second
	// leastRate keeps times finite.
	leastRate = 100
)

// rate is what a path carries, in bytes a second.
type rate struct {
	latest, usual float64
	// best is the highest that usual has been.
	best float64
	// peak stands for what the whole path can carry.
	peak, planned float64
	peakAt        time.Duration
}

func (r *rate) sample(s stretch, now time.Duration) {
	if s.dry || s.took <= 0 || s.bytes < Datagram {
		return
	}
	r.latest = max(s.rate(), leastRate)
	if r.usual == 0 {
		r.usual = r.latest
	}
	r.usual += (r.latest - r.usual) * min(s.took.Seconds()/usualOver.Seconds(), 0.5)
	r.best = max(r.best, r.usual)
	if r.usual > r.peak || now-r.peakAt > peakLife {
		r.peak, r.peakAt = max(r.usual, min(r.peak, r.planned)), now
	}
}
