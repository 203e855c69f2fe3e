package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/cluster/crew"
	"lodestar/internal/lab/family"
)

// outpost is a cluster of one machine whose relay has never been installed, so
// that only carried media reach it.
type outpost struct {
	*installation
	nodes []string
}

func controllerOf(number int) string { return fmt.Sprint("cluster/venus/controller/", number) }

func newOutpost(t *testing.T, controllers int) *outpost {
	in, fleet, _ := newInstallation(t)
	write(t, filepath.Join(in.dir, "contacts.ionrc"), alwaysOn([2]int{1, 2}, [2]int{2, 3}, [2]int{2, 4}))
	in.init(fleet + fmt.Sprintf("- {name: venus, node: 4, machines: 1, quota: 1GB, addresses: %s, machineAddresses: %s}\n", loopbacks(controllers), loopbacks(1)))
	o := &outpost{installation: in, nodes: []string{"cluster/venus/machine/0"}}
	for number := range controllers {
		o.nodes = append(o.nodes, controllerOf(number))
	}
	in.install(slices.Concat(three("ground"), o.nodes)...)
	o.carry(1, 0)
	o.awaitSite("a roster", func(s crew.Status) bool { return len(s.Keepers.Controllers) == controllers })
	return o
}

// carry deploys a version, and brings it to a controller by hand.
func (o *outpost) carry(version, controller int) {
	o.t.Helper()
	media := filepath.Join(o.t.TempDir(), "media")
	o.operate("deploy", "-f", writeApp(o.t, version), "--cluster", "venus")
	o.operate("export", "venus", media)
	o.operate("import", media, "--config", o.node(controllerOf(controller)).Path())
	o.awaitInstances(version, 1)
	o.awaitSite("the rollout", func(s crew.Status) bool {
		return len(s.Apps) == 1 && s.Apps[0].Generation == uint64(version) && s.Apps[0].State == "running"
	})
}

func (o *outpost) awaitSite(what string, holds func(crew.Status) bool) {
	o.t.Helper()
	eventually(o.t, what, func() bool {
		asked := start(o.t, nil, "site", "status", "-o", "json", "--config", o.node(o.nodes[0]).Path())
		<-asked.Done
		var status crew.Status
		return json.Unmarshal([]byte(asked.printed()), &status) == nil && holds(status)
	})
}

// destroy kills a node for good.
func (o *outpost) destroy(target string) {
	o.running[target].kill()
	o.nodes = slices.DeleteFunc(o.nodes, func(node string) bool { return node == target })
}

func (o *outpost) cutPower(version int) {
	for _, target := range o.nodes {
		o.running[target].kill()
	}
	family.Signal(syscall.SIGKILL, livingInstancesOf(o.computers, version)...)
	eventually(o.t, "the instance's end", func() bool { return len(livingInstancesOf(o.computers, version)) == 0 })
	must(0, os.Remove(filepath.Join(o.node(o.nodes[0]).Data, "apps/data/hello", fmt.Sprint("pid.", version))))
}

func (o *outpost) restorePower() {
	for _, target := range o.nodes {
		o.start(target)
	}
}

func TestAClusterOutlivesADeadControllerAndAPowerCutWithNoLink(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 3)
	o.destroy(controllerOf(0))
	o.awaitSite("a roster without it", func(s crew.Status) bool { return slices.Equal(s.Keepers.Controllers, []int{1, 2}) })
	o.cutPower(1)
	o.restorePower()
	o.awaitInstances(1, 1)
	o.carry(2, 1)
}

func TestAStandbyReplacesADeadControllerWithNoLink(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 4)
	o.destroy(controllerOf(0))
	o.awaitSite("the standby's vote", func(s crew.Status) bool {
		return strings.Contains(fmt.Sprint(s.Problems), "the voters are 3, 1 and 2") && slices.Equal(s.ControllersDown, []int{0}) &&
			slices.Equal(s.Keepers.Controllers, []int{1, 2, 3})
	})
	o.cutPower(1)
	o.restorePower()
	o.awaitInstances(1, 1)
	o.carry(2, 3)
	o.destroy(controllerOf(1))
	o.carry(3, 3)
	o.install("relay/orbiter")
	o.deploy(4, "venus", 1)
}

func TestAStandbyFollowsTheClustersUpgrade(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 4)
	o.install("relay/orbiter")
	o.operate("deploy", "-f", writeUpgrade(t, "new", ""), "--cluster", "venus")
	o.operate("wait", "lodestar")
	eventually(t, "the standby's upgrade", func() bool { return markOf(o.running[controllerOf(3)].PID) == "new" })
}

func TestTheCrewOverridesAWaitForKeepersThatAreGone(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 3)
	override := []string{"site", "override", "-m", "controller 0 burned", "--config", o.node(controllerOf(1)).Path()}
	o.refusal(3, "nothing to override", override...)
	o.cutPower(1)
	o.destroy(controllerOf(0))
	o.restorePower()
	o.awaitSite("the wait", func(s crew.Status) bool {
		return strings.Contains(fmt.Sprint(s.Problems), "nothing may start") && strings.HasSuffix(s.Problems[0], "silent: controller 0")
	})
	if running := instancesOf(o.computers, 1); len(running) > 0 {
		t.Fatalf("%v started with no proof", running)
	}
	if said := o.operate(override...); !strings.Contains(said, "--start-anyway") {
		t.Errorf("the override does not say what waits: %s", said)
	}
	o.operate(append(override, "--start-anyway")...)
	o.awaitInstances(1, 1)
	o.install("relay/orbiter")
	eventually(t, "the audit's entry", func() bool { return strings.Contains(o.operate("audit"), "controller 0 burned") })
}

func TestMediaAloneLetHooksRunAgainAfterAnOverride(t *testing.T) {
	t.Parallel()
	o := newOutpost(t, 3)
	o.cutPower(1)
	o.destroy(controllerOf(0))
	o.restorePower()
	o.awaitSite("the wait", func(s crew.Status) bool {
		return len(s.Problems) > 0 && strings.HasSuffix(s.Problems[0], "silent: controller 0")
	})
	config := o.node(controllerOf(1)).Path()
	o.operate("site", "override", "--start-anyway", "-m", "controller 0 burned", "--config", config)
	owed := func(s crew.Status) bool { return strings.Contains(fmt.Sprint(s.Problems), "no hook runs") }
	o.awaitSite("the question", owed)
	o.carry(2, 1)
	// The first file may leave before the leader has posted its question, and the second before the ground's answer.
	eventually(t, "the answer", func() bool {
		media := t.TempDir()
		o.operate("export", "ground", filepath.Join(media, "down"), "--config", config)
		o.operate("import", filepath.Join(media, "down"))
		o.operate("export", "venus", filepath.Join(media, "up"))
		o.operate("import", filepath.Join(media, "up"), "--config", config)
		var status crew.Status
		return json.Unmarshal([]byte(o.operate("site", "status", "-o", "json", "--config", config)), &status) == nil && !owed(status)
	})
}

func TestAControllerWithNoLeaderExportsTheFilesThatWait(t *testing.T) {
	t.Parallel()
	o, dir := newOutpost(t, 3), t.TempDir()
	config := o.node(controllerOf(0)).Path()
	o.operate("deploy", "--cluster", "venus", "-f", scriptWith(t, "exec sleep 600", "  outbox: {science: {limit: 2MB, within: 1000h}}\n  "+neverLate))
	o.operate("export", "venus", filepath.Join(dir, "up"))
	o.operate("import", filepath.Join(dir, "up"), "--config", config)
	folder := filepath.Join(o.node(o.nodes[0]).Data, "apps/volumes/hello/%outbox/science")
	eventually(t, "the folder", func() bool { return exists(folder) })
	o.destroy(controllerOf(2)) // so that the first must have a copy
	put(t, folder, "monday", randomBytes(1_300_000))
	eventually(t, "the taking of the file", func() bool { return !exists(filepath.Join(folder, "monday")) })
	o.destroy(controllerOf(1))
	o.running[controllerOf(0)].kill()
	o.start(controllerOf(0))
	eventually(t, "an export with the crate", func() bool {
		export := start(t, nil, "export", "ground", filepath.Join(dir, "down"), "--config", config)
		<-export.Done
		written := strings.Contains(export.printed(), "releases: 1")
		// The two that are away may have had a crate that this one lacks.
		if admitted := export.Status.ExitStatus() == 1 && strings.Contains(export.printed(), "it leaves out any files"); written && !admitted {
			t.Fatalf("the export has exited with %d, and said: %s", export.Status.ExitStatus(), export.printed())
		}
		return written
	})
	o.operate("import", filepath.Join(dir, "down"))
	o.operate("outbox", "get", "hello/science", "monday", "--out", dir)
}
