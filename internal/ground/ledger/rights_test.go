package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

var plainDeployer = api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer}}}

func proposedAs(d *lt.Fixture, caller api.Caller, submission api.Submission) ledger.Result {
	return d.Do(ledger.Command{Caller: &caller, Submit: &ledger.Submit{Submission: submission}})
}

func TestARollbackSendsNoBytesAsUrgentWithoutThePermission(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Previous, level.Top} {
		d := lt.NewAt(at)
		priority := func(caller api.Caller, submission api.Submission) message.Priority {
			t.Helper()
			if refusal := proposedAs(d, caller, submission).Refusal; refusal != nil {
				t.Fatal(refusal)
			}
			return d.Pair("a", lt.App).Newest().Priority
		}
		back, lastGood := lt.Act(api.Rollback, "a"), lt.Act(api.Rollback, "a")
		back.To, lastGood.LastGood = 1, true
		insistent := back
		insistent.Priority = new(message.Urgent)
		d.Submit(lt.Deploy(1, "a"))
		d.Submit(lt.Deploy(2, "a"))
		equal(t, "to a release on its way", priority(plainDeployer, back), message.Routine)
		equal(t, "the generation's", generationPriority(d, 3), message.Routine)
		refused(t, proposedAs(d, plainDeployer, insistent), api.Forbidden, "urgent")
		equal(t, "an admin's", priority(lt.Admin, back), message.Urgent)

		d.Report("a", 4, message.Running, 2, 1)
		equal(t, "to a release that is there", priority(plainDeployer, insistent), message.Urgent)
		d.Submit(required(lt.Deploy(3, "a")))
		equal(t, "behind a required release on its way", priority(plainDeployer, lastGood), message.Routine)
		lastGood.Abandon = true
		equal(t, "waiving that", priority(plainDeployer, lastGood), message.Urgent)
	}
}

func generationPriority(d *lt.Fixture, number uint64) message.Priority {
	generation, _ := d.Generation(lt.App, number)
	return generation.Priority
}

func TestARollbackToAPrivilegedSpecNeedsThePermission(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Previous, level.Top} {
		d, root := lt.NewAt(at), lt.Deploy(1, "a")
		root.Spec.Runtime, root.Spec.User = spec.Container, "root"
		d.Submit(root)
		d.Submit(lt.Deploy(2, "a"))
		d.Report("a", 2, message.Running, 1, 2)
		refused(t, proposedAs(d, plainDeployer, lt.Act(api.Rollback, "a")), api.Forbidden, "--privileged")
		saved(t, proposedAs(d, lt.Admin, lt.Act(api.Rollback, "a")), 3)
	}
}
