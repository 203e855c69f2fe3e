package congestion

import (
	"math"
	"testing"
	"time"
)

// On a LAN, a busy receiver can say that it held a datagram for longer than the whole round trip took.
func TestAPathWithNoDelayKeepsAPace(t *testing.T) {
	for _, yields := range []bool{false, true} {
		w, now := New(1e6, time.Millisecond, 0), time.Duration(0)
		w.Yield(yields)
		for sequence := uint64(1); now < 3*baseLife; sequence++ {
			now += time.Second
			w.Sent(Datagram, now)
			w.Mark(sequence, true, now)
			w.Answered(Tally{Sequence: sequence, Received: sequence, Arrived: now, Held: 3 * time.Millisecond}, now+2*time.Millisecond)
			if pace := w.Pace(); !(pace > 0) || math.IsInf(pace, 0) {
				t.Fatalf("after %v, with yielding %v, the pace is %v", now, yields, pace)
			}
		}
	}
}
