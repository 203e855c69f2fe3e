package main

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestAnUpgradeTakesTheFilesOfTheReleaseBeforeLastWhichCanStillReturn(t *testing.T) {
	t.Parallel()
	tooltest.Root(t)
	dir, source := t.TempDir(), t.TempDir()
	lab := start(t, nil, "lab", "up", faults, "--speed", "100", "--dir", dir)
	eventually(t, "the env file", func() bool { return exists(filepath.Join(dir, "env")) || lab.Gone() })
	write(t, filepath.Join(source, "files", "same"), "same")
	app := write(t, filepath.Join(source, "app.yaml"), "metadata: {name: tree}\nspec: {artifact: files, command: [sh, -c, 'grep -qv 4 version && exec sleep 600']}\n")
	run := func(generation, status int, args ...string) {
		start(t, environment(dir), append(args, "--cluster", "mars")...).exits(0)
		start(t, environment(dir), "wait", "tree", "--generation", strconv.Itoa(generation)).exits(status)
	}
	deploy := func(version, status int) {
		write(t, filepath.Join(source, "files", "version"), strconv.Itoa(version))
		run(version, status, "deploy", "-f", app)
	}
	// sameIn is the unchanged file of each tree that has a version.
	sameIn := func(version int) (paths []string) {
		for _, tree := range must(filepath.Glob(filepath.Join(dir, "nodes/cluster/mars/machine/*/data/apps/releases/*.tree"))) {
			if text, _ := os.ReadFile(filepath.Join(tree, "version")); string(text) == strconv.Itoa(version) {
				paths = append(paths, filepath.Join(tree, "same"))
			}
		}
		return paths
	}
	deploy(1, 0)
	first := must(os.Open(sameIn(1)[0])) // so that its number is given to no other
	defer first.Close()
	isFirst := func(path string) bool { return os.SameFile(must(first.Stat()), must(os.Stat(path))) }
	deploy(2, 0)
	if !slices.ContainsFunc(sameIn(1), isFirst) {
		t.Fatal("the first upgrade took a file of the release that was running")
	}
	deploy(3, 0)
	if !slices.ContainsFunc(sameIn(3), isFirst) || len(sameIn(2)) == 0 {
		t.Error("the second upgrade wrote its unchanged file, or took the good release's")
	}
	deploy(4, 4)
	eventually(t, "the files of the release before the good one, after a failure", func() bool { return len(sameIn(2)) > 0 })
	run(5, 0, "rollback", "tree", "--to", "1")
	if paths := sameIn(1); len(paths) == 0 || string(must(os.ReadFile(paths[0]))) != "same" {
		t.Errorf("the first release has returned as %v", paths)
	}
}
