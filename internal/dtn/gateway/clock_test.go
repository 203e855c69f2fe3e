package gateway

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/loop"
)

type steadyLoop struct {
	loop.Loop
	elapsed time.Duration
}

func (l *steadyLoop) Elapsed() time.Duration { return l.elapsed }

// loneClock is direct links that hear nobody, unless they are seconded.
type loneClock struct {
	link.Links
	loop     *steadyLoop
	skew     time.Duration
	seconded bool
}

func (c *loneClock) right() time.Time                { return time.Unix(2e9, 0).Add(c.loop.elapsed) }
func (c *loneClock) TrustedNow() time.Time           { return c.right().Add(c.skew) }
func (c *loneClock) Seconded() bool                  { return c.seconded }
func (c *loneClock) Disputed() bool                  { return false }
func (c *loneClock) Settle(time.Duration, time.Time) {}

func TestBehindGatewaysTheGroundsAnswerBoundsTheClock(t *testing.T) {
	const out, back = 7 * time.Minute, 3 * time.Minute
	for skew, left := range map[time.Duration]time.Duration{0: 0, out: out, -back: -back, 5 * time.Hour: out, -400 * 24 * time.Hour: -back} {
		steady := &steadyLoop{elapsed: time.Hour}
		own := &loneClock{loop: steady, skew: skew}
		links := &Links{Links: own, loop: steady, peers: map[contact.Node]*peer{1: nil}}
		expect := func(when string, wrongBy time.Duration, asks bool) {
			t.Helper()
			if got := links.TrustedNow().Sub(own.right()); got != wrongBy || links.Disputed() != asks {
				t.Errorf("%s, a clock that was wrong by %v is wrong by %v, and whether it asks is %v", when, skew, got, links.Disputed())
			}
		}
		expect("at first", skew, true)
		asked, heard := steady.elapsed, own.right().Add(out)
		steady.elapsed += out + back
		links.Settle(asked, heard)
		expect("after the answer", left, false)

		own.skew = time.Minute
		links.Settle(asked, heard.Add(-time.Hour))
		expect("after a step, and an answer from before it", time.Minute, true)
		own.seconded = true
		expect("with a witness", time.Minute, false)
	}
}
