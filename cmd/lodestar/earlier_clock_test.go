package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAGroundRestoredUnderAnEarlierClockTakesTheFleetOver(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallation(t)
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	backup := filepath.Join(t.TempDir(), "backup")
	in.deploy(1, "mars", 1)
	in.operate("backup", backup)
	setClocks := func(ahead time.Duration) {
		for _, replica := range three("ground") {
			node := in.node(replica)
			node.Clock.Epoch = in.clock.Epoch.Add(ahead)
			must(0, node.Write())
		}
	}
	setClocks(10 * time.Hour)
	in.loseGround(backup)
	in.operate("deploy", "-f", writeApp(t, 2), "--cluster", "mars")
	in.operate("wait", "hello")
	setClocks(0)
	in.running["relay/orbiter"].interrupt().exits(0) // so that the restore is over before the first report
	in.loseGround(backup)
	in.start("relay/orbiter")
	eventually(t, "the alert", func() bool { return strings.Contains(in.operate("alerts"), "--move-ground") })
	in.operate("fleet", "apply", in.out, "--move-ground")
	in.operate("deploy", "-f", writeApp(t, 3), "--cluster", "mars")
	in.operate("wait", "hello")
	in.awaitInstances(3, 1)
}
