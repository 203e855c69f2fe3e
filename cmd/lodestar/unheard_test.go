package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAPipelineIsNotToldThatTheBackupsReleaseRuns(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	backup, good := filepath.Join(t.TempDir(), "backup"), writeApp(t, 1)
	write(t, good, strings.Replace(string(must(os.ReadFile(good))), "spec: {", "spec: {targets: {clusters: [mars]}, ", 1))
	in.operate("apply", "-f", good)
	in.operate("wait", "hello")
	in.operate("backup", backup)
	in.deploy(2, "mars", 1)
	in.running["relay/orbiter"].interrupt().exits(0)
	in.loseGround(backup)
	if said := start(t, environment(in.out), "apply", "-f", good).exits(3); !strings.Contains(said, "cannot tell") {
		t.Errorf("apply said %q", said)
	}
	in.start("relay/orbiter")
	start(t, environment(in.out), "wait", "hello").exits(4)
	in.operate("apply", "-f", good)
	in.operate("wait", "hello")
}
