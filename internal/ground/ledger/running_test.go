package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestNewSettingsTakeNoReleaseThatTheClusterHasLeftOrMustLeave(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		script, flags string
		refused       bool
	}{
		{"deploy 2 hold, fails", "", true},
		{"deploy 2 hold, fails, deploy 3", "", true},
		{"deploy 2 required", "", true},
		{"deploy 2, begins", "", true},
		{"deploy 2 required, begins", "abandon", true},
		{"deploy 2, deploy 3 hold, fails its hook", "", true},
		{"deploy 2, deploy 3, fails its hook", "", false},
		{"deploy 2, runs, deploy 1, runs, rollback to 2", "", true},
		{"deploy 2, runs, deploy 1, runs, rollback to 2, deploy 3", "", true},
		{"deploy 2, runs, the crew reverts", "", true},
		{"deploy 2, cancel", "", false},
		{"deploy 2 required", "abandon", false},
		{"deploy 2", "", false},
		{"deploy 2, fails", "", false},
		{"deploy 2 hold, fails its hook", "", false},
		{"deploy 2 hold, fails, rollback, runs", "", false},
		{"deploy 1 hold, fails", "", false},
		{"deploy 1 required, begins", "", false},
	} {
		t.Run(c.script+", "+c.flags, func(t *testing.T) {
			d := lt.New()
			play(t, d, "deploy 1, runs, "+c.script)
			deploy := order(d, "deploy 9 "+c.flags)
			deploy.Running = true
			if named, refusal := d.Reuse(deploy, []string{"a"}); c.refused {
				refused(t, ledger.Result{Refusal: refusal}, api.Conflict, "give --release")
			} else {
				equal(t, "the refusal", refusal, nil)
				equal(t, "the release", named.Release, lt.Release(1))
			}
		})
	}
}
