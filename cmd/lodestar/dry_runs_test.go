package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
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

func TestATokenForDryRunsNeedsNoSecret(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	const onMars, secrets = "{clusters: [mars]}", "  secrets: {COMMON: {env: COMMON}, OWN: {file: keys/$(LODESTAR_CLUSTER)}}\n"
	file, key := writeApplied(t, dir, "web", onMars, secrets), write(t, filepath.Join(dir, "keys/mars"), "of mars")
	apply, review := "apply --set all -f "+dir, s.as("review", "viewer --dry-runs")
	s.with("COMMON=sesame").run(apply, 0)
	s.with("COMMON=another").run(apply+" --dry-run", 0, "secrets.COMMON")
	review.with("COMMON=another").run(apply+" --dry-run", 0, "1 unchanged")
	if said := review.with("COMMON=another").run("deploy --dry-run -f "+file, 0); strings.Contains(said, "secrets.COMMON") {
		t.Errorf("it is told that its guess is wrong:\n%s", said)
	}

	must(0, os.Remove(key))
	review.run(apply+" --dry-run", 0, "taken to be unchanged", "1 unchanged")
	review.with("COMMON=").run(apply+" --dry-run", 0, "1 unchanged")
	s.run(apply+" --dry-run", 2, "COMMON is not set")
	writeApplied(t, dir, "web", onMars, strings.Replace(secrets, "{COMMON", "{NEW: {env: NEW}, COMMON", 1)+"  env: {A: b}\n")
	for _, line := range []string{apply, "deploy -f " + file} {
		if said := review.run(line+" --dry-run", 0, "env.A, secrets.NEW"); strings.Contains(said, "secrets.COMMON") || strings.Contains(said, "secrets.OWN") {
			t.Error(said)
		}
	}
	write(t, key, spec.Unread)
	s.with("COMMON=sesame", "NEW=one").run(apply, 2, "only a dry run allows")
}

func TestAReleaseWithAnotherClustersSecretIsRefused(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	file := writeApplied(t, dir, "web", "{clusters: [mars]}", "  secrets: {OWN: {file: keys/$(LODESTAR_CLUSTER)}}\n  overrides: [{clusters: [moon], secrets: {MORE: {env: MORE}}}]\n")
	write(t, filepath.Join(dir, "keys/mars"), "of mars")
	write(t, filepath.Join(dir, "keys/moon"), "of the moon")
	for secret, value := range map[string]string{"OWN": "of the moon", "MORE": "sesame"} {
		write(t, filepath.Join(dir, "files", "copy"), value)
		for _, line := range []string{"deploy -f " + file, "send-ahead -f " + file, "apply --set all -f " + dir} {
			s.with("MORE=sesame").run(line, 2, "holds the secret "+secret)
		}
	}
}
