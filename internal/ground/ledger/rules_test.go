package ledger_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestTheQuotaCountsEveryReleaseThatMustWait(t *testing.T) {
	t.Parallel()
	for name, wait := range map[string]func(*api.Submission){
		"required": func(s *api.Submission) { s.Required = true },
		"staged":   func(s *api.Submission) { s.NotBefore = time.Unix(2e9, 0) },
		"needing":  func(s *api.Submission) { s.Spec.Needs = map[string]uint64{"db": 9} },
		"plain":    func(*api.Submission) {},
	} {
		d, accepted := lt.New(), 0
		for version := range 30 {
			submission := lt.Deploy(version, "a")
			if wait(&submission); d.SubmitAs(lt.Admin, submission, lt.Size, lt.Size).Refusal == nil {
				accepted++
			}
		}
		// With three copies more, seven fill the quota.
		equal(t, name, accepted, map[bool]int{true: 30, false: 7}[name == "plain"])
	}
}

func badReleaseTwice(at level.Level) *lt.Fixture {
	d := lt.NewAt(at)
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(lt.Deploy(2, "a"))
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 3, message.Failed, 2, 1)
	return d
}

func TestARollbackPassesOverAReleaseThatFailedUnderAnotherNumber(t *testing.T) {
	t.Parallel()
	d := badReleaseTwice(level.Top)
	d.Submit(lt.Act(api.Rollback, "a"))
	equal(t, "release", newest(d, "a").Release, lt.Release(1))
}

func TestARollbackReturnsToAGoodReleaseThatFailedWithAnotherSpec(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	broken := lt.Deploy(1, "a")
	broken.Spec.Env = map[string]string{"MODE": "typo"}
	d.Submit(broken)
	d.Report("a", 2, message.Failed, 1)
	saved(t, d.Submit(lt.Act(api.Rollback, "a")), 3)
	equal(t, "variables", len(newest(d, "a").Spec.Env), 0)
}

func TestARollbackReturnsToTheUntriedMendingOfASpec(t *testing.T) {
	t.Parallel()
	d, mended := lt.New(), lt.Deploy(1, "a")
	mended.Spec.Env = map[string]string{"MODE": "right"}
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Failed)
	d.Submit(mended)
	d.Submit(lt.Deploy(2, "a"))
	d.Submit(lt.Act(api.Rollback, "a"))
	equal(t, "variables", newest(d, "a").Spec.Env, mended.Spec.Env)
}

func TestNoCommandReturnsToAnUntriedReleaseThatFailedElsewhere(t *testing.T) {
	t.Parallel()
	for _, action := range []api.Action{api.Rollback, api.Cancel} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "b"))
		d.Report("b", 1, message.Running, 1)
		d.Submit(lt.Deploy(2, "a", "b", "c"))
		d.Report("a", 2, message.Failed)
		d.Submit(lt.Deploy(3, "b", "c"))
		if action == api.Cancel { // b may have begun it
			saved(t, d.Submit(lt.Act(api.Cancel, "b")), 4)
			equal(t, "the cluster keeps it if it has", newest(d, "b").Cancels && !newest(d, "b").TakesBack(2), true)
		} else {
			saved(t, d.Submit(lt.Act(api.Rollback, "b")), 4)
			equal(t, "release", newest(d, "b").Release, lt.Release(1))
		}
		saved(t, d.Submit(lt.Act(api.Cancel, "c")), 5)
		equal(t, "so does one that has reported nothing", newest(d, "c").Cancels && !newest(d, "c").TakesBack(2), true)
	}
}

func TestACancellationSparesWhatHasBegunThoughItFailedElsewhere(t *testing.T) {
	t.Parallel()
	for script, origin := range map[string]uint64{"": 0, "rollback to 1, ": 1} {
		d := lt.New()
		d.Submit(lt.Deploy(1, "a", "b"))
		play(t, d, "runs")
		d.Report("b", 1, message.Failed)
		d.Submit(lt.Deploy(2, "a", "b"))
		d.Report("b", 2, message.Failed)
		d.Report("a", 2, message.RollingOut, 1, 2)
		play(t, d, script+"deploy 3, cancel")
		equal(t, script+"it returns to", newest(d, "a").Origin, origin)
		equal(t, script+"it takes back what has begun", newest(d, "a").TakesBack(2), false)
	}
}

func retire(d *lt.Fixture, name string) {
	fleet := lt.Fleet()
	fleet.Clusters = slices.DeleteFunc(fleet.Clusters, func(c spec.Cluster) bool { return c.Name == name })
	d.Do(ledger.Command{Caller: &lt.Admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: fleet}})
}

func TestARetiredClusterHoldsNoWave(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		first   []api.Targets
		retired string
		opens   bool
	}{
		"a silent one of two canaries": {[]api.Targets{lt.On("a", "b")}, "b", true},
		"a whole later wave":           {[]api.Targets{lt.On("a"), lt.On("b")}, "b", true},
		"the only canary, untried":     {[]api.Targets{lt.On("b")}, "b", false},
	} {
		for _, reportFirst := range []bool{false, true} {
			d, submission := lt.New(), lt.Deploy(1, "a", "b", "c")
			submission.Waves = &api.Waves{First: c.first}
			d.Submit(submission)
			if reportFirst && c.opens {
				d.Report("a", 1, message.Running, 1)
			}
			equal(t, name+": rollouts that wait", d.WaitingOn(c.retired), []ledger.Rollout{{App: lt.App, Generation: 1}})
			if retire(d, c.retired); !reportFirst && c.opens {
				d.Report("a", 1, message.Running, 1)
			}
			equal(t, name, !newest(d, "c").Paused, c.opens)
		}
	}
}
