package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"lodestar/api"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAGroupOfOver32AppsIsUpgradedAsOneChange(t *testing.T) {
	t.Parallel()
	s, dir := newStation(t), t.TempDir()
	const onMars = "{clusters: [mars]}"
	writeApplied(t, dir, "base", onMars, "")
	for i := range api.MaxGroup {
		writeApplied(t, dir, fmt.Sprint("user-", i), onMars, "  needs: [base]\n")
	}
	s.run("apply -f "+dir, 0)
	write(t, filepath.Join(dir, "files", "run.sh"), "exec sleep 601")
	knownbug.Shows(t, func() error { return errors.New(s.run("apply -f "+dir, 3, "--split")) })
}
