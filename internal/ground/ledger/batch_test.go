package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// member is a deploy to some clusters, whose needs are described by its change.
func member(app string, version int, clusters []string, needs ...string) ledger.Submit {
	deploy := lt.Deploy(version, clusters...)
	deploy.App = app
	deploy.Spec.Needs.SetKeys(needs)
	return ledger.Submit{Submission: deploy, Described: needs, Measure: ledger.Measure{Size: 1}}
}

func change(d *lt.Fixture, members ...ledger.Submit) ledger.Result {
	return d.Do(ledger.Command{Caller: &lt.Admin, Batch: &ledger.Batch{Submits: members}})
}

var onA, onBoth = []string{"a"}, []string{"a", "b"}

func TestTheFirstOfAGroupAllowsEachMemberItsDeadlineBeforeAFreeze(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onA), member(lt.App, 1, onA, "db")), 1)
	app := spec.DefaultApp()
	app.Rollout.Window.Cron = "0 2 * * *"
	for name, members := range map[string]time.Duration{"db": 2, lt.App: 0} {
		pair := d.Pair("a", name)
		work, _ := d.WorkOf(pair, pair.Newest(), app)
		equal(t, "the slack of "+name, work.Slack, members*time.Duration(app.Rollout.Deadline))
	}
}

func TestAChangeIsSavedWholeOrNotAtAll(t *testing.T) {
	t.Parallel()
	d := upgrading()
	before, large := wantedState(d), member("maps", 1, onA)
	large.Measure.Size = lt.Quota
	refused(t, change(d, member("db", 1, onBoth), member(lt.App, 3, onBoth, "db"), large), api.OverQuota, "maps")
	equal(t, "the key space", wantedState(d), before)
	equal(t, "in memory", []any{d.App("db") == nil, d.Pair("a", "db") == nil, newest(d, "a").Generation}, []any{true, true, uint64(2)})

	saved(t, change(d, member("db", 1, onBoth), member(lt.App, 3, onBoth, "db")), 1)
	prune := ledger.Submit{Submission: api.Submission{Action: api.Remove, App: "db", Targets: lt.On("a")}}
	refused(t, change(d, prune), api.Conflict, "nav needs db on a")
	saved(t, change(d, prune, ledger.Submit{Submission: lt.Act(api.Remove, "a")}), 2)
}

func TestAChangeTiesItsAppsOnEachCluster(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onBoth)), 1)
	saved(t, change(d, member("db", 2, onA), member("maps", 1, onBoth), member("logs", 1, onA, "db"), member(lt.App, 1, onBoth, "db")), 2)
	equal(t, "on a", newest(d, "a").Ties, message.Ties{Awaits: spec.Needs{"db": 2}, Group: spec.Needs{"db": 2, "logs": 1}})
	equal(t, "on b", newest(d, "b").Ties, message.Ties{Awaits: spec.Needs{"db": 1}})
	equal(t, "of an app that nothing joins", d.Pair("a", "maps").Newest().Ties.IsZero(), true)

	saved(t, change(d, member("db", 1, onA)), 3) // the commit's migration is taken back
	equal(t, "after that", newest(d, "a").Ties, message.Ties{Awaits: spec.Needs{"db": 3}, Group: spec.Needs{"db": 3, "logs": 1}})
	equal(t, "its revision", newest(d, "a").Revision, 1)
}

func TestAnEarlierReleaseMeetsNoNeedForWhatCameBetween(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for _, deploy := range []api.Submission{lt.Deploy(1, "a", "b"), lt.Deploy(2, "b"), lt.Deploy(1, "c"), lt.Deploy(1, "a"), lt.Deploy(3, "b"), lt.Deploy(1, "a")} {
		d.Submit(deploy)
	}
	var met []uint64
	for need := range uint64(8) {
		if d.Pair("a", lt.App).Newest().Meets(need) {
			met = append(met, need)
		}
	}
	equal(t, "met", met, []uint64{0, 1, 3, 4, 6})
}

func TestUndoingAChangeLeavesItsJobsAndRemovesWhatItInstalled(t *testing.T) {
	t.Parallel()
	d, job := upgrading(), member("schema", 1, onA)
	job.Submission.Spec.Job = true
	saved(t, change(d, job, member(lt.App, 3, []string{"a", "c"}, "schema")), 1)
	undoing := func() string {
		submissions, refusal := d.Undoing(lt.Admin, api.Undo{Change: 1}, "")
		text := fmt.Sprint(refusal)
		for _, submission := range submissions {
			text += fmt.Sprint("; ", submission.Action, " ", submission.App, submission.Targets.Clusters)
		}
		return text
	}
	equal(t, "at once", undoing(), "<nil>; rollback nav[a]; remove nav[c]")
	d.Submit(lt.Deploy(4, "a"))
	equal(t, "later", undoing(), "nav has had generation 4 on a since change 1; roll each app back by itself, with --to")
}

func BenchmarkAChangeAtItsLimitOfPairs(b *testing.B) {
	w, version := lt.NewWide(b), 1000
	for b.Loop() {
		var batch ledger.Batch
		for app := range api.MaxChangePairs / len(w.Names) {
			version++
			batch.Submits = append(batch.Submits, member(fmt.Sprintf("app-%02d", app+1), version, w.Names, fmt.Sprintf("app-%02d", app)))
		}
		w.Commit(b, ledger.Command{Caller: &lt.Admin, Batch: &batch})
	}
}

func BenchmarkAHotfixToEverySite(b *testing.B) {
	w, version := lt.NewWide(b), 1000
	for b.Loop() {
		version++
		w.Commit(b, ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: hotfix(member("app-01", version, w.Names).Submission)}})
	}
}

func TestALaterDeployTakesAWaitingMembersPlace(t *testing.T) {
	t.Parallel()
	d := upgrading()
	saved(t, change(d, member("db", 1, onA), member(lt.App, 3, onA, "db")), 1)
	saved(t, change(d, member("db", 2, onA)), 2)
	equal(t, "the database's group", d.Pair("a", "db").Newest().Ties.Group, spec.Needs{lt.App: 4})
	alone, kept := member(lt.App, 4, onA, "db"), message.Ties{Awaits: spec.Needs{"db": 2}, Group: spec.Needs{"db": 3}}
	alone.Described = nil
	saved(t, change(d, alone), 3)
	equal(t, "applied alone", newest(d, "a").Ties, kept)
	saved(t, d.SubmitAs(lt.Admin, hotfix(alone.Submission), 1, 1), 7)
	equal(t, "after a hotfix", newest(d, "a").Ties, kept)
	saved(t, d.SubmitAs(lt.Admin, alone.Submission, 1, 1), 8)
	equal(t, "deployed by hand", newest(d, "a").Ties, message.Ties{Awaits: kept.Awaits})
}

// failedMigration has generation 2 of the app wait for that of db, and hears a report of db.
func failedMigration(db message.AppStatus) *lt.Fixture {
	d := lt.New()
	change(d, member("db", 11, onA), member(lt.App, 1, onA, "db"))
	change(d, member("db", 12, onA), member(lt.App, 2, onA, "db"))
	hearOfDB(d, db)
	return d
}

func hearOfDB(d *lt.Fixture, db message.AppStatus) {
	db.App = "db"
	d.Hear("a", message.Report{Apps: []message.AppStatus{db, {App: lt.App, Generation: 1, State: message.Running, Release: lt.Release(1).Short()}}})
}

var failedDB = message.AppStatus{Generation: 2, State: message.Failed, Good: 1}

func TestADeployByHandStillAwaitsAFailedMigration(t *testing.T) {
	t.Parallel()
	d := failedMigration(failedDB)
	awaited := func(version int, abandon bool) uint64 {
		deploy := member(lt.App, version, onA, "db").Submission
		deploy.Abandon = abandon
		d.SubmitAs(lt.Admin, deploy, 1, 1)
		return newest(d, "a").Ties.Awaits["db"]
	}
	equal(t, "by the change's release", awaited(2, false), 2)
	equal(t, "by the release from before it", awaited(1, false), 0)
	equal(t, "by a new release after that", awaited(3, false), 2)
	equal(t, "with --abandon", awaited(4, true), 0)
	equal(t, "after that", awaited(5, false), 0)
}

func TestAFloorLeavesOutOnlyWhatCannotHaveBegun(t *testing.T) {
	t.Parallel()
	rolling := message.AppStatus{Generation: 2, State: message.RollingOut, Good: 1}
	for name, c := range map[string]struct {
		db    message.AppStatus
		then  func(*lt.Fixture)
		floor uint64
	}{
		"the need has failed":      {db: failedDB, floor: 1},
		"at a second loss":         {db: failedDB, floor: 1, then: func(d *lt.Fixture) { d.Do(epochRequest(d, 9, 1)) }},
		"it is under way":          {db: rolling, floor: 2},
		"it has failed, and runs":  {db: message.AppStatus{Generation: 2, State: message.Failed, Cause: message.OnProbation}, floor: 2},
		"its fix may have arrived": {db: failedDB, floor: 3, then: func(d *lt.Fixture) { change(d, member("db", 13, onA)) }},
		"after an epoch of the keepers' own": {db: failedDB, floor: 1, then: func(d *lt.Fixture) {
			report := d.Site("a").Report
			report.Epoch, report.Remembers = 2, true
			d.Hear("a", report)
		}},
		"it failed only after an earlier loss": {db: rolling, floor: 2, then: func(d *lt.Fixture) {
			d.Do(epochRequest(d, 9, 1))
			hearOfDB(d, failedDB)
		}},
	} {
		d := failedMigration(c.db)
		if c.then != nil {
			c.then(d)
		}
		d.Load(d.State)
		d.Do(epochRequest(d, 1, 1))
		site := d.Site("a")
		equal(t, name, d.Epoch(site, site.Offers[len(site.Offers)-1]).Floors[1].Generation, c.floor)
	}
}

func TestAChangeThatPrunedANeededJobIsNotUndone(t *testing.T) {
	t.Parallel()
	d, job := lt.New(), member("schema", 1, onA)
	job.Submission.Spec.Job = true
	saved(t, change(d, job, member(lt.App, 1, onA, "schema")), 1)
	saved(t, change(d, member(lt.App, 2, onA), ledger.Submit{Submission: api.Submission{Action: api.Remove, App: "schema", Targets: lt.On("a")}}), 2)
	_, refusal := d.Undoing(lt.Admin, api.Undo{Change: 2}, "")
	refused(t, ledger.Result{Refusal: refusal}, api.Conflict, "would wait for the job schema")
}

func TestAChangeIsStoredAsThreeStoredIt(t *testing.T) {
	t.Parallel()
	stored := wire.Encode(map[int]any{1: "ann", 2: 7, 4: []map[string]any{{"App": "db", "Generation": 2}}})
	equal(t, "its bytes", wire.Encode(ledger.SavedBatch{By: "ann", Saved: 7, Members: []ledger.Rollout{{App: "db", Generation: 2}}}), stored)
}

func TestARestoredGroundRepeatsNothingThatMayHaveBeenPaused(t *testing.T) {
	t.Parallel()
	d := failedMigration(failedDB)
	vouch(d)
	hearOfDB(d, failedDB)
	change(d, member("db", 13, onA))
	equal(t, "the waiting user", d.Latest(lt.App), 2)
}

func TestAGroupIsLeftBehindOnlyWhereItsRepeatIsRefused(t *testing.T) {
	t.Parallel()
	d, required := lt.New(), member("db", 2, onBoth)
	required.Submission.Required = true
	saved(t, change(d, member("db", 1, onBoth), member(lt.App, 1, onBoth, "db")), 1)
	saved(t, change(d, required), 2)
	saved(t, change(d, member("db", 3, onBoth), member(lt.App, 2, onBoth, "db")), 3)
	pause, _ := d.Pin(lt.Admin, api.Steering{Verb: api.Pause, App: "db", Generation: 2, Targets: lt.On("b")})
	equal(t, "the pause's refusal", d.Do(pause).Refusal, nil) // nothing may be saved behind that
	saved(t, change(d, member(lt.App, 3, onBoth, "db")), 4)
	equal(t, "the generation that db repeats on a", d.Pair("a", "db").Newest().Repeated(), 3)
	equal(t, "its newest on b", d.Pair("b", "db").Newest().Generation, 3)
}

func TestCodeFromLongAgoMeetsNoNeedForNewerCode(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a", "b"))
	for range 40 {
		d.Submit(lt.Deploy(2, "a", "b"))
	}
	for _, cluster := range onBoth {
		d.Submit(lt.Deploy(1, cluster))
		equal(t, "whether it meets a need for generation 2 on "+cluster, d.Pair(cluster, lt.App).Newest().Meets(2), false)
	}
}
