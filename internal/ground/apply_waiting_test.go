package ground

import (
	"fmt"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/operator/apply"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// pipeline applies files to a ledger, in the waves a, b and c, and keeps what each cluster says of each app.
type pipeline struct {
	*lt.Fixture
	t    *testing.T
	says map[string][]message.AppStatus
}

func newPipeline(t *testing.T) *pipeline {
	return &pipeline{lt.New(), t, map[string][]message.AppStatus{}}
}

func appFile(app string, version int, clusters string, edits ...func(*api.Submission)) api.Submission {
	deploy := lt.Deploy(version)
	for _, cluster := range clusters {
		deploy.Targets.Clusters = append(deploy.Targets.Clusters, string(cluster))
	}
	deploy.App, deploy.Waves = app, &api.Waves{First: []api.Targets{lt.On("a"), lt.On("b")}}
	for _, edit := range edits {
		edit(&deploy)
	}
	return deploy
}

func scaledOn(cluster string) func(*api.Submission) {
	return func(s *api.Submission) {
		s.Spec.Overrides = []spec.Override{{Clusters: []string{cluster}, Env: map[string]string{"N": "2"}}}
	}
}

func needing(app string) func(*api.Submission) {
	return func(s *api.Submission) { s.Spec.Needs = spec.Needs{app: 0} }
}

// apply demands that the files are sent to just these clusters.
func (p *pipeline) apply(want string, files ...api.Submission) {
	p.t.Helper()
	g := &Ground{ledger: p.Ledger}
	var differences []*api.Difference
	for _, file := range files {
		differences = append(differences, new(g.compare(p.Ledger, lt.Admin, file, func(checkouts) bool { return false })))
	}
	apply.Carry(differences, nil)
	var batch ledger.Batch
	sent := ""
	for i, difference := range differences {
		if deploy := files[i]; len(difference.Differing) > 0 {
			deploy.Targets = lt.On(difference.Differing...)
			deploy.Waves = deploy.Waves.Among(difference.Differing, slices.Concat(difference.Unproven, difference.Failed), func(string) map[string]string { return nil })
			specs, _ := g.resolve(deploy, difference.Differing)
			submit := ledger.Submit{Submission: deploy, Specs: specs, Measure: ledger.Measure{Size: 1}}
			for app := range deploy.Spec.Needs {
				submit.Described = append(submit.Described, app)
			}
			batch.Submits, sent = append(batch.Submits, submit), sent+fmt.Sprint(deploy.App, difference.Differing)
		}
	}
	if sent != want {
		p.t.Fatalf("apply sends %q, not %q", sent, want)
	}
	if sent != "" {
		if refusal := p.Do(ledger.Command{Caller: &lt.Admin, Batch: &batch}).Refusal; refusal != nil {
			p.t.Fatal(refusal)
		}
	}
}

func (p *pipeline) hear(cluster, app string, generation uint64, state message.State, edits ...func(*message.AppStatus)) {
	step, _ := p.Step(cluster, app, generation)
	status := message.AppStatus{App: app, Generation: generation, State: state, Healthy: 1, Replicas: 1, Release: step.Release.Short()}
	for _, edit := range edits {
		edit(&status)
	}
	p.says[cluster] = append(slices.DeleteFunc(p.says[cluster], func(s message.AppStatus) bool { return s.App == app }), status)
	p.Hear(cluster, message.Report{Machines: 3, Apps: slices.Clone(p.says[cluster])})
}

func withGroup(s *message.AppStatus) { s.Cause = message.WithGroup }

// queued demands that the app's newest generation waits for its wave on just these clusters.
func (p *pipeline) queued(app, want string) {
	p.t.Helper()
	got := ""
	for _, cluster := range []string{"a", "b", "c"} {
		if pair := p.Pair(cluster, app); pair != nil && pair.Newest().Queued {
			got += cluster
		}
	}
	if got != want {
		p.t.Fatalf("%s waits for its wave on %q, not %q", app, got, want)
	}
}

func TestACommitForAnEarlyWaveTakesAlongThoseThatWaitForIt(t *testing.T) {
	t.Parallel()
	for _, required := range []bool{false, true} {
		for _, canary := range []message.State{0, message.Failed} {
			p, require := newPipeline(t), func(s *api.Submission) { s.Required = required }
			p.apply("nav[a b c]", appFile("nav", 1, "abc", require))
			if canary != 0 {
				p.hear("a", "nav", 1, canary)
			}
			p.apply("", appFile("nav", 1, "abc", require))
			p.apply("nav[a b c]", appFile("nav", 1, "abc", require, scaledOn("a")))
			p.queued("nav", "bc")
			p.hear("a", "nav", 2, message.Running)
			p.queued("nav", "c")
			p.apply("nav[a]", appFile("nav", 1, "abc", require)) // c waits only for b now
		}
	}
}

func TestApplySendsAgainWhatAWaveCanNeverLetBegin(t *testing.T) {
	t.Parallel()
	p := newPipeline(t)
	p.apply("nav[a b c]", appFile("nav", 1, "abc"))
	p.Submit(lt.Deploy(1, "a"))
	p.hear("a", "nav", 2, message.RollingOut)
	p.apply("nav[b c]", appFile("nav", 1, "abc"))
	p.apply("", appFile("nav", 1, "abc"))
	p.queued("nav", "bc")
	p.hear("a", "nav", 2, message.Running)
	p.queued("nav", "c")
}

func TestACommitForALaterWaveStillWaitsForTheCanary(t *testing.T) {
	t.Parallel()
	for state, want := range map[message.State]string{message.Running: "c", message.Failed: "bc"} {
		p := newPipeline(t)
		p.apply("nav[a b c]", appFile("nav", 1, "abc"))
		p.apply("nav[b c]", appFile("nav", 1, "abc", scaledOn("b")))
		p.queued("nav", "bc")
		p.Load(p.State)
		p.hear("a", "nav", 1, state)
		p.queued("nav", want)
	}
}

func TestANewTargetWaitsForTheCanarysProbation(t *testing.T) {
	t.Parallel()
	p := newPipeline(t)
	p.apply("nav[a]", appFile("nav", 1, "a"))
	p.hear("a", "nav", 1, message.Running, func(s *message.AppStatus) { s.Unproven = true })
	p.apply("nav[b]", appFile("nav", 1, "ab"))
	p.queued("nav", "b")
	p.hear("a", "nav", 1, message.Running)
	p.queued("nav", "")
}

// twoCommits has run the first versions of db and nav on a, and has saved the second.
func twoCommits(t *testing.T, clusters, sent string) *pipeline {
	p := newPipeline(t)
	p.apply(sent, appFile("db", 11, clusters), appFile("nav", 1, clusters, needing("db")))
	for _, cluster := range clusters {
		p.hear(string(cluster), "db", 1, message.Running)
		p.hear(string(cluster), "nav", 1, message.Running)
	}
	p.apply(sent, appFile("db", 12, clusters), appFile("nav", 2, clusters, needing("db")))
	return p
}

func TestACommittedRollbackLetsTheRestOfItsGroupGoOn(t *testing.T) {
	t.Parallel()
	p := twoCommits(t, "a", "db[a]nav[a]")
	p.hear("a", "nav", 2, message.Failed)
	p.hear("a", "db", 2, message.Failed, withGroup)
	p.Submit(lt.Act(api.Rollback, "a"))
	p.apply("db[a]", appFile("db", 12, "a"), appFile("nav", 1, "a", needing("db")))

	p = twoCommits(t, "a", "db[a]nav[a]")
	p.hear("a", "db", 2, message.Failed)
	p.Submit(api.Submission{Action: api.Rollback, App: "db", Targets: lt.On("a")})
	p.apply("", appFile("nav", 2, "a", needing("db"))) // nothing says that it can do without its migration
	p.apply("nav[a]", appFile("db", 11, "a"), appFile("nav", 2, "a", needing("db")))
	if ties := p.Pair("a", "nav").Newest().Ties; ties.Awaits["db"] != 1 || len(ties.Group) > 0 {
		t.Errorf("it waits for %+v", ties)
	}
	p.apply("", appFile("db", 11, "a"), appFile("nav", 2, "a", needing("db")))
}

func TestARevertThatIsHeardOfAfterItsMendIsSentAgain(t *testing.T) {
	t.Parallel()
	mended := []api.Submission{appFile("db", 12, "ab"), appFile("nav", 3, "ab", needing("db"))}
	p := twoCommits(t, "ab", "db[a b]nav[a b]")
	p.apply("nav[a b]", mended...)
	p.hear("a", "nav", 2, message.Failed)
	p.hear("a", "db", 2, message.Failed, withGroup)
	record, _ := p.SavedBatch(3)
	if again := p.Pair("a", "db").Newest(); again.Generation != 3 || again.Release != lt.Release(12) || again.Ties.Group["nav"] != 3 || len(record.Members) != 2 {
		t.Fatalf("db is to run %+v, and the change has %v", again, record.Members)
	}
	p.queued("db", "b")
	p.apply("", mended...)
	p.hear("a", "db", 3, message.Running)
	p.queued("db", "")
}

func TestNothingIsAddedToAChangeOnceItIsSaved(t *testing.T) {
	t.Parallel()
	p := twoCommits(t, "ab", "db[a b]nav[a b]")
	p.apply("nav[a b]", appFile("db", 12, "ab"), appFile("nav", 3, "ab", needing("db")))
	for _, generation := range []uint64{2, 3} {
		p.hear("a", "nav", generation, message.Failed)
		p.hear("a", "db", generation, message.Failed, withGroup)
		if record, _ := p.SavedBatch(3); p.Latest("db") != 3 || len(record.Members) != 2 {
			t.Errorf("db has generation %d, and the change has %v", p.Latest("db"), record.Members)
		}
	}
}

func TestAMendPassesAnyNumberOfCanariesThatHadFailedUnheard(t *testing.T) {
	t.Parallel()
	p, twoCanaries := newPipeline(t), func(s *api.Submission) { s.Waves.First = []api.Targets{lt.On("a", "b")} }
	commit := func(sent string, db, nav int) {
		p.apply(sent, appFile("db", db, "abc", twoCanaries), appFile("nav", nav, "abc", twoCanaries, needing("db")))
	}
	commit("db[a b c]nav[a b c]", 11, 1)
	for _, cluster := range []string{"a", "b", "c"} {
		p.hear(cluster, "db", 1, message.Running)
		p.hear(cluster, "nav", 1, message.Running)
	}
	commit("db[a b c]nav[a b c]", 12, 2)
	commit("nav[a b c]", 12, 3)
	for _, cluster := range []string{"a", "b"} {
		p.hear(cluster, "nav", 2, message.Failed)
		p.hear(cluster, "db", 2, message.Failed, withGroup)
	}
	commit("", 12, 3)
	for _, cluster := range []string{"a", "b"} {
		p.queued("db", "c")
		p.hear(cluster, "db", p.Latest("db"), message.Running)
	}
	p.queued("db", "")
}

func TestARepeatOpensNoWaveThatWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	p, manual := twoCommits(t, "ab", "db[a b]nav[a b]"), func(s *api.Submission) { s.Waves.Manual = true }
	p.apply("db[a b]nav[a b]", appFile("db", 13, "ab", manual), appFile("nav", 3, "ab", manual, needing("db")))
	p.hear("a", "db", 3, message.Running)
	p.hear("a", "nav", 3, message.Running)
	p.apply("nav[a b]", appFile("db", 13, "ab", manual), appFile("nav", 4, "ab", needing("db")))
	p.queued("db", "b")
}

func TestARevertThatIsHeardOfWhileItsMendUploadsIsSentAgain(t *testing.T) {
	t.Parallel()
	p := twoCommits(t, "a", "db[a]nav[a]")
	p.hear("a", "nav", 2, message.Failed)
	p.hear("a", "db", 2, message.Failed, withGroup)
	p.apply("nav[a]", appFile("nav", 3, "a", needing("db")))
	if latest := p.Latest("db"); latest != 3 {
		t.Errorf("db has generation %d", latest)
	}
}

func TestAFileDiffersFromAGenerationThatReadItInTheOldWay(t *testing.T) {
	t.Parallel()
	refers := map[string]string{"A": ":$(PORT)"}
	for _, c := range []struct {
		edit func(*api.Submission)
		sent string
	}{
		{func(s *api.Submission) { s.Spec.Env = refers }, "nav[a]"},
		{func(s *api.Submission) { s.Spec.Job, s.Spec.Schedule = true, "0 0 */2 * 1" }, "nav[a]"},
		{func(s *api.Submission) { s.Spec.Job, s.Spec.Env = true, refers }, ""},
	} {
		p := newPipeline(t) // it saves no spec.Derived, as release 2.0 did not
		p.apply("nav[a]", appFile("nav", 1, "a", c.edit))
		p.apply(c.sent, appFile("nav", 1, "a", c.edit))
	}
}

func TestACommitThatDropsTheCanaryLetsTheRestGoOn(t *testing.T) {
	t.Parallel()
	p := newPipeline(t)
	p.apply("nav[a b c]", appFile("nav", 1, "abc"))
	p.apply("nav[b c]", appFile("nav", 1, "bc"))
	p.queued("nav", "c")
}

func TestAnAppThatIsSentAgainTakesItsPlaceInTheMend(t *testing.T) {
	t.Parallel()
	p := twoCommits(t, "a", "db[a]nav[a]")
	p.apply("nav[a]", appFile("db", 12, "a"), appFile("nav", 3, "a", needing("db"), func(s *api.Submission) { s.BreakFreeze = true }))
	p.hear("a", "nav", 2, message.Failed)
	p.hear("a", "db", 2, message.Failed, withGroup)
	if record, _ := p.SavedBatch(3); record.Members[0].App != "db" || !p.Pair("a", "db").Newest().BreaksFreeze {
		t.Errorf("the change has %v, and db is to run %+v", record.Members, p.Pair("a", "db").Newest())
	}
}

func TestUndoingACanarysSettingKeepsTheReleaseThatItTookAlong(t *testing.T) {
	t.Parallel()
	for canary, want := range map[message.State]int{message.RollingOut: 2, message.Failed: 1} {
		p := twoCommits(t, "ab", "db[a b]nav[a b]")
		p.hear("a", "nav", 2, canary)
		p.apply("nav[a b]", appFile("nav", 2, "ab", needing("db"), scaledOn("a")))
		p.hear("a", "nav", 3, message.Running)
		p.hear("b", "nav", 3, message.Running)
		p.Do(ledger.Command{Caller: &lt.Admin, Batch: &ledger.Batch{Undoes: 3, Submits: []ledger.Submit{{Submission: lt.Act(api.Rollback, "b")}}}})
		if back := p.Pair("b", "nav").Newest(); back.Action != api.Rollback || back.Release != lt.Release(want) {
			t.Errorf("after a canary that was %v, b is to run %+v", canary, back)
		}
	}
}

func TestAStrandedGenerationThatIsSentAgainTakesOverItsRequirement(t *testing.T) {
	t.Parallel()
	p, required := twoCommits(t, "a", "db[a]nav[a]"), func(s *api.Submission) { s.Required = true }
	p.hear("a", "db", 2, message.Running)
	p.hear("a", "nav", 2, message.Running)
	p.apply("db[a]nav[a]", appFile("db", 13, "a"), appFile("nav", 3, "a", needing("db"), required))
	p.hear("a", "db", 3, message.Failed)
	p.Submit(api.Submission{Action: api.Rollback, App: "db", Targets: lt.On("a")})
	p.apply("nav[a]", appFile("db", 12, "a"), appFile("nav", 3, "a", needing("db"), required))
	again := p.Pair("a", "nav").Newest()
	if !again.Required || again.After != 0 {
		t.Errorf("it is required: %v, and waits for generation %d", again.Required, again.After)
	}
}
