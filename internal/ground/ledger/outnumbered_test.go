package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestWhatWasNumberedUnderASlowClockIsSavedAgain(t *testing.T) {
	required, purge := lt.Deploy(3, "a"), lt.Act(api.Remove, "a")
	hotfix := lt.Deploy(3, "a")
	required.Required, purge.Purge, hotfix.Hotfix = true, true, &api.Hotfix{}
	const v3, v4, removal = "deploy 3 false;", "deploy 4 false;", "remove 0 false;"
	for name, c := range map[string]struct {
		saved []api.Submission
		// before comes before the report of the other ground, and after comes after the admin's word.
		before, after func(d *lt.Fixture)
		want          string
	}{
		"a deploy":              {saved: []api.Submission{lt.Deploy(3, "a")}, want: v3},
		"only the last of two":  {saved: []api.Submission{lt.Deploy(3, "a"), lt.Deploy(4, "a")}, want: v4},
		"a required one, first": {saved: []api.Submission{required, lt.Deploy(4, "a")}, want: "deploy 3 true;" + v4},
		"a removal":             {saved: []api.Submission{lt.Act(api.Remove, "a")}, want: removal},
		"a hotfix":              {saved: []api.Submission{hotfix}, want: "deploy 0 false;" + v3},
		"no purge":              {saved: []api.Submission{purge}},
		"nothing of the backup": {},
		"a change": {want: v3, before: func(d *lt.Fixture) {
			d.Do(ledger.Command{Caller: &lt.Admin, Batch: &ledger.Batch{Submits: []ledger.Submit{{Submission: lt.Deploy(3, "a"), Measure: ledger.Measure{Size: lt.Size}}}}})
		}},
		"a required one, before what follows the report": {saved: []api.Submission{required}, after: func(d *lt.Fixture) { d.Submit(lt.Deploy(4, "a")) }, want: "deploy 3 true;" + v4},
		"nothing of a ground that was heard before the other": {before: func(d *lt.Fixture) {
			d.Report("a", 1, message.Running, 1)
			d.Submit(lt.Deploy(3, "a"))
		}},
		"nothing after a further restore": {saved: []api.Submission{lt.Deploy(3, "a")}, before: func(d *lt.Fixture) {
			d.Hear("b", message.Report{Heard: ledger.EpochAt(d.Now.Add(time.Hour).Unix())})
			d.NewEpoch(d.State, ledger.EpochAt(d.Now.Add(24*time.Hour).Unix()), wire.Encode(ledger.Vouching{By: "ada"}))
		}},
	} {
		d := lt.New()
		d.Report("a", d.Submit(lt.Deploy(1, "a")).Number, message.Running, 1)
		d.Submit(lt.Deploy(5, "a"))
		d.NewEpoch(d.State, ledger.EpochAt(d.Now.Unix()), wire.Encode(ledger.Vouching{By: "ada"}))
		lost := ledger.EpochAt(d.Now.Add(time.Hour).Unix())
		hear := func() (again string) {
			status := message.AppStatus{App: lt.App, Generation: lost + 1, State: message.Running, Release: lt.Release(2).Short()}
			d.Hear("a", message.Report{Machines: 3, Heard: max(lost, d.Reformed()), Apps: []message.AppStatus{status}})
			for _, step := range d.Pair("a", lt.App).Steps {
				if version := map[any]int{lt.Release(3): 3, lt.Release(4): 4}[step.Release]; step.Generation > lost+1 {
					again += fmt.Sprintf("%s %d %v;", step.Action, version, step.Required)
				}
			}
			return again
		}
		for _, submission := range c.saved {
			if refusal := d.Submit(submission).Refusal; refusal != nil {
				t.Fatal(name, refusal)
			}
		}
		if c.before != nil {
			c.before(d)
		}
		hear()
		d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: d.Fleet().Spec, Epoch: d.Passing()}})
		if c.after != nil {
			c.after(d)
		}
		if first, second := hear(), hear(); first != c.want || second != c.want {
			t.Errorf("%s: it has saved %q, and then %q", name, first, second)
		}
	}
}

func TestAChangeThatWasNumberedUnderASlowClockKeepsItsOrder(t *testing.T) {
	d, db, web := lt.New(), lt.Deploy(3, "a"), lt.Deploy(4, "a")
	db.Required, web.App, web.Spec.Needs = true, "web", spec.Needs{lt.App: 0}
	d.NewEpoch(d.State, ledger.EpochAt(d.Now.Unix()), wire.Encode(ledger.Vouching{By: "ada"}))
	size, lost := ledger.Measure{Size: lt.Size}, ledger.EpochAt(d.Now.Add(time.Hour).Unix())
	d.Do(ledger.Command{Caller: &lt.Admin, Batch: &ledger.Batch{Submits: []ledger.Submit{{Submission: db, Measure: size}, {Submission: web, Measure: size}}}})
	d.Hear("b", message.Report{Heard: lost})
	if sent, refusal := d.Offered(d.Pair("a", "web")), d.Submit(lt.Deploy(5, "a")).Refusal; len(sent) > 0 || refusal == nil {
		t.Errorf("before its cluster has reported, %d steps are sent, and a later deploy gets %v", len(sent), refusal)
	}
	d.Hear("a", message.Report{Heard: lost, Apps: []message.AppStatus{{App: lt.App, Generation: lost + 1, State: message.Running}}})
	again, steps := d.Pair("a", lt.App).Newest().Generation, d.Pair("a", "web").Steps
	if again <= lost || len(steps) != 2 || !steps[0].Paused || steps[1].Paused || steps[1].Ties.Group[lt.App] != again {
		t.Errorf("the database is generation %d, and its user has the steps %+v", again, steps)
	}
}

func TestKnownBugAPausedDeployThatWasNumberedUnderASlowClockIsSavedAgain(t *testing.T) {
	d := lt.New()
	d.NewEpoch(d.State, ledger.EpochAt(d.Now.Unix()), wire.Encode(ledger.Vouching{By: "ada"}))
	d.Submit(lt.Deploy(3, "a"))
	d.Do(ledger.Command{Caller: &lt.Admin, Steer: &api.Steering{Verb: api.Pause, App: lt.App}})
	lost := ledger.EpochAt(d.Now.Add(time.Hour).Unix())
	apps := []message.AppStatus{{App: lt.App, Generation: lost + 1, State: message.Running}}
	d.Hear("a", message.Report{Heard: lost, Apps: apps})
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: d.Fleet().Spec, Epoch: d.Passing()}})
	d.Hear("a", message.Report{Heard: d.Reformed(), Apps: apps})
	knownbug.Shows(t, func() error {
		if newest := d.Pair("a", lt.App).Newest().Generation; newest <= lost {
			return fmt.Errorf("generation %d stays below %d", newest, lost+1)
		}
		return nil
	})
}
