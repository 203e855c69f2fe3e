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

// readers are deploys of version 1 that read what belongs to payroll.
func readers() map[string]api.Submission {
	files, dump := lt.Deploy(1, "a"), lt.Deploy(1, "a")
	files.Spec.Uses = []string{"payroll"}
	dump.Spec.Restore = spec.Restore{From: "payroll/dumps", Command: []string{"./load"}}
	return map[string]api.Submission{"uses": files, "restore": dump}
}

func teamOf(apps ...string) api.Caller {
	return api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Apps: apps, Urgent: true}}}
}

func TestNoWayRoundGivesCodeTheFilesOfAHiddenApp(t *testing.T) {
	t.Parallel()
	ways := map[string]func(*lt.Fixture) api.Submission{
		"a fix of code":     func(*lt.Fixture) api.Submission { return hotfix(lt.Deploy(3, "a"), 4) },
		"a fix of settings": func(*lt.Fixture) api.Submission { return hotfix(lt.Deploy(3, "a")) },
		"a fix of settings behind a waiting upgrade": func(d *lt.Fixture) api.Submission {
			d.Submit(lt.Deploy(2, "a"))
			return hotfix(lt.Deploy(3, "a"))
		},
		"a rollback": func(d *lt.Fixture) api.Submission {
			d.Submit(lt.Deploy(2, "a"))
			d.Report("a", 2, message.Running, 1, 2)
			return lt.Act(api.Rollback, "a")
		},
	}
	for key, reader := range readers() {
		for name, way := range ways {
			t.Run(key+", "+name, func(t *testing.T) {
				d := lt.New()
				d.Submit(reader)
				d.Report("a", 1, message.Running, 1)
				submission := way(d)
				refused(t, proposedAs(d, teamOf(lt.App), submission), api.Forbidden, "viewer of payroll")
				equal(t, "a viewer's refusal", proposedAs(d, teamOf(lt.App, "payroll"), submission).Refusal, nil)
			})
		}
	}
}

func TestAFixOfSettingsNeedsNoViewerOfWhatTheAppNoLongerReads(t *testing.T) {
	t.Parallel()
	for _, reader := range readers() {
		d := lt.New()
		d.Submit(reader)
		d.Report("a", 1, message.Running, 1)
		d.Submit(lt.Deploy(2, "a"))
		d.Report("a", 2, message.Running, 1, 2)
		saved(t, proposedAs(d, teamOf(lt.App), hotfix(lt.Deploy(3, "a"))), 4)
	}
}

func TestACancellationStartsNoPrivilegedVersionThatHasNotRun(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Previous, level.Top} {
		for _, ran := range []bool{false, true} {
			d, root, cancel := lt.NewAt(at), lt.Deploy(2, "a"), lt.Act(api.Cancel, "a")
			root.Spec.Runtime, root.Spec.User = spec.Container, "root"
			d.Submit(lt.Deploy(1, "a"))
			d.Report("a", 1, message.Running, 1)
			if d.Submit(root); ran {
				d.Report("a", 2, message.Running, 1, 2)
			}
			d.Submit(lt.Deploy(3, "a"))
			submit := ledger.Submit{Submission: cancel}
			if result := d.Do(ledger.Command{Caller: &plainDeployer, Submit: &submit}); ran {
				saved(t, result, 4)
			} else {
				refused(t, result, api.Forbidden, "--privileged")
				saved(t, d.Submit(cancel), 4)
			}
		}
	}
}

func TestAFixOfSettingsNeedsAViewerOfWhatAProbationsFallbackReads(t *testing.T) {
	t.Parallel()
	for _, reader := range readers() {
		d, status := lt.New(), having(lt.App, 0, message.Running, message.Running)
		d.Submit(reader)
		d.Submit(lt.Deploy(2, "a"))
		status.Outcomes[1].OnProbation, status.Unproven, status.Probation = true, true, message.Probation{Left: 60, Fallback: 1}
		hearOf(d, status)
		refused(t, proposedAs(d, teamOf(lt.App), hotfix(lt.Deploy(3, "a"))), api.Forbidden, "viewer of payroll")
		hearOf(d, having(lt.App, 0, message.Running, message.Running))
		equal(t, "once it has passed", proposedAs(d, teamOf(lt.App), hotfix(lt.Deploy(3, "a"))).Refusal, nil)
	}
}

func TestNoOrderLetsAPrivilegedDeployBeginWithoutThePermission(t *testing.T) {
	t.Parallel()
	for _, order := range []api.Steering{{Verb: api.Resume}, {Verb: api.NextWave}, {Verb: api.Waive}, {Verb: api.BreakFreeze}} {
		t.Run(string(order.Verb), func(t *testing.T) {
			d, root := lt.New(), lt.Deploy(2, "a", "b")
			root.Spec.Runtime, root.Spec.User = spec.Container, "root"
			root.Waves, order.App = &api.Waves{First: []api.Targets{lt.On("a")}}, lt.App
			d.Submit(required(lt.Deploy(1, "a", "b")))
			d.Submit(root)
			give := func(privileged bool) ledger.Result {
				command, _ := d.Pin(api.Caller{Name: "bo", Grants: []api.Grant{{Role: api.Deployer, Urgent: true, Privileged: privileged}}}, order)
				return d.Do(command)
			}
			refused(t, give(false), api.Forbidden, "--privileged")
			equal(t, "with the permission", give(true).Refusal, nil)
		})
	}
}

func TestAPauseLetsNoPrivilegedDeployBeginInItsPlace(t *testing.T) {
	t.Parallel()
	d, root := lt.New(), lt.Deploy(1, "a")
	root.Spec.Runtime, root.Spec.User = spec.Container, "root"
	d.Submit(root)
	d.Submit(lt.Deploy(2, "a"))
	pause, _ := d.Pin(plainDeployer, api.Steering{Verb: api.Pause, App: lt.App})
	refused(t, d.Do(pause), api.Forbidden, "")
	d.Report("a", 1, message.Running, 1)
	equal(t, "once that has run", d.Do(pause).Refusal, nil)
}
