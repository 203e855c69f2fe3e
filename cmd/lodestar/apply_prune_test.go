package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lodestar/api"
)

func TestPruneSparesAnAppWhoseFileIsOnlyPassedOver(t *testing.T) {
	t.Parallel()
	s, dir, outside := newStation(t), t.TempDir(), t.TempDir()
	writeApplied(t, dir, "web", onMoon, "")
	file := writeApplied(t, dir, "worker", onMoon, "")
	s.run("apply --set s -f "+dir, 0)
	must(0, os.Symlink(outside, filepath.Join(dir, "linked")))
	for _, moved := range []string{filepath.Join(dir, "files", "worker.yaml"), filepath.Join(outside, "worker.yaml")} {
		must(0, os.Rename(file, moved))
		file = moved
		s.run("apply --set s --prune -f "+dir, 2, "describes the app worker")
	}
}

func TestTwoRepositoriesInOnePlaceMayHaveAFileInCommon(t *testing.T) {
	t.Parallel()
	for _, remote := range []string{"", "https://git.example/"} {
		s, dir := newStation(t), t.TempDir()
		for i, app := range []string{"a", "b"} {
			must(0, os.RemoveAll(dir))
			writeApplied(t, dir, app, onMoon, "")
			writeApplied(t, dir, "common", onMoon, "")
			if remote != "" {
				giveRemote(t, dir, remote+app)
			}
			s.run("apply --prune -f "+dir, []int{0, 3}[i])
		}
		s.wants("a@moon common@moon")
	}
}

func TestAGroupThatCannotRevertTogetherIsUpgradedOnlyWithSplit(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "base", onMoon, "")
	for i := range api.MaxGroup {
		writeApplied(t, dir, fmt.Sprint("user-", i), onMoon, "  needs: [base]\n")
	}
	s.run("apply -f "+dir, 0)
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 601")
	s.run("apply -f "+dir, 3, "--split")
	s.run("apply --split -f "+dir, 0, "33 saved")
}

func TestASetThatOnlyItsPathNamedTakesOnItsRemote(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	writeApplied(t, dir, "web", onMoon, "")
	cache := writeApplied(t, dir, "cache", onMoon, "")
	s.run("apply --prune -f "+dir, 0)
	giveRemote(t, dir, "https://git.example/fleet")
	s.run("apply --prune -f "+dir, 0, "2 unchanged")
	must(0, os.Remove(cache))
	writeApplied(t, dir, "store", onMoon, "")
	s.run("apply --prune -f "+dir, 0)
	s.wants("store@moon web@moon")
}

// giveRemote makes a directory a checkout. The family reaps every child, so os/exec could not wait for this one.
func giveRemote(t *testing.T, dir, remote string) {
	t.Helper()
	launch(t, []string{"/bin/sh", "-c", `git init -q "$0" && git -C "$0" remote add origin "$1"`}, nil, dir, remote).exits(0)
}
