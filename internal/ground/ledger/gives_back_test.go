package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func TestOnlyARemovalThatTakesAnInstallBackGivesBack(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		action api.Action
		undoes uint64
		want   bool
	}{{api.Remove, 0, false}, {api.Remove, 1, true}, {api.Cancel, 0, true}} {
		d, install := lt.New(), member(lt.App, 1, onA)
		install.Submission.Spec.Runtime, install.Submission.Spec.Command = spec.Kubernetes, nil
		saved(t, change(d, install), 1)
		if back := lt.Act(c.action, "a"); c.undoes == 0 {
			d.Submit(back)
		} else {
			d.Do(ledger.Command{Caller: &lt.Admin, Batch: &ledger.Batch{Undoes: c.undoes, Submits: []ledger.Submit{{Submission: back}}}})
		}
		step := newest(d, "a")
		equal(t, string(c.action), []bool{step.Remove, step.Ties.GivesBack}, []bool{true, c.want})
	}
}
