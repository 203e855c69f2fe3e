package link_test

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
)

const (
	kbit, mbit = 1000 / 8, 1_000_000 / 8
	leo, geo   = 50 * time.Millisecond, 600 * time.Millisecond
	week       = 7 * 24 * time.Hour
)

var down, up = contact.Link{From: ground, To: relay}, contact.Link{From: relay, To: ground}

// bearer is an IP link that is always open, between two sites of three replicas.
type bearer struct {
	rate             int64
	roundTrip, queue time.Duration
	loss, burst      float64
	// planned is the plan's rate, unless that is the real one.
	planned int64
	metered bool
	// mute is for a ship that echoes no challenge, like one that runs release 2.0.
	mute bool
	// shore and ship are the two sites' routers.
	shore, ship emulator.IPSite
	weather     emulator.Weather
}

func (b bearer) String() string {
	return fmt.Sprintf("%dkbit,%v,queue=%v,%v%%", b.rate/kbit, b.roundTrip, b.queue, 100*b.loss)
}

// becomes changes the bearer's rate and round trip from a time on.
func (b *bearer) becomes(from time.Duration, rate int64, roundTrip time.Duration) {
	for _, l := range []contact.Link{down, up} {
		b.weather.Actual = append(b.weather.Actual, emulator.Opening{From: l.From, To: l.To, Start: from, End: week, Rate: rate, Delay: roundTrip.Seconds() / 2})
	}
}

func (b *bearer) shared(from time.Duration) {
	b.weather.Downloads = append(b.weather.Downloads, emulator.Download{From: ground, To: relay, Start: from, End: week})
}

// voyage is a bearer in use. The first replica of each site leads.
type voyage struct {
	*rig
	shore, ship [3]*station
}

// start returns once the sites have had a minute to find each other.
func (b bearer) start(t testing.TB) *voyage {
	planned, changes := cmp.Or(b.planned, b.rate), b.weather.Actual
	s := contact.Schedule{Contacts: []contact.Contact{contact.Always(ground, relay, planned, 0), contact.Always(relay, ground, planned, 0)}}
	if b.metered {
		s.Metered = []contact.Link{down, up}
	}
	b.weather.Actual = nil
	b.becomes(0, b.rate, b.roundTrip)
	b.shore.Node, b.ship.Node, b.weather.Actual = ground, relay, append(b.weather.Actual, changes...)
	b.weather.IP = []emulator.IPSite{b.shore, b.ship}
	if b.mute {
		b.weather.IP = b.weather.IP[:1]
	}
	b.weather.Links = []emulator.LinkWeather{{Loss: b.loss, Burst: cmp.Or(b.burst, 1/(1-b.loss)), Queue: cmp.Or(b.queue, 200*time.Millisecond)}}
	return embark(newRig(t, 1, s, b.weather))
}

func embark(r *rig) *voyage {
	v := &voyage{rig: r}
	for i := range v.shore {
		v.shore[i], v.ship[i] = v.station(ground, i == 0), v.station(relay, i == 0)
	}
	v.Run(time.Minute)
	return v
}

// deliver sends bytes in pieces, and returns how long they took, and their cost on the link both ways.
func (v *voyage) deliver(class link.Class, bytes int64) (took time.Duration, cost float64) {
	v.t.Helper()
	count := int((bytes + piece - 1) / piece)
	began, before, want := v.Now(), v.bytes(), len(v.ship[0].received)+count
	v.shore[0].send(relay, class, count, int(bytes)/count)
	if v.RunUntil(time.Hour, func() bool { return len(v.ship[0].received) == want }); len(v.ship[0].received) != want {
		v.t.Fatalf("%d of %d bundles arrived", len(v.ship[0].received), want)
	}
	return v.Now() - began, float64(v.bytes()-before) / float64(bytes)
}

func (v *voyage) bytes() int64 { return v.radio.Bytes()[down] + v.radio.Bytes()[up] }

// slice is the size of a bundle in an endless stream. It is small, so that shares can be read from arrivals.
const slice = 70_000

// shares runs for a time, and returns the parts of a rate that slices and downloads took.
func (v *voyage) shares(d time.Duration, rate int64) (ours, theirs float64) {
	had, downloaded := len(v.ship[0].received), v.radio.Downloaded(down)
	v.Run(d)
	whole := float64(rate) * d.Seconds()
	return float64(slice*(len(v.ship[0].received)-had)) / whole, float64(v.radio.Downloaded(down)-downloaded) / whole
}

// latency is how long a notice takes to arrive.
func (v *voyage) latency(from, to *station, peer contact.Node) time.Duration {
	began, tag := v.Now(), from.send(peer, link.Control, 1, 100)
	v.RunUntil(time.Hour, func() bool { return to.received[tag] != 0 })
	return v.Now() - began
}
