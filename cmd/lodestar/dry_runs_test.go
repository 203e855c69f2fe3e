package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestATokenForDryRunsSavesNothing(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	const onMars = "{clusters: [mars]}"
	writeApplied(t, dir, "base", onMars, "")
	writeApplied(t, dir, "user", onMars, "  needs: [base]\n")
	apply, deploy := "apply --set all --prune -f "+dir, "deploy --cluster mars -f "+writeApp(t, 1)
	review := s.as("review", "viewer --dry-runs --cluster mars")
	review.run(apply+" --dry-run", 0, "base", "user")
	review.run(apply, 3, "not a deployer")
	s.run(apply, 0)
	s.run(deploy, 0)

	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 601")
	before := s.run("history base", 0) + s.run("history hello", 0)
	for _, line := range []string{apply, deploy, "deploy --cluster mars -f " + writeApp(t, 2), "remove hello --cluster mars"} {
		review.run(line+" --dry-run", 0)
		review.run(line, 3, "not a deployer")
	}
	review.run("deploy --dry-run --cluster moon -f "+writeApp(t, 1), 3)
	s.as("reader", "viewer").run(apply+" --dry-run", 3, "not a deployer")
	if after := s.run("history base", 0) + s.run("history hello", 0); strings.Count(after, "\n") != strings.Count(before, "\n") {
		t.Errorf("the history was\n%s\nand is\n%s", before, after)
	}
}
