package main

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"strings"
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

func TestKnownBugTheMetricsShowNoNamesWithoutAToken(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	knownbug.Shows(t, func() error {
		eventually(t, "a cluster's name in the metrics", func() bool {
			host, _, _ := net.SplitHostPort(s.hosts()[s.leader()])
			return strings.Contains(fetch("http://"+host+":7402/metrics"), `cluster="mars"`)
		})
		return errors.New("a cluster's name was shown to a caller with no token")
	})
}
