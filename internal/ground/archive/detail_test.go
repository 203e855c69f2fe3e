package archive

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// newSparingRig has a ground that forwards nothing, and so asks for no detail.
func newSparingRig() *rig {
	r := newRig(1, 1<<30)
	r.spare()
	return r
}

func (r *rig) spare() {
	for _, a := range r.archives {
		a.Lead(nil)
		a.config.Forward = nil
	}
}

// plotted is what the ground has of an app's memory, between two hours.
func (r *rig) plotted(app string, from, to int64) []float64 {
	q := r.question()
	q.App, q.From, q.To = app, q.From+from*3600, q.From+to*3600-1
	if plots := Plots(r.replicas[0].Process().KV(), q); len(plots) > 0 {
		return plots[0].Series[0].Values
	}
	return nil
}

func TestMinutesComeOnlyNearAnEventOrWhenAskedFor(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	r.sampleFor(210, 2)
	r.recorder.Note(logbook.Event{Kind: logbook.Exit, Source: "machine/0", App: "app1"})
	r.sampleFor(160, 2)
	counts := func() [4]int {
		return [4]int{len(r.plotted("app0", 1, 2)), len(r.plotted("app0", 2, 3)), len(r.plotted("app0", 3, 4)), len(r.plotted("app1", 3, 4))}
	}
	if got := counts(); [3]int(got[:3]) != [3]int{2, 2, 2} || got[3] < 20 || got[3] > 24 {
		t.Errorf("unasked, the ground has %v", got)
	}
	hour := r.question().From + 3600
	r.links[0].onWanted(message.Notice{Body: wire.Encode(logbook.Wanted{Detail: logbook.Span{From: hour, To: hour + 3599}})}, func() {})
	r.Run(time.Minute)
	if got := counts(); got[0] != 60 || got[1] > 12 || got[2] != 2 {
		t.Errorf("once asked for one hour, the ground has %v", got)
	}
}

func TestRequestsForDetailOutlastEachOtherAndTheGroundsLeaders(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	r.sampleFor(300, 1)
	r.archives[0].SetAsking(true)
	r.loss = 1
	r.replicas[2].Kill()
	for replica, hour := range []int64{1, 3} {
		from := r.question().From + hour*3600
		r.archives[replica].Ask(Request{Sites: []contact.Node{pole}, Span: logbook.Span{From: from, To: from + 3599}}, func() {})
		r.Run(time.Minute)
	}
	first := fmt.Sprint(r.posted)
	restart(r.replicas[0], true)
	restart(r.replicas[1], false)
	r.replicas[2].Start()
	r.posted, r.loss = logbook.Wanted{}, 0
	r.spare()
	r.archives[2].SetAsking(true)
	if r.Run(time.Minute); fmt.Sprint(r.posted) != first {
		t.Errorf("the first leader asked for %s, and the next for %v", first, r.posted)
	}
	r.binders[0].Lead(false)
	r.links[0].onWanted(message.Notice{Body: wire.Encode(r.posted)}, func() {})
	r.binders[0].Lead(true)
	r.Run(time.Minute)
	if first, between, second := len(r.plotted("app0", 1, 2)), len(r.plotted("app0", 2, 3)), len(r.plotted("app0", 3, 4)); first != 60 || between > 22 || second != 60 {
		t.Errorf("the ground has %d, %d and %d samples of those hours", first, between, second)
	}
}

func TestAGroundThatForwardsSamplesIsSentThemAllByEveryLeader(t *testing.T) {
	t.Parallel()
	r, forwarded := newRig(1, 1<<30), map[int64]bool{}
	r.forward = func(series logbook.Series) error {
		for _, samples := range series {
			for _, s := range samples {
				forwarded[s.Time] = true
			}
		}
		return nil
	}
	r.sampleFor(100, 1)
	restart(r.controllers[0], false)
	r.leader = 1
	r.binders[1].Lead(true)
	r.connect()
	r.sampleFor(4*24*60, 1)
	r.Run(time.Hour)
	if len(forwarded) != 100+4*24*60 {
		t.Errorf("%d samples were forwarded", len(forwarded))
	}
}

func TestAnHoursPageKeepsToItsBudgetAndMissesNoSpike(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	steady := func(minutes int, spike float64) {
		for range minutes {
			var readings []logbook.Reading
			for i := range 100 {
				readings = append(readings, logbook.Reading{Key: logbook.KeyOf("machine/0", fmt.Sprint("app", i), logbook.AppMemory, nil), Value: float64(1e6 + r.random.IntN(1000))})
			}
			readings[99].Value += spike
			r.recorder.Sample(r.recorder.Now(), readings)
			r.Run(time.Minute)
		}
	}
	steady(6*60+30, 0)
	before := r.crossed
	steady(1, 5e6)
	steady(45, 0)
	if got := r.plotted("app99", 6, 7); len(got) == 0 || slices.Max(got) < 5e6 {
		t.Errorf("the hour of the spike shows %v", got)
	}
	steady(11*60, 0)
	if hourly := (r.crossed - before) / 12; hourly > 500 {
		t.Errorf("an hour takes %d bytes", hourly)
	}
	for i := range 100 {
		if len(r.plotted(fmt.Sprint("app", i), 6, 18)) == 0 {
			t.Errorf("app%d has had no turn in 12 hours", i)
		}
	}
}

func TestAnAppThatCrashesAllDayKeepsToTheBudgetForDetail(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	for range 3 * 24 * 2 {
		for i := range 20 {
			r.recorder.Note(logbook.Event{Kind: logbook.Exit, Source: "machine/0", App: fmt.Sprint("app", i)})
		}
		r.sampleFor(30, 20)
	}
	var bytes int
	for page := range shelf.Between(r.replicas[0].Process().KV(), pole, logbook.Near, 0, r.time().Unix()) {
		bytes += len(page.Body)
	}
	if most := 4 * 33 << 10; bytes > most || bytes < most/2 {
		t.Errorf("three days, and the one that is saved up, took %d bytes", bytes)
	}
}

func TestAnEventThatIsLostIsAskedForBeforeTheNextHoursSamples(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	r.sampleFor(3*60+11, 1)
	r.loss = 1
	r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "lost"})
	r.sampleFor(1, 1)
	r.loss = 0
	r.sampleFor(45, 1)
	if got := texts(r.ask(0, r.question())); !slices.Equal(got, []string{"lost"}) {
		t.Errorf("the ground has %q", got)
	}
}

func TestSpikesThatWaitForTheirTurnOutlastTheSitesLeader(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	for minute := range 16 * 60 {
		var readings []logbook.Reading
		for i := range 100 {
			readings = append(readings, logbook.Reading{Key: logbook.KeyOf("machine/0", fmt.Sprint("app", i), logbook.AppMemory, nil), Value: 1e6})
			if minute == 6*60+30 {
				readings[i].Value = 5e6
			}
		}
		r.recorder.Sample(r.recorder.Now(), readings)
		if r.Run(time.Minute); minute == 7*60+30 {
			restart(r.controllers[r.leader], false)
			r.passLead()
		}
	}
	for i := range 100 {
		if got := r.plotted(fmt.Sprint("app", i), 6, 7); !slices.Contains(got, 5e6) {
			t.Fatalf("app%d has %v for the hour of its spike", i, got)
		}
	}
}
