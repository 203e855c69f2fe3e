package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/lab/stage"
)

// failUntilGivenUp kills a node at each start, until it says that it tries another program.
func (in *installation) failUntilGivenUp(target string) {
	in.t.Helper()
	gaveUp := func() bool { return strings.Contains(in.running[target].printed(), "keeps failing") }
	for starts := 0; !gaveUp(); starts++ {
		if starts > 11 {
			in.t.Fatalf("%s keeps a program that has failed at %d starts", target, starts)
		}
		in.running[target].Signal(syscall.SIGKILL)
		<-in.running[target].Done
		in.start(target)
		eventually(in.t, target+" to start", func() bool { return strings.Contains(in.running[target].printed(), "msg=started") || gaveUp() })
	}
}

func TestUnderTheReleasedPackageAProgramThatKeepsFailingIsGivenUp(t *testing.T) {
	t.Parallel()
	in, _, _ := newInstallationOf(t, releasedProgram(t))
	in.install(everyNode()...)
	runs := func(target, mark string) {
		t.Helper()
		eventually(t, target+" to be ready with the program "+mark, func() bool {
			return markOf(in.running[target].PID) == mark && stage.Health(in.node(target)).Ready
		})
	}
	in.operate("deploy", "-f", writeUpgrade(t, "new", ""), "--cluster", "ground,mars")
	in.operate("wait", "lodestar")
	for _, target := range []string{"cluster/mars/machine/0", "cluster/mars/controller/1"} {
		in.failUntilGivenUp(target)
		runs(target, "")
	}
	in.deploy(1, "mars", 1)

	t.Log("The released program cannot read a raised ledger, so the upgrade gets its turn again.")
	released := in.program
	in.reinstall(must(os.Executable()), three("ground")...)
	in.raise("ground")
	in.program = released
	in.failUntilGivenUp("ground/1")
	in.startUntilItLasts("ground/1")
	runs("ground/1", "new")
}

func TestAnAgentOfARaisedClusterNeverFallsBackToTheReleasedPackage(t *testing.T) {
	t.Parallel()
	const machine = "cluster/mars/machine/0"
	in, _, _ := newInstallationOf(t, releasedProgram(t))
	in.install(slices.Concat(three("ground"), []string{"relay/orbiter"}, clusterNodes("mars"))...)
	in.operate("deploy", "-f", writeUpgrade(t, "new", ""), "--cluster", "ground,mars")
	in.operate("wait", "lodestar")
	released := in.program
	in.reinstall(must(os.Executable()), three("ground")...)
	in.raise("ground", "mars")
	in.program = released
	eventually(t, "the agent to hear of the raise", func() bool { return exists(filepath.Join(in.node(machine).Data, "level-5")) })
	in.failUntilGivenUp(machine)
	if said := in.running[machine].printed(); !strings.Contains(said, "no other here can run the node") {
		t.Fatalf("it tries the released program:\n%s", said)
	}
	in.running[machine].Signal(syscall.SIGKILL)
	<-in.running[machine].Done
	in.start(machine)
	in.deploy(1, "mars", 1)
	if mark := markOf(in.running[machine].PID); mark != "new" {
		t.Errorf("after one more start, it runs the program %q", mark)
	}
}

func TestUnderTheReleasedPackageAProgramThatDiesAtOnceIsGivenUp(t *testing.T) {
	t.Parallel()
	const relay = "relay/orbiter"
	in, _, _ := newInstallationOf(t, releasedProgram(t))
	in.install(append(three("ground"), relay)...)
	broken := filepath.Join(t.TempDir(), "broken")
	in.operate("deploy", "-f", writeUpgrade(t, "new", "test -e "+broken+" && exit 9"), "--cluster", "orbiter")
	in.operate("wait", "lodestar")
	in.running[relay].interrupt().exits(0)
	write(t, broken, "")
	in.start(relay)
	in.running[relay].exits(9)
	in.startUntilItLasts(relay)
}

// startUntilItLasts starts a node again for as long as it exits at once, as its service would.
func (in *installation) startUntilItLasts(target string) {
	in.t.Helper()
	for range 12 {
		eventually(in.t, target+" to be ready or exit", func() bool { return in.running[target].Gone() || stage.Health(in.node(target)).Ready })
		if !in.running[target].Gone() {
			return
		}
		in.start(target)
	}
	in.t.Fatalf("%s has died at every start", target)
}
