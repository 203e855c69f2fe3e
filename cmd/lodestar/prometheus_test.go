package main

import (
	"os/exec"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestThePackagedRulesFireWhenTheyShould(t *testing.T) {
	t.Parallel()
	if printed, err := exec.Command(tooltest.Path(t, "promtool"), "test", "rules", "../../packaging/monitoring/rules_test.yml").CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, printed)
	}
}
