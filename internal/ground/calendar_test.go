package ground

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func freezeFor(d *lt.Fixture, length time.Duration) ledger.Result {
	return d.Do(ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On("a"), Until: d.Now.Add(length)}})
}

// lagging is a network that takes a fixed time.
type lagging struct {
	d  *lt.Fixture
	by time.Duration
}

func (l lagging) Now() time.Time { return l.d.Now }

func (l lagging) Arrival(_, _ contact.Node, leaving time.Time) (time.Time, bool) {
	return leaving.Add(l.by), true
}

func TestAFrozenClustersReleaseYieldsUntilShortlyBeforeItCanBegin(t *testing.T) {
	const day = 24 * time.Hour
	d := lt.New()
	var priority message.Priority
	var review time.Time
	all := &demands{
		ledger: d.Ledger, clock: lagging{d, day}, told: map[string]toldSite{}, timed: map[ledger.Change]bool{},
		set: func(demand planner.Demand) { priority = demand.Intents[len(demand.Intents)-1].Priority }, reviewAt: func(at time.Time) { review = at },
	}
	thaw := d.Now.Add(10 * day)
	freezeFor(d, 10*day)
	d.Submit(lt.Deploy(1, "a"))
	for all.update(d.Pair("a", lt.App), true); priority == message.Bulk && d.Now.Before(review); all.review() {
		d.Now = review
	}
	if left := thaw.Sub(d.Now); priority != message.Routine || left < 2*day || left > 2*day+reviewGap {
		t.Errorf("it is %v with %v left", priority, left)
	}
	freezeFor(d, 10*day)
	fix := lt.Deploy(2, "a")
	fix.BreakFreeze = true
	d.Submit(fix)
	if all.update(d.Pair("a", lt.App), true); priority != message.Routine {
		t.Errorf("one that breaks the freeze is %v", priority)
	}
}

func TestARestoredGroundKeepsTheFreezesThatItsClusterReports(t *testing.T) {
	d := lt.New()
	lost := message.Freeze{ID: 7, From: d.Now.Unix(), Until: d.Now.Unix() + 1000}
	d.Hear("a", message.Report{Calendar: message.Calendar{Version: 7, Freezes: []message.Freeze{lost}}})
	freezeFor(d, time.Hour)
	d.Submit(lt.Deploy(1, "a"))
	pair := d.Pair("a", lt.App)
	if sent := d.Intent(pair, pair.Newest()).Calendar; !sent.Has(7) || !sent.Has(8) || !d.Site("a").LacksCalendar() {
		t.Errorf("the cluster is sent %v", sent)
	}
}

func TestAFreezeIsRefusedPastItsLimit(t *testing.T) {
	d := lt.New()
	for i := range 17 {
		if refusal := freezeFor(d, time.Hour).Refusal; (refusal != nil) != (i == 16) {
			t.Fatalf("freeze %d: %v", i+1, refusal)
		}
	}
	if d.Now = d.Now.Add(time.Hour); freezeFor(d, time.Hour).Refusal != nil || len(d.Site("a").Calendar().Freezes) != 1 {
		t.Errorf("after those have ended, the calendar is %v", d.Site("a").Calendar())
	}
}

func BenchmarkFreezeAndLift(b *testing.B) {
	w := lt.NewWide(b)
	names := w.Names
	for _, clusters := range [][]string{names[:1], names} {
		b.Run(fmt.Sprint(len(clusters), " of ", len(names)), func(b *testing.B) {
			for b.Loop() {
				w.Commit(b, ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Targets: lt.On(clusters...), Until: time.Unix(1000_000, 0)}})
				w.Commit(b, ledger.Command{Caller: &lt.Admin, Freeze: &api.Freezing{Lift: w.Site(names[0]).Calendar().Freezes[0].ID}})
			}
		})
	}
}

func TestACalendarIsInEachSnapshotFromItsOwnOn(t *testing.T) {
	d := lt.New()
	var snapshots []*ledger.Ledger
	var last *ledger.Ledger
	for _, step := range []func(){func() {}, func() { freezeFor(d, time.Hour) }, func() { d.Hear("a", message.Report{}) }, func() { d.Load(d.State) }} {
		step()
		last = ledger.Next(last, d.TakeNews(), maps.Clone(d.State), ledger.Mark{})
		snapshots = append(snapshots, last)
	}
	for i, snapshot := range append(snapshots, d.Ledger) {
		if calendar := snapshot.Site("a").Calendar(); calendar.Has(1) != (i > 0) {
			t.Errorf("after step %d, it is %v", i, calendar)
		}
	}
}

func TestAppsThatBeginTogetherMustShareTheirWindow(t *testing.T) {
	nightly := spec.Window{Cron: "0 2 * * *", For: spec.Duration(time.Hour)}
	short := spec.Window{Cron: nightly.Cron, For: spec.Duration(6 * time.Minute)} // either would fit by itself
	for window, users := range map[spec.Window]spec.Window{{}: nightly, nightly: nightly, short: short} {
		d, schema, user := lt.New(), lt.Deploy(1, "a"), lt.Deploy(2, "a")
		schema.App, schema.Spec.Rollout.Window = "schema", window
		user.Spec.Needs, user.Spec.Rollout.Window = spec.Needs{"schema": 0}, users
		batch := ledger.Batch{Submits: []ledger.Submit{{Submission: schema}, {Submission: user, Described: []string{"schema"}}}}
		if refusal := d.Do(ledger.Command{Caller: &lt.Admin, Batch: &batch}).Refusal; (refusal == nil) != (window == nightly) {
			t.Fatalf("with %v: %v", window, refusal)
		} else if first := d.Pair("a", "schema"); refusal == nil {
			if work, _ := d.WorkOf(first, first.Newest(), schema.Spec); work.Length != schema.Spec.RolloutTime(3)+user.Spec.RolloutTime(3) {
				t.Errorf("the first allows %v for both", work.Length)
			}
		}
	}
}
