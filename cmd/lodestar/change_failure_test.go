package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAnAppThatRevertedWithItsGroupIsNotTakenForTheFailure(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	const moon = "{clusters: [moon]}"
	writeApplied(t, dir, "db", moon, "  "+neverLate+"\n")
	s.run("apply -f "+dir, 0)
	s.run("wait --change 1", 0)
	writeApplied(t, dir, "db", moon, "  "+neverLate+"\n  env: {MODE: two}\n")
	write(t, filepath.Join(dir, "api.yaml"),
		"kind: Job\nmetadata: {name: api}\nspec: {artifact: files, command: [sh, -c, exit 3], needs: [db], targets: "+moon+"}\n")
	s.run("apply -f "+dir, 0)
	s.shows("history db", "failed")
	s.run("wait --change 2", 4, "generation 2 of db failed", "generation 1 of api failed")

	other := t.TempDir()
	deploy := "deploy --dry-run -f "
	if printed := s.run(deploy+writeApplied(t, other, "web", moon, "  needs: [db]\n"), 0); strings.Contains(printed, "it will wait") {
		t.Errorf("the release that db returned to meets the need, but: %s", printed)
	}
	s.run(deploy+writeApplied(t, other, "web", moon, "  needs: {db: 2}\n"), 0, "it needs generation 2 of db, which has failed there")
	s.run(deploy+writeApplied(t, other, "web", moon, "  needs: [api]\n"), 0, "it needs api, which has failed there")
}

func TestARefusedPruneOfAGroupsFailureEnds(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	writeApplied(t, dir, "db", onMoon, "  "+neverLate+"\n")
	s.run("apply --set s -f "+dir, 0)
	s.run("wait --change 1", 0)
	writeApplied(t, dir, "db", onMoon, "  "+neverLate+"\n  env: {MODE: two}\n")
	writeApplied(t, dir, "front", onMoon, "  needs: [job]\n")
	job := write(t, filepath.Join(dir, "job.yaml"),
		"kind: Job\nmetadata: {name: job}\nspec: {artifact: files, command: [sh, -c, exit 3], needs: [db], targets: "+onMoon+"}\n")
	s.run("apply --set s -f "+dir, 0)
	s.shows("history db", "failed")
	must(0, os.Remove(job))
	s.run("apply --set s --prune -f "+dir, 3, "front needs job")
}

func TestAWaitEndsBehindAMigrationThatHasFailed(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	s.startMoon()
	writeApplied(t, dir, "front", onMoon, "  needs: [job]\n")
	write(t, filepath.Join(dir, "job.yaml"), "kind: Job\nmetadata: {name: job}\nspec: {artifact: files, command: [sh, -c, exit 3], targets: "+onMoon+"}\n")
	s.run("apply -f "+dir, 0)
	s.shows("history job", "failed")
	s.run("wait front --timeout 1m", 4, "has not begun on moon", "which has failed there")
}
