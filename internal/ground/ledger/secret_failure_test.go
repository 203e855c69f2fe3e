package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAWrongSecretDoesNotBarTheReleaseThatRanWithTheRightOne(t *testing.T) {
	t.Parallel()
	for name, fingerprinted := range map[string]bool{"with fingerprints": true, "sealed before there were any": false} {
		t.Run(name, func(t *testing.T) {
			d := lt.New()
			deploy := func(password byte) {
				submit := ledger.Submit{Submission: lt.Deploy(2, "a"), Measure: ledger.Measure{Size: lt.Size}}
				seal(&submit, password, fingerprinted)
				d.Do(ledger.Command{Caller: &lt.Admin, Submit: &submit})
			}
			d.Submit(lt.Deploy(1, "a"))
			d.Report("a", 1, message.Running, 1)
			deploy(1)
			d.Report("a", 2, message.Running, 1, 2)
			deploy(2)
			d.Report("a", 3, message.Failed, 1, 2)
			saved(t, d.Submit(lt.Act(api.Rollback, "a")), 4)
			if origin := d.Pair("a", lt.App).Newest().Origin; origin != 2 {
				t.Errorf("it goes back to generation %d", origin)
			}
		})
	}
}

func seal(submit *ledger.Submit, password byte, fingerprinted bool) {
	own := submit.Submission.Spec
	own.Sealed = map[string][]byte{"PASSWORD": {password}}
	if submit.Specs = map[string]spec.App{"a": own}; fingerprinted {
		submit.Fingerprints = map[string]digest.Short{"PASSWORD": digest.Short(password)}
	}
}

func TestAReturnToAJobNamesWhatTheOnesThatItMaySupersedeUndo(t *testing.T) {
	t.Parallel()
	for script, want := range map[string][]uint64{
		"rollback":                                     nil,
		"deploy 3, cancel":                             nil,
		"rollback, rollback":                           {2},
		"rollback at 5, rollback":                      {2},
		"rollback last-good, rollback last-good":       {2},
		"rollback, deploy 3, cancel":                   {2},
		"rollback, deploy 3, cancel, deploy 4, cancel": {4, 2},
		"rollback at 5, deploy 3, cancel":              nil,
		"rollback, runs, deploy 3, cancel":             nil,
		"deploy 3, cancel, rollback":                   {3},
	} {
		d, job := lt.New(), lt.Deploy(1, "a")
		job.Spec.Job = true
		d.Submit(job)
		play(t, d, "runs, deploy 2, fails, "+script)
		equal(t, script, newest(d, "a").AlsoUndoes, want)
	}
}

func TestTheCancellationOfAJobNamesWhatItUndoes(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		job := lt.Deploy(version, "a")
		job.Spec.Job = true
		d.Submit(job)
		d.Report("a", 1, message.Running, 1)
	}
	saved(t, d.Submit(lt.Act(api.Cancel, "a")), 3)
	if pair := d.Pair("a", lt.App); d.Intent(pair, pair.Newest()).Undoes != 2 {
		t.Errorf("its intent is %+v", d.Intent(pair, pair.Newest()))
	}
}
