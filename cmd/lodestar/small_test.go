package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestar/api"
	"lodestar/internal/lab/family"
	"lodestar/internal/lab/stage"
)

const firstComputer, secondComputer = "cluster/ship/machine/0", "cluster/ship/machine/1"

// newShip installs a fleet with a site of some computers, and returns its fleet file's text.
func newShip(t *testing.T, computers int) (in *installation, fleet string) {
	in, fleet, plan := newInstallation(t)
	fleet += fmt.Sprintf("- {name: ship, node: 4, machines: %d, quota: 1GB, addresses: %s}\n", computers, loopbacks(computers))
	in.out = t.TempDir()
	write(t, plan, alwaysOn([2]int{1, 4}))
	in.init(fleet)
	in.install(slices.Concat(three("ground"), []string{firstComputer, secondComputer}[:computers])...)
	return in, fleet
}

func (in *installation) cutPower(target string) {
	in.running[target].Signal(syscall.SIGKILL)
	<-in.running[target].Done
	for version := 1; version <= 2; version++ {
		family.Signal(syscall.SIGKILL, livingInstancesOf(filepath.Join(in.computers, target), version)...)
	}
}

func (in *installation) ship() api.Cluster {
	clusters := ask[[]api.Cluster](in, "clusters")
	return clusters[slices.IndexFunc(clusters, func(c api.Cluster) bool { return c.Name == "ship" })]
}

func TestASiteOfOneComputerUpgradesItselfAndGrows(t *testing.T) {
	t.Parallel()
	in, fleet := newShip(t, 1)
	in.deploy(1, "ship", 1)
	instance := instancesOf(in.computers, 1)[0]
	in.operate("deploy", "-f", writeUpgrade(t, "good", ""), "--cluster", "ship")
	in.operate("wait", "lodestar", "--generation", "1")
	in.operate("deploy", "-f", writeUpgrade(t, "bad", "echo no good >&2; exit 3"), "--cluster", "ship")
	in.refusal(4, "exit status 3", "wait", "lodestar", "--generation", "2")
	if mark, ship := markOf(in.running[firstComputer].PID), in.ship(); mark != "good" || ship.Controllers != 1 {
		t.Errorf("it runs the program %q, and is shown as %+v", mark, ship)
	}

	in.init(strings.TrimSuffix(fleet, "]}\n") + ", " + loopbacks(2)[1:] + "}\n")
	in.operate("fleet", "apply", in.out)
	in.place("cluster/ship/controller/1", "cluster/ship/controller/2")
	in.install(firstComputer)
	eventually(t, "three controllers", func() bool { ship := in.ship(); return ship.Controllers == 3 && ship.ControllersDown == 0 })
	if !alive(instance) {
		t.Error("the app did not live through all that")
	}
	in.deploy(2, "ship", 1)
}

func TestASiteOfTwoComputersGoesOnWithEither(t *testing.T) {
	t.Parallel()
	in, _ := newShip(t, 2)
	in.deploy(1, "ship", 2)
	in.operate("deploy", "-f", writeApplied(t, t.TempDir(), "till", "{clusters: [ship]}", "  replicas: 1\n"))
	eventually(t, "the standby's copy of an app that runs on the first", func() bool {
		return len(must(filepath.Glob(filepath.Join(in.node(secondComputer).Data, "depot/store/manifests/*")))) == 2
	})
	in.operate("remove", "till", "--cluster", "ship")
	in.operate("wait", "till")
	runsOn := func(target string) func() bool {
		return func() bool { return len(livingInstancesOf(filepath.Join(in.computers, target), 1)) == 1 }
	}
	for _, target := range append(three("ground"), firstComputer, secondComputer) {
		in.cutPower(target)
	}
	in.start(firstComputer)
	eventually(t, "the first's controller", func() bool { return stage.Health(in.node(firstComputer)).Problem == "" })
	in.refusal(3, "until controller 1 or the ground answers", "site", "override", "-m", "the second is off", "--config", in.node(firstComputer).Path())
	in.operate("site", "override", "--start-anyway", "-m", "the second is off", "--config", in.node(firstComputer).Path())
	eventually(t, "the app on the first, with no link", runsOn(firstComputer))

	in.cutPower(firstComputer)
	in.start(secondComputer)
	eventually(t, "the standby", func() bool { return strings.Contains(stage.Health(in.node(secondComputer)).Problem, "no controller") })
	in.operate("site", "override", "--start-anyway", "-m", "the first has burnt", "--config", in.node(secondComputer).Path())
	eventually(t, "the app on the second, with no link", runsOn(secondComputer))

	said := launch(t, []string{in.program}, append(os.Environ(), "LODESTAR_NO_APPS=1"), "controller", "--config", in.node(firstComputer).Path()).exits(2)
	if !strings.Contains(said, "start lodestar-agent") {
		t.Errorf("under the controller's unit it said %q", said)
	}
	in.refusal(3, "stop the node first", "site", "restored", "--config", in.node(secondComputer).Path())
}

func TestASecondComputerThatIsAddedLaterCanTakeOver(t *testing.T) {
	t.Parallel()
	in, fleet := newShip(t, 1)
	in.deploy(1, "ship", 1)
	instance := instancesOf(in.computers, 1)[0]
	fleet = strings.Replace(fleet, "node: 4, machines: 1", "node: 4, machines: 2", 1)
	in.init(strings.TrimSuffix(fleet, "]}\n") + ", " + loopbacks(1)[1:] + "}\n")
	in.operate("fleet", "apply", in.out)
	in.install(secondComputer)
	eventually(t, "the standby's copy of the release", func() bool {
		return len(must(filepath.Glob(filepath.Join(in.node(secondComputer).Data, "depot/store/manifests/*")))) == 1
	})
	if !alive(instance) {
		t.Error("the app did not live through that")
	}
	for _, target := range append(three("ground"), firstComputer) {
		in.cutPower(target)
	}
	in.operate("site", "override", "--start-anyway", "-m", "the first has burnt", "--config", in.node(secondComputer).Path())
	in.operate("site", "retire", "0", "--config", in.node(secondComputer).Path())
	eventually(t, "the app on the second", func() bool { return len(livingInstancesOf(filepath.Join(in.computers, secondComputer), 1)) == 1 })
}
