package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/world"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/binder"
	"lodestar/internal/logbook/recorder"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const pole contact.Node = 7

// rig is a machine, its three controllers and the ground's three replicas. Between the last two, custody is a toss.
type rig struct {
	*world.World
	random                *rand.Rand
	machine               *world.Host
	controllers, replicas [lan.Replicas]*world.Host
	recorder              *recorder.Recorder
	binders               [lan.Replicas]*binder.Binder
	links                 [lan.Replicas]*link
	archives              [lan.Replicas]*Archive
	leader                int
	away                  []logbook.Absence
	// posted is the ground's latest request for detail.
	posted logbook.Wanted

	room, limit, crossed int64
	loss                 float64
	forward              func(logbook.Series) error
}

type link struct {
	*rig
	process   *world.Process
	onContact func()
	onWanted  func(message.Notice, func())
}

func (l *link) Self() contact.Node                                    { return pole }
func (l *link) Now() time.Time                                        { return l.process.Now() }
func (l *link) ParcelRoom() int64                                     { return l.room }
func (l *link) AnswerTime() time.Duration                             { return 30 * time.Minute }
func (l *link) OnContact(f func())                                    { l.onContact = f }
func (l *link) Handle(_ message.Kind, f func(message.Notice, func())) { l.onWanted = f }

func (l *link) PostParcel(_ int, body []byte, handed func()) {
	l.crossed += int64(len(body))
	l.process.After(5*time.Second, handed)
	if to := l.random.IntN(lan.Replicas); l.random.Float64() >= l.loss {
		l.replicas[to].Process().After(time.Second, func() { l.archives[to].Take(pole, body, l.time(), func(bool) {}) })
	}
}

func (r *rig) time() time.Time { return world.Epoch.Add(r.Now()) }

func newRig(seed uint64, limit int64) *rig {
	r := &rig{World: world.New(seed), room: 1 << 20, limit: limit, forward: func(logbook.Series) error { return nil }}
	r.random = r.NewRand("test")
	site, ground := r.NewSite("pole"), r.NewSite("ground")
	for i := range lan.Replicas {
		r.controllers[i] = site.Add(lan.Replica(i), func(p *world.Process) {
			r.links[i] = &link{rig: r, process: p}
			r.binders[i] = binder.New(binder.Config{
				Loop: p, KV: p.KV(), Net: p.Net(), Link: r.links[i], Limit: func() int64 { return limit }, Away: func() []logbook.Absence { return r.away },
				Unnoticed:   10 * time.Second,
				Acknowledge: func(_ int, seq uint64) { r.recorder.Acknowledge(logbook.Ack{Seq: seq, Time: p.Now().Unix()}) },
			})
		})
		r.replicas[i] = ground.Add(lan.Replica(i), func(p *world.Process) {
			r.archives[i] = Open(Config{
				Loop: p, KV: p.KV(), Limit: limit, Send: func(to lan.Peer, data []byte) { p.Net().Send(to, lan.Logbook, data) },
				Want: func(_ contact.Node, wanted logbook.Wanted) {
					r.links[r.leader].onWanted(message.Notice{Body: wire.Encode(wanted)}, func() {})
				},
				Index:      i,
				WantDetail: func(wanted map[contact.Node]logbook.Wanted) { r.posted = wanted[pole] },
				Forward:    func(sites map[string]logbook.Series) error { return r.forward(sites["pole"]) },
			})
			p.Net().Handle(lan.Logbook, r.archives[i])
		})
		r.controllers[i].Start()
		r.replicas[i].Start()
	}
	r.machine = r.NewHost("machine", func(p *world.Process) {
		r.recorder = recorder.Open(p, p.KV())
		r.connect()
	})
	r.machine.Start()
	r.binders[0].Lead(true)
	r.leadGround(0)
	return r
}

func (r *rig) connect() {
	r.binders[r.leader].Forget(0)
	r.recorder.Connect(func(entry logbook.Entry) { r.binders[r.leader].Take(0, entry) })
}

func (r *rig) leadGround(leader int) {
	for i, a := range r.archives {
		if a.Lead(nil); i == leader {
			a.Lead(func(contact.Node) string { return "pole" })
		}
	}
}

func restart(h *world.Host, wiped bool) {
	if h.Kill(); wiped {
		h.Disk().Wipe()
	}
	h.Start()
}

func (r *rig) sample(series int) {
	var readings []logbook.Reading
	for i := range series {
		readings = append(readings, logbook.Reading{Key: logbook.KeyOf("machine/0", fmt.Sprint("app", i), logbook.AppMemory, nil), Value: float64(1000*i + r.random.IntN(1000))})
	}
	r.recorder.Sample(r.recorder.Now(), readings)
}

func (r *rig) sampleFor(minutes, series int) {
	for range minutes {
		r.sample(series)
		r.Run(time.Minute)
	}
}

func (r *rig) question() Question {
	return Question{Site: pole, From: world.Epoch.Unix(), To: r.time().Unix(), Each: true, Sees: func(string) bool { return true }, SeesAll: true}
}

func (r *rig) ask(replica int, q Question) api.Logbook {
	return Events(r.replicas[replica].Process().KV(), []Question{q})[0]
}

func texts(book api.Logbook) (all []string) {
	for _, event := range book.Events {
		all = append(all, strings.TrimSuffix(fmt.Sprint(event.Text, " ×", event.Count), " ×1"))
	}
	return all
}

func TestEveryEventArrivesOnceAndEverySampleIsForwardedThroughDrawnFaults(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		r, forwarded := newRig(seed, 1<<30), map[int64]bool{}
		r.forward = func(series logbook.Series) error {
			if r.random.IntN(3) == 0 {
				return errors.New("not now")
			}
			for _, samples := range series {
				for _, s := range samples {
					forwarded[s.Time] = true
				}
			}
			return nil
		}
		var noted []string
		var sampled []int64
		r.loss = 0.3
		for minute := range 240 {
			if r.random.IntN(3) == 0 {
				noted = append(noted, fmt.Sprint(minute))
				r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: fmt.Sprint(minute)})
			}
			sampled = append(sampled, r.recorder.Now())
			r.sample(1)
			r.Run(time.Duration(r.random.IntN(4000)) * time.Millisecond)
			switch wiped, some := r.random.IntN(2) == 0, r.random.IntN(lan.Replicas); r.random.IntN(40) {
			case 0:
				restart(r.controllers[r.leader], wiped)
				r.leader = some
				r.binders[some].Lead(true)
				r.connect()
			case 1:
				restart(r.replicas[some], wiped)
				r.leadGround((some + 1) % lan.Replicas)
			case 2:
				r.room = 1<<20 - r.room
			}
			r.Run(time.Minute)
		}
		r.loss, r.room = 0, 1<<20
		r.sampleFor(6*60, 1)
		for replica := range lan.Replicas {
			if book := r.ask(replica, r.question()); !slices.Equal(texts(book), noted) || r.time().Sub(*book.CompleteTo) > 11*time.Minute {
				t.Fatalf("seed %d: replica %d has %q up to %v, and not %q", seed, replica, texts(book), book.CompleteTo, noted)
			}
		}
		if lost := slices.DeleteFunc(sampled, func(at int64) bool { return forwarded[at] }); len(lost) > 0 {
			t.Fatalf("seed %d: the samples of %v were not forwarded", seed, lost)
		}
		r.machine.Process().KV().Scan("recorder/event/", func(key string, _ []byte) bool {
			t.Fatalf("seed %d: the machine still has %s", seed, key)
			return false
		})
	}
}

func TestWhatAMachineOrASiteCouldNotKeepIsShownAsAGap(t *testing.T) {
	t.Parallel()
	r := newRig(1, 1<<30)
	r.recorder.Connect(nil)
	for i := range 250 {
		r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: fmt.Sprint(i)})
		r.Run(2 * time.Minute)
	}
	restart(r.machine, false)
	r.Run(time.Minute)
	if got := r.ask(0, r.question()).Events; len(got) != 200 || got[0].Kind != "gap" || !got[0].Since.Equal(world.Epoch) || got[1].Text != "51" {
		t.Errorf("from a machine that was cut off came %d, beginning with %+v", len(got), got[:2])
	}

	r = newRig(1, 50_000)
	r.room = 0
	for i := range 250 {
		r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: fmt.Sprint(i)})
		r.Run(2 * time.Minute)
	}
	r.room = 1
	r.links[0].onContact()
	r.Run(4 * time.Second)
	if book := r.ask(0, r.question()); !slices.Equal(texts(book), []string{"events have yet to arrive", "249"}) || !book.CompleteTo.Equal(world.Epoch) {
		t.Errorf("the first parcel shows %q, complete to %v", texts(book), book.CompleteTo)
	}
	r.Run(time.Hour)
	if got := texts(r.ask(0, r.question())); got[0] != "events were lost before they could be sent" || got[1] != fmt.Sprint(251-len(got)) || len(got) < 20 {
		t.Errorf("from a site that was cut off came %q", got)
	}
}

func TestAnAppThatFloodsHidesNoOtherAndIsOneLine(t *testing.T) {
	t.Parallel()
	r := newRig(1, 1<<30)
	for range 500 {
		r.recorder.Note(logbook.Event{Kind: logbook.Exit, App: "noisy", Text: "exit status 1"})
	}
	r.recorder.Note(logbook.Event{Kind: logbook.Unhealthy, App: "quiet", Text: "500"})
	r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "of the node"})
	r.Run(time.Hour)
	q := r.question()
	q.Each = false
	want := []string{"exited: exit status 1 ×60", "unhealthy: 500", "of the node", "440 events were dropped, since they came too fast"}
	if got := texts(r.ask(1, q)); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	q.Sees, q.SeesAll = func(app string) bool { return app != "noisy" }, false
	if got := texts(r.ask(1, q)); !slices.Equal(got, want[1:2]) {
		t.Errorf("a viewer of one app sees %q", got)
	}
}

func TestAShortWindowBringsTheExtremesAndTheMinutesAroundAnEvent(t *testing.T) {
	t.Parallel()
	r := newSparingRig()
	r.room = 0
	r.sampleFor(95, 200)
	r.recorder.Note(logbook.Event{Kind: logbook.OutOfMemory, Source: "machine/0", App: "app7"})
	r.sampleFor(6*60-95+1, 200)
	r.room = 16_000
	r.links[0].onContact()
	r.Run(time.Second)
	r.room = 0
	r.Run(time.Minute)
	for app, want := range map[string][2]int{"app7": {26, 30}, "app8": {10, 10}} { // with six that are its first
		q := r.question()
		q.App, q.To = app, q.From+2*3600-1
		if got := Plots(r.replicas[0].Process().KV(), q)[0].Series[0].Times; len(got) < want[0] || len(got) > want[1] || r.crossed > 22_000 {
			t.Errorf("%s has %d samples in its first two hours, after %d bytes", app, len(got), r.crossed)
		}
	}
	q := r.question()
	q.Sees = func(app string) bool { return app != "app199" }
	if plot := Plots(r.replicas[0].Process().KV(), q)[0]; plot.Series[0].App != "app198" || plot.More != 199-mostSeries {
		t.Errorf("the plot begins with %s, and leaves out %d", plot.Series[0].App, plot.More)
	}
}

func TestEveryStoreLevelsOffAndDropsMinutesFirst(t *testing.T) {
	t.Parallel()
	const limit = 100_000
	r := newRig(1, limit)
	r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "early"})
	r.sampleFor(3*24*60, 20)
	restart(r.controllers[0], false)
	r.binders[0].Lead(true)
	r.connect()
	r.sampleFor(30, 20)
	for _, h := range slices.Concat(r.controllers[:], r.replicas[:]) {
		bytes := 0
		h.Process().KV().Scan("", func(key string, value []byte) bool { bytes += len(key) + len(value); return true })
		if bytes > limit || bytes < limit/2 {
			t.Errorf("%v keeps %d bytes", h, bytes)
		}
	}
	q := r.question()
	q.To -= 24 * 3600
	if got := texts(r.ask(2, q)); !slices.Equal(got, []string{"early"}) || len(Plots(r.replicas[2].Process().KV(), q)) != 1 {
		t.Errorf("of earlier days it has %q, and %v", got, Plots(r.replicas[2].Process().KV(), q))
	}
}

func TestSamplesThatAreRefusedHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	r, taken := newRig(1, 1<<30), map[int64]bool{}
	r.forward = func(series logbook.Series) error {
		for _, samples := range series {
			if logbook.InOrder(samples)[0].Time < world.Epoch.Unix()+3600 {
				return ErrRefused
			}
			for _, s := range samples {
				taken[s.Time] = true
			}
		}
		return nil
	}
	r.room = 0
	r.sampleFor(180, 1)
	r.room = 1 << 20
	r.links[0].onContact()
	r.Run(time.Hour)
	before := r.Events()
	if r.Run(24 * time.Hour); len(taken) != 120 || r.archives[0].Forwarded().Refused != 7 || r.Events() != before {
		t.Errorf("%d samples were taken, with %+v, and %d callbacks ran at rest", len(taken), r.archives[0].Forwarded(), r.Events()-before)
	}
}

func TestASiteThatLostItsWholeLogbookShowsAGap(t *testing.T) {
	t.Parallel()
	for _, past := range []string{"an image", "samples", "an event"} {
		r, wiped := newRig(1, 1<<30), past != "an image"
		if past == "an event" {
			r.recorder.Note(logbook.Event{Kind: logbook.Exit, App: "other"})
			r.sampleFor(1, 1)
		} else {
			r.sampleFor(61, 1)
		}
		r.room = 0
		image := r.controllers[0].Disk().Snapshot()
		r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "never sent"})
		r.sampleFor(120, 1)
		for _, h := range r.controllers {
			h.Kill()
			if h.Disk().Restore(image); wiped {
				h.Disk().Wipe()
			}
			h.Start()
		}
		r.connect()
		r.sampleFor(15, 1) // while the cluster recovers
		r.leader = 1
		r.binders[1].Lead(true)
		r.connect()
		r.room = 1 << 20
		r.sampleFor(30, 1)
		q := r.question()
		q.App = "api"
		got := r.ask(0, q).Events
		if len(got) != 1 || got[0].Kind != "gap" || (got[0].Time.Sub(*got[0].Since)-2*time.Hour).Abs() > 2*time.Minute {
			t.Errorf("after %s: %+v", past, got)
		}
	}
}

// restoredAfterStarts has each of a leader's processes write an event, and then empties the ground.
func restoredAfterStarts(starts int) (r *rig, noted []string) {
	r = newRig(1, 1<<30)
	for i := range starts {
		restart(r.controllers[0], false)
		r.binders[0].Lead(true)
		r.connect()
		noted = append(noted, fmt.Sprint(i))
		r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: fmt.Sprint(i)})
		r.sampleFor(11, 1)
	}
	r.sampleFor(60, 1)
	for _, replica := range r.replicas {
		restart(replica, true)
	}
	return r, noted
}

func TestARestoredGroundGetsBackTheEventsOfAnyNumberOfProcesses(t *testing.T) {
	t.Parallel()
	r, noted := restoredAfterStarts(70)
	r.sampleFor(60, 1)
	if got := texts(r.ask(0, r.question())); !slices.Equal(got, noted) {
		t.Errorf("it has %q", got)
	}
}

func TestARestoredGroundShowsAGapForTheEventsOfEveryProcess(t *testing.T) {
	t.Parallel()
	r, noted := restoredAfterStarts(70)
	r.sample(1)
	r.links[0].onContact()
	for range 20 {
		r.Run(time.Second)
		book := r.ask(0, r.question())
		for i, text := range noted {
			if at := world.Epoch.Add(time.Duration(i) * 11 * time.Minute); book.CompleteTo != nil && book.CompleteTo.After(at) && !slices.Contains(texts(book), text) {
				t.Fatalf("it lacks the event of %v, and is complete to %v", at, book.CompleteTo)
			}
		}
	}
}

func TestAGapCoversALostPageThoughTheNextHasAnOlderEvent(t *testing.T) {
	t.Parallel()
	r := newRig(1, 1<<30)
	r.Run(time.Hour)
	lost := r.time()
	r.loss = 1
	r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "lost"})
	r.Run(5 * time.Minute)
	r.loss = 0
	r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "late", Time: lost.Unix() - 60})
	r.recorder.Note(logbook.Event{Kind: logbook.Warning, Text: "new"})
	r.Run(5 * time.Minute)
	book := r.ask(0, r.question())
	if !slices.ContainsFunc(book.Events, func(e api.Event) bool { return e.Kind == "gap" && !e.Since.After(lost) && !e.Time.Before(lost) }) {
		t.Errorf("no gap has %v: %+v", lost, book.Events)
	}
}

func TestAMachineThatIsOutOfReachIsAGapUntilItReturns(t *testing.T) {
	t.Parallel()
	r := newRig(1, 1<<30)
	for _, c := range []struct{ away, gaps int }{{1, 1}, {100, 9}, {0, 0}} {
		r.away = slices.Repeat([]logbook.Absence{{Source: "machine/1", Since: r.time().Unix()}}, c.away)
		r.sampleFor(30, 1)
		if got := r.ask(0, r.question()).Events; len(got) != c.gaps || c.gaps > 0 && got[0].Kind != "gap" {
			t.Errorf("with %d away it has %+v", c.away, got)
		}
	}
}

func TestALogbookIsNotCompleteToAMomentAtWhichACutMayHaveBeenUnnoticed(t *testing.T) {
	r := newRig(1, 1<<20)
	r.Run(time.Minute)
	r.binders[r.leader].Note(logbook.Event{Kind: logbook.Crew, Text: "hold"})
	cut := r.time()
	r.Run(9 * time.Second)
	if book := r.ask(0, r.question()); len(book.Events) != 1 || book.CompleteTo == nil || !book.CompleteTo.Before(cut) {
		t.Errorf("with a machine cut off at %v, the logbook has %q and is complete to %v", cut, texts(book), book.CompleteTo)
	}
}

func TestADutyThatTwoLeadersHaveNotedIsShownOnce(t *testing.T) {
	r := newRig(1, 1<<20)
	for place, request := range []uint64{7, 7, 8} {
		r.binders[place].Note(logbook.Event{Kind: logbook.Duty, Source: "machine/1", Text: "drain", Request: request})
		r.Run(time.Hour)
	}
	question := r.question()
	question.Each = true
	if got := texts(r.ask(0, question)); len(got) != 2 {
		t.Errorf("two requests are shown as %q", got)
	}
}
