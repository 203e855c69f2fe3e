package emulator

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/world"
)

var route = contact.Link{From: 1, To: 2}

func testPath(w Weather) *path { return newPath(route, w, world.Epoch, rand.New(rand.NewPCG(1, 2))) }

func near(got, want float64) bool { return math.Abs(got-want) <= 0.05*want }

func TestLossComesAtTheStatedRateAndRunLength(t *testing.T) {
	for _, want := range []LinkWeather{{Loss: 0.002, Burst: 2, Corrupt: 0.001}, {Loss: 0.03, Burst: 8}, {Loss: 0.1, Burst: 1}} {
		p := testPath(Weather{Links: []LinkWeather{{Loss: 0.9}, want, {From: 2, Loss: 0.9}}})
		var counts [3]float64
		var runs, total float64
		for last := delivered; total < 2e7; {
			f, n := p.draw(1 + p.rand.IntN(40))
			if f == lost && last != lost {
				runs++
			}
			counts[f], total, last = counts[f]+float64(n), total+float64(n), f
		}
		if !near(counts[lost]/total, want.Loss) || !near(counts[lost]/runs, want.Burst) || !near(counts[corrupted]/total, want.Corrupt) {
			t.Errorf("%+v gives %v in %v runs", want, counts, runs)
		}
	}
}

// bench is a link open from 10 s to 20 s, at ten full datagrams a second.
func bench(t *testing.T, w Weather) (*Emulator, *flight) {
	plan, err := contact.NewPlan(contact.Schedule{Period: time.Minute, Contacts: []contact.Contact{
		{From: 1, To: 2, Start: second(10), End: second(20), Rate: 10 * link.MTU, Delay: 100 * time.Second},
	}})
	if err != nil {
		t.Fatal(err)
	}
	e := &Emulator{config: Config{Speed: 1}}
	e.SetPlan(plan)
	return e, &flight{path: testPath(w)}
}

func second(n float64) time.Time { return world.Epoch.Add(time.Duration(n * float64(time.Second))) }

func full() []byte { return make([]byte, link.MTU-link.Headers) }

func TestWindowRateDelayAndOutagesAreEnforced(t *testing.T) {
	e, f := bench(t, Weather{Outages: []Outage{{From: 1, Start: 12 * time.Second, End: 13 * time.Second}}})
	for i := range 3000 { // ten times too fast, from 0 s to 30 s
		f.offer(e, airborne{data: full()}, second(float64(i)/100))
	}
	early, _, next := f.land(second(109.9))
	half, _, _ := f.land(second(114.95))
	rest, _, _ := f.land(contact.Forever)
	if len(early) != 0 || !next.Equal(second(110)) || len(half) != 40 || len(rest) != 50 || f.offered.Load() != 100*link.MTU {
		t.Errorf("%d early, the first at %v, %d by half time, then %d; %d bytes", len(early), next, len(half), len(rest), f.offered.Load())
	}
}

func TestSparseDatagramsMeetTheSameLossAndTheOtherWeather(t *testing.T) {
	const sent = 100_000
	e, f := bench(t, Weather{Links: []LinkWeather{{Loss: 0.2, Burst: 8, Duplicate: 0.1, Corrupt: 0.1}}})
	for i := range sent {
		f.offer(e, airborne{data: []byte{0}}, second(float64(10+i/10*60+i%10)))
	}
	damaged := 0.0
	for _, a := range f.queue {
		damaged += float64(min(a.data[0], 1))
	}
	if arrived := float64(len(f.queue)); !near(sent-arrived/1.1, 0.2*sent) || !near(damaged/arrived, 0.1) {
		t.Errorf("%v arrived, %v of them damaged", arrived, damaged)
	}
}

func TestReorderedDatagramsAreOvertaken(t *testing.T) {
	e, f := bench(t, Weather{Links: []LinkWeather{{Reorder: 0.2}}})
	for i := range 100 {
		f.offer(e, airborne{data: append([]byte{byte(i)}, full()[1:]...)}, second(10+float64(i)/10))
	}
	landed, _, _ := f.land(contact.Forever)
	late := 0
	for i := range landed[1:] {
		if landed[i+1][0] < landed[i][0] {
			late++
		}
	}
	if len(landed) != 100 || late < 8 || late > 35 {
		t.Errorf("%d arrived, %d of them late", len(landed), late)
	}
}

func TestALinkDoesWhatItActuallyDoesWhateverThePlanSays(t *testing.T) {
	e, f := bench(t, Weather{Actual: []Opening{
		{From: 1, To: 2, Start: 2 * time.Second, End: 4 * time.Second, Rate: 20 * link.MTU, Delay: 1},
		{From: 1, To: 2, Start: 15 * time.Second, End: 25 * time.Second, Rate: 2 * link.MTU, Delay: 200},
		{From: 2, To: 1, Start: 0, End: time.Minute, Rate: 100 * link.MTU},
	}})
	for i := range 3000 {
		f.offer(e, airborne{data: full()}, second(float64(i)/100))
	}
	unplanned, _, _ := f.land(second(100))
	planned, _, _ := f.land(second(200))
	slow, _, _ := f.land(contact.Forever)
	if len(unplanned) != 40 || len(planned) != 50 || len(slow) != 20 || f.offered.Load() != 110*link.MTU {
		t.Errorf("%d unplanned, %d planned and %d slow datagrams; %d bytes", len(unplanned), len(planned), len(slow), f.offered.Load())
	}
}

func TestAPacketOverThePathsMTUIsLost(t *testing.T) {
	e, f := bench(t, Weather{Links: []LinkWeather{{MTU: 1280}}})
	for _, size := range []int{1279, 1280, 1281} {
		f.offer(e, airborne{data: make([]byte, size-link.Headers)}, second(10))
	}
	if landed, _, _ := f.land(contact.Forever); len(landed) != 2 {
		t.Errorf("%d packets crossed", len(landed))
	}
}
