package ledger_test

import (
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAnEmptiedClusterIsToldTheReleaseThatItKeptAsLastGood(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	broken := lt.Deploy(1, "a")
	broken.Spec.Command = []string{"false"}
	d.Submit(broken)
	d.Report("a", 2, message.Failed, 1)
	back := lt.Act(api.Rollback, "a")
	back.LastGood = true
	saved(t, d.Submit(back), 3)
	d.Report("a", 3, message.Running, 1)
	d.Submit(lt.Deploy(2, "a"))
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	good := d.Site("a").Offers[0].Epoch.Floors[0].Good
	if good == nil || good.Generation != 3 || good.Release != lt.Release(1) || good.Spec.Command[0] != "./nav" {
		t.Errorf("got %+v", good)
	}
}

func TestTheReleaseThatAClusterKeptIsFoundThoughItsSuccessWasNeverHeard(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(lt.Deploy(2, "a"))
	d.Report("a", 2, message.RollingOut, 1, 2)
	broken := lt.Deploy(2, "a")
	broken.Spec.Command = []string{"false"}
	d.Submit(broken)
	back := lt.Act(api.Rollback, "a")
	back.LastGood = true
	saved(t, d.Submit(back), 4)
	d.Report("a", 4, message.Running, 1, 2)

	named, refusal := d.Reuse(api.Submission{App: lt.App, Running: true}, []string{"a"})
	if refusal != nil || named.Release != lt.Release(2) {
		t.Errorf("a deploy of what runs takes %v: %v", named.Release, refusal)
	}
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	good := d.Site("a").Offers[0].Epoch.Floors[0].Good
	if good == nil || good.Release != lt.Release(2) || good.Spec.Command[0] != "./nav" {
		t.Errorf("an emptied cluster is told %+v", good)
	}
}

func TestTheClustersOwnWordOnItsLastGoodReleaseOutlastsALaterGeneration(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.Report("a", 1, message.Running, 1)
	d.Submit(lt.Deploy(2, "a")) // its success is never heard
	back := lt.Act(api.Rollback, "a")
	back.LastGood = true
	saved(t, d.Submit(back), 3)
	d.Report("a", 3, message.Running, 1, 2)
	d.Submit(lt.Deploy(3, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 4, State: message.RollingOut, Good: 2}}})

	if step, _ := d.ReportedGood(d.Pair("a", lt.App)); step.Generation != 2 {
		t.Errorf("the ground takes generation %d for good", step.Generation)
	}
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	if good := d.Site("a").Offers[0].Epoch.Floors[0].Good; good == nil || good.Release != lt.Release(2) || good.Generation != 3 || good.Origin != 2 {
		t.Errorf("an emptied cluster is told %+v", good)
	}
}

func TestAnEmptiedClusterIsToldTheReleaseThatItsCrewWentBackTo(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Running, version)
	}
	d.Report("a", 2, message.Failed, 1)
	d.Do(d.EpochRequestCommand(&ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}))
	if good := d.Site("a").Offers[0].Epoch.Floors[0].Good; good == nil || good.Generation != 1 || good.Release != lt.Release(1) {
		t.Errorf("got %+v", good)
	}
}

func TestTheCrewsRevertOfAHeldFailureReachesItsOutcome(t *testing.T) {
	t.Parallel()
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	hear := func(note string, outcomes ...message.Outcome) string {
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Failed, Note: note, Outcomes: outcomes}}})
		step, _ := d.Step("a", lt.App, 1)
		return step.Outcome.Note
	}
	hear("", message.Outcome{Generation: 1, State: message.Failed, Note: "it crashed"})
	equal(t, "after a passing note", hear("machine 0 is slow"), "it crashed")
	equal(t, "after the revert", hear("", message.Outcome{Generation: 1, State: message.Failed, Note: "reverted"}), "reverted")
}

func TestACancellationDoesNotUndoAHeldFailure(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		onFailure spec.OnFailure
		note      string
		fixes     int
		refused   bool
	}{
		"held":                       {spec.Hold, "", 1, true},
		"held, with two fixes":       {spec.Hold, "", 2, true},
		"a job, stopped by a hook":   {spec.Hold, message.TheHook + " failed", 1, true},
		"a job that ran once":        {spec.Hold, message.TheHook + " failed", 1, false},
		"a job that ran once, held":  {spec.Hold, "", 1, true},
		"reverted":                   {spec.Revert, "", 1, false},
		"stopped by its hook":        {spec.Hold, message.TheHook + " failed", 1, false},
		"held, and reverted by hand": {spec.Hold, message.ByTheCrew + "slow", 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			d, first, broken := lt.New(), lt.Deploy(1, "a"), lt.Deploy(2, "a")
			if first.Spec.Job = strings.HasPrefix(name, "a job"); first.Spec.Job && !strings.Contains(name, "once") {
				first.Spec.Schedule = "0 * * * *"
			}
			saved(t, d.Submit(first), 1)
			d.Report("a", 1, message.Running, 1)
			broken.Spec.Rollout.OnFailure = c.onFailure
			d.Submit(broken)
			d.Hear("a", message.Report{Apps: []message.AppStatus{{
				App: lt.App, Generation: 2, State: message.Failed, Outcomes: []message.Outcome{{Generation: 2, State: message.Failed, Note: c.note}},
			}}})
			for n := range c.fixes {
				fix := lt.Deploy(3+n, "a")
				fix.NotBefore = d.Now.AddDate(0, 0, 1)
				d.Submit(fix)
			}
			if result := d.Submit(lt.Act(api.Cancel, "a")); c.refused {
				refused(t, result, api.Conflict, "--to 2")
			} else {
				saved(t, result, 4)
			}
		})
	}
}

func TestAnEmptiedClusterIsToldTheFallbackOfAProbation(t *testing.T) {
	t.Parallel()
	d, status := lt.New(), having(lt.App, 0, message.Running, message.Running)
	d.Submit(lt.Deploy(1, "a"))
	d.Submit(lt.Deploy(2, "a"))
	status.Outcomes[1].OnProbation, status.Unproven, status.Probation = true, true, message.Probation{Left: 60, Fallback: 1}
	hearOf(d, status)
	d.Do(ledger.Command{EpochRequest: &ledger.Heard[message.EpochRequest]{Cluster: "a", Body: message.EpochRequest{Nonce: 1}}})
	equal(t, "the good release", d.Site("a").Offers[0].Epoch.Floors[0].Good.Release, lt.Release(1))
}
