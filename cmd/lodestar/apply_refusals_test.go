package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"lodestar/api"
)

func TestApplyRefusesTargetsAndWavesThatPickNothing(t *testing.T) {
	t.Parallel()
	s, staging, prod := newStation(t), t.TempDir(), t.TempDir()
	writeApplied(t, staging, "web", onMoon, "")
	s.run("apply --set staging -f "+staging, 0)
	writeApplied(t, prod, "web", "{labels: {ring: mian}}", "")
	s.run("apply --set prod -f "+prod, 2, "no cluster has those labels")
	writeApplied(t, prod, "web", "{clusters: [mars], waves: [{ring: canary}]}", "")
	s.run("apply --set prod -f "+prod, 2, "must pick among the targets")
}

func TestApplyReplacesARequiredReleaseThatWaitsForItsWaveOnlyWithAbandon(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "schema", "{clusters: [moon, mars], waves: [{ring: canary}]}", "  required: true\n")
	s.run("apply -f "+dir, 0)
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 601")
	s.run("apply -f "+dir, 3, "--abandon")
	s.run("apply --abandon -f "+dir, 0, "1 saved")
}

func TestAHotfixOfACommitBreaksAFreezeOnlyForItsFixes(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", onMoon, "")
	writeApplied(t, dir, "old", onMoon, "")
	s.run("apply --set s -f "+dir, 0)
	must(0, os.Remove(filepath.Join(dir, "old.yaml")))
	writeApplied(t, dir, "web", onMoon, "  needs: [schema]\n")
	write(t, filepath.Join(dir, "schema.yaml"), "kind: Job\nmetadata: {name: schema}\nspec: {artifact: files, command: [sh], targets: "+onMoon+"}\n")
	s.run("freeze --cluster moon --until "+time.Now().Add(24*time.Hour).UTC().Format(time.RFC3339), 0)
	s.run("apply --set s --prune --hotfix running --break-freeze -f "+dir, 0)
	for _, app := range []string{"schema", "old"} {
		if row := must(s.client().Status(t.Context(), api.Query{App: app}))[0]; !row.Frozen {
			t.Errorf("%s does not wait for the freeze: %+v", app, row)
		}
	}
}
