package link_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/link"
)

// goodput is the share of what a bearer can deliver that a transfer of some seconds gets.
func (b bearer) goodput(t testing.TB, class link.Class, seconds int64) float64 {
	took, _ := b.start(t).deliver(class, b.rate*seconds)
	return float64(seconds) / took.Seconds() / (1 - b.loss)
}

// beside gives the shares of a class and of a download that was there first.
func (b bearer) beside(t testing.TB, class link.Class) (ours, theirs float64) {
	b.shared(0)
	v := b.start(t)
	v.shore[0].send(relay, class, int(200*b.rate/slice), slice)
	v.Run(30 * time.Second)
	return v.shares(90*time.Second, b.rate)
}

func TestABearerIsFilledWhateverItsLossAndItsPlannedRate(t *testing.T) {
	t.Parallel()
	for _, b := range []bearer{
		{rate: 88 * kbit, roundTrip: geo}, {rate: 10 * mbit, roundTrip: leo}, {rate: 10 * mbit, roundTrip: geo},
		{rate: 352 * kbit, planned: 20 * mbit, roundTrip: geo}, {rate: 20 * mbit, planned: 88 * kbit, roundTrip: leo},
	} {
		for _, b.loss = range []float64{0, 0.01, 0.1} {
			if share := b.goodput(t, link.Routine, 60); share < 0.85 {
				t.Errorf("%v, planned at %d: %.2f of the limit", b, b.planned, share)
			}
		}
	}
}

func TestAMeteredBearerKeepsToItsPlannedRate(t *testing.T) {
	t.Parallel()
	if share := (bearer{rate: 8 * mbit, planned: 2 * mbit, metered: true, roundTrip: leo}).goodput(t, link.Urgent, 20); share > 0.25 {
		t.Errorf("it took %.2f of the real rate", share)
	}
}

func TestBulkYieldsToADownloadAndUrgentWorkCompetes(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{leo, geo} {
		b := bearer{rate: 2 * mbit, roundTrip: roundTrip}
		if ours, theirs := b.beside(t, link.Bulk); theirs < 0.7 || ours < 0.03 {
			t.Errorf("%v: bulk took %.2f and left %.2f", b, ours, theirs)
		}
		if ours, theirs := b.beside(t, link.Urgent); min(ours, theirs) < 0.3 {
			t.Errorf("%v: urgent work took %.2f and left %.2f", b, ours, theirs)
		}
		if alone := b.goodput(t, link.Bulk, 60); alone < 0.9 {
			t.Errorf("%v: bulk alone took %.2f", b, alone)
		}
	}
}

func TestBulkSharesARouterWithAShortQueue(t *testing.T) {
	t.Parallel()
	b := bearer{rate: 20 * mbit, roundTrip: leo, queue: 20 * time.Millisecond}
	if _, theirs := b.beside(t, link.Bulk); theirs < 0.7 {
		t.Errorf("a download keeps %.0f%% of the link", 100*theirs)
	}
	// A constellation's route changes every few seconds, by as much as this queue.
	b.loss = 0.01
	for i := range 10 {
		b.becomes(time.Minute+time.Duration(i)*15*time.Second, b.rate, b.roundTrip+time.Duration(i*7%5)*6*time.Millisecond)
	}
	if alone := b.goodput(t, link.Bulk, 60); alone < 0.85 {
		t.Errorf("bulk alone took %.2f", alone)
	}
}

// A download gets only 44% of the last of these when it is alone.
func TestBulkSharesASmallBuffer(t *testing.T) {
	t.Parallel()
	for _, b := range []bearer{{rate: 88 * kbit, roundTrip: geo}, {rate: 256 * kbit, roundTrip: geo}, {rate: 5 * mbit, roundTrip: geo, queue: 20 * time.Millisecond}} {
		_, theirs := b.beside(t, link.Bulk)
		if alone := b.goodput(t, link.Bulk, 60); theirs < 0.3 || alone < 0.85 {
			t.Errorf("%v: a download keeps %.2f of the link, and bulk alone takes %.2f", b, theirs, alone)
		}
	}
}

// BenchmarkBearers reports shares of emulated bearers, under virtual time.
func BenchmarkBearers(b *testing.B) {
	for _, path := range []bearer{
		{rate: 88 * kbit, roundTrip: geo}, {rate: 256 * kbit, roundTrip: leo}, {rate: 10 * mbit, roundTrip: leo}, {rate: 10 * mbit, roundTrip: geo},
		{rate: 200 * mbit, roundTrip: leo}, {rate: 1200 * mbit, roundTrip: leo}, {rate: 1200 * mbit, roundTrip: geo},
	} {
		b.Run(path.String(), func(b *testing.B) {
			seconds := int64(60)
			if path.rate > 10*mbit {
				seconds = 16
			} else {
				_, theirs := path.beside(b, link.Bulk)
				b.ReportMetric(100*theirs, "%download-beside-bulk")
			}
			for _, loss := range []float64{0, 0.01, 0.1} {
				lossy := path
				lossy.loss = loss
				b.ReportMetric(100*lossy.goodput(b, link.Routine, seconds), fmt.Sprintf("%%at-%g-loss", loss))
			}
		})
	}
}

// BenchmarkFindingANewRate counts round trips, in the midst of a transfer, until what is sent in one is 70 to 140% of the new rate.
func BenchmarkFindingANewRate(b *testing.B) {
	const change = 2 * time.Minute
	for _, rates := range [][2]int64{{88 * kbit, 10 * mbit}, {10 * mbit, 1200 * mbit}, {88 * kbit, 1200 * mbit}, {10 * mbit, 88 * kbit}, {1200 * mbit, 10 * mbit}, {1200 * mbit, 88 * kbit}} {
		b.Run(fmt.Sprintf("%dto%dkbit", rates[0]/kbit, rates[1]/kbit), func(b *testing.B) {
			path := bearer{rate: rates[0], roundTrip: geo}
			path.becomes(change, rates[1], geo)
			v := path.start(b)
			v.shore[0].send(relay, link.Routine, int(100*max(rates[0], rates[1])/piece), piece)
			v.Run(change - v.Now())
			trips := 0.0
			for share := 0.0; (share < 0.7 || share > 1.4) && trips < 200; trips++ {
				before := v.radio.Bytes()[down]
				v.Run(geo)
				share = float64(v.radio.Bytes()[down]-before) / geo.Seconds() / float64(rates[1])
			}
			b.ReportMetric(trips, "round-trips")
		})
	}
}
