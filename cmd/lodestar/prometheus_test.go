package main

import (
	"path/filepath"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestThePackagedRulesFireWhenTheyShould(t *testing.T) {
	t.Parallel()
	launch(t, []string{tooltest.Path(t, "promtool")}, nil, "test", "rules", must(filepath.Abs("../../packaging/monitoring/rules_test.yml"))).exits(0)
}
