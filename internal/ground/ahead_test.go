package ground

import (
	"cmp"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// trialRig has version 1 running on a, b and c.
type trialRig struct {
	*lt.Fixture
	prospects *prospects
	changed   []ledger.Change
	told      map[string]planner.Prospect
	paused    time.Duration
}

func newTrialRig(at level.Level) *trialRig {
	r := &trialRig{Fixture: lt.NewAt(at)}
	r.Changed = func(change ledger.Change) { r.changed = append(r.changed, change) }
	r.start()
	r.Submit(lt.Deploy(1, "a", "b", "c"))
	for _, cluster := range []string{"a", "b", "c"} {
		r.Report(cluster, 1, message.Running, 1)
	}
	r.settle()
	return r
}

func (r *trialRig) start() {
	r.told = map[string]planner.Prospect{}
	r.prospects = &prospects{
		ledger: r.Ledger, apps: map[string]*trial{}, pace: func(d time.Duration) { r.paused += d },
		stock: &stock{},
		expect: func(expected planner.Expectation) {
			r.told[r.Fleet().Name(expected.Cluster)] = cmp.Or(expected.Prospects...)
		},
	}
}

// follow passes on the changes, and settle waits for the pace too.
func (r *trialRig) follow() {
	for _, change := range r.changed {
		for _, pair := range r.Touched(change) {
			r.prospects.update(pair)
		}
	}
	r.changed = nil
}

func (r *trialRig) settle() {
	for r.follow(); r.prospects.pausing; {
		r.prospects.next()
	}
}

// sentTo names the clusters whose prospect is version 2.
func (r *trialRig) sentTo() (names string) {
	for _, cluster := range []string{"a", "b", "c"} {
		if r.told[cluster].Release == lt.Release(2) {
			names += cluster
		}
	}
	return names
}

func TestWhoIsSentACanarysReleaseAhead(t *testing.T) {
	t.Parallel()
	type setup func(r *trialRig, caller *api.Caller, deploy *api.Submission)
	for name, c := range map[string]struct {
		setup
		want string
	}{
		"its other clusters":                {func(*trialRig, *api.Caller, *api.Submission) {}, "bc"},
		"none if it says so":                {func(_ *trialRig, _ *api.Caller, d *api.Submission) { d.Spec.Rollout.SendAhead = spec.Never }, ""},
		"none if each has its own artifact": {func(_ *trialRig, _ *api.Caller, d *api.Submission) { d.OwnReleases = true }, ""},
		"not where it's gone":               {func(r *trialRig, _ *api.Caller, _ *api.Submission) { r.Submit(lt.Act(api.Remove, "b")) }, "c"},
		"only where the deployer may": {func(_ *trialRig, caller *api.Caller, _ *api.Submission) {
			caller.Grants = []api.Grant{{Role: api.Deployer, Clusters: []string{"a", "b*"}}, {Role: api.Viewer}, {Role: api.Deployer, Apps: []string{"other"}}}
		}, "b"},
		"not what was made for one cluster": {func(_ *trialRig, _ *api.Caller, d *api.Submission) {
			d.Targets, d.Releases = lt.On("a", "b"), map[string]digest.Sum{"a": lt.Release(2), "b": lt.Release(3)}
		}, ""},
		"not to other processors": {func(r *trialRig, _ *api.Caller, _ *api.Submission) {
			report := r.Site("b").Report
			report.Architectures++
			r.Hear("b", report)
		}, "c"},
	} {
		r, caller, deploy := newTrialRig(level.Top), lt.Admin, lt.Deploy(2, "a")
		c.setup(r, &caller, &deploy)
		r.SubmitAs(caller, deploy, lt.Size, lt.Added)
		if r.Pair("a", lt.App).Newest().Release != lt.Release(2) {
			t.Fatalf("%s: the deploy was refused", name)
		}
		if r.settle(); r.sentTo() != c.want {
			t.Errorf("%s: it goes to %q", name, r.sentTo())
		}
		r.start()
		for _, cluster := range []string{"c", "b", "a"} {
			r.prospects.update(r.Pair(cluster, lt.App))
		}
		if r.sentTo() != c.want {
			t.Errorf("%s: at once after a restart, it goes to %q", name, r.sentTo())
		}
	}
}

func TestSendingAheadStopsAtOnce(t *testing.T) {
	t.Parallel()
	for name, event := range map[string]func(*trialRig){
		"a failed canary": func(r *trialRig) {
			r.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Failed}}})
		},
		"a rollback":     func(r *trialRig) { r.Submit(lt.Act(api.Rollback, "a")) },
		"a cancellation": func(r *trialRig) { r.Submit(lt.Act(api.Cancel, "a")) },
		"a removal":      func(r *trialRig) { r.Submit(lt.Act(api.Remove, "a")) },
	} {
		r := newTrialRig(level.Top)
		r.Submit(lt.Deploy(2, "a"))
		r.settle()
		event(r)
		if r.follow(); r.sentTo() != "" || r.told["b"].Until == 0 {
			t.Errorf("after %s, the planner is told %+v", name, r.told)
		}
	}
}

func TestDeploysInARowShareOneTurnOfTheirOtherClusters(t *testing.T) {
	t.Parallel()
	r := newTrialRig(level.Top)
	r.paused = 0
	for version := 9; version >= 2; version-- {
		r.Submit(lt.Deploy(version, "a"))
		r.follow()
	}
	if r.settle(); r.sentTo() != "bc" || r.paused != 3*aheadPace {
		t.Errorf("it goes to %q, with pauses of %v", r.sentTo(), r.paused)
	}
}
