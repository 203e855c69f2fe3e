package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"lodestar/internal/content/release"
	"lodestar/internal/lab/stage"
)

// Until the end no site is raised to this release's level, so only what it has settled on tells its trials apart.
func TestAFleetWithAnOlderPackageComesByTheReleasedProgramAndCatchesUpAfterAWipe(t *testing.T) {
	t.Parallel()
	for variable, cause := range map[string]string{"LODESTAR_RELEASED": "is at level 2", "LODESTAR_THREE": "is at level 3", "LODESTAR_THREE_ONE": "is at level 3"} {
		t.Run(variable, func(t *testing.T) {
			t.Parallel()
			installed, released := programNamedBy(t, variable), releasedProgram(t)
			in, _, _ := newInstallationOf(t, installed)
			in.install(everyNode()...)
			current, previous := writeUpgrade(t, "new", ""), writeUpgrade(t, "released", fmt.Sprintf(`exec %q "$@"`, released))
			upgrade := func(file string, sites ...string) {
				t.Helper()
				in.operate("deploy", "-f", file, "--cluster", strings.Join(sites, ","))
			}
			turnedBack := func(site, why string) {
				t.Helper()
				start(t, environment(in.out), "wait", "lodestar", "--cluster", site).exits(4)
				eventually(t, site+" to name the remedy", func() bool {
					return strings.Contains(in.operate("explain", "lodestar", "--cluster", site), why+"; first upgrade to 4.0")
				})
			}

			upgrade(current, "ground", "orbiter", "mars")
			for _, site := range []string{"ground", "orbiter", "mars"} {
				turnedBack(site, site+" "+cause)
			}
			in.deploy(1, "mars", 1)

			if variable != "LODESTAR_THREE_ONE" {
				upgrade(writeUpgrade(t, "third", fmt.Sprintf(`exec %q "$@"`, thirdProgram(t))), "ground", "orbiter", "mars")
				in.operate("wait", "lodestar")
				in.program = thirdProgram(t)
				in.raise("ground", "orbiter", "mars")
			}

			t.Log("The ground does not go ahead of a site that it serves.")
			upgrade(previous, "ground", "orbiter", "mars")
			in.operate("wait", "lodestar")
			in.reinstall(released, three("ground")...)
			in.raise("ground", "orbiter")
			upgrade(current, "ground")
			turnedBack("ground", "mars is at level 3")

			in.raise("mars")
			upgrade(current, "ground", "orbiter", "mars")
			in.operate("wait", "lodestar")
			in.program = must(os.Executable())
			for _, site := range []string{"orbiter", "mars"} {
				in.refusal(3, "which is too old", "remove", "lodestar", "--cluster", site)
			}

			t.Log("Nodes are wiped. They run their package, and upgrade again.")
			in.program = installed
			for _, nodes := range [][]string{{"cluster/mars/controller/0"}, {"relay/orbiter"}, clusterNodes("mars")} {
				in.wipeAndAwait("new", nodes...)
			}
			in.program = must(os.Executable())
			in.deploy(2, "mars", 1)

			t.Log("Once it is raised, the package of a wiped site hears of no app.")
			in.refusal(3, "whenever its disk is wiped", "levels", "raise", "ground")
			in.reinstall(in.program, three("ground")...)
			in.raise("ground", "orbiter", "mars")
			in.deploy(3, "mars", 1)
			in.program = installed
			controllers := three("cluster/mars/controller")
			in.wipeAndAwait("new", controllers...)
			in.program = must(os.Executable())
			in.deploy(4, "mars", 1)
			for _, node := range controllers {
				if said, _, _ := strings.Cut(in.running[node].interrupt().exits(0), "trying another program"); strings.Contains(said, "app=hello") {
					t.Errorf("the package on %s has acted on the app:\n%s", node, said)
				}
			}
		})
	}
}

// wipeAndAwait empties some nodes together, and waits until they run the upgrade that has a mark.
func (in *installation) wipeAndAwait(mark string, nodes ...string) {
	in.t.Helper()
	for _, node := range nodes {
		in.running[node].interrupt().exits(0)
		must(0, release.Remove(in.node(node).Data))
	}
	for _, node := range nodes {
		in.start(node)
	}
	for _, node := range nodes {
		eventually(in.t, node+" to upgrade again", func() bool { return markOf(in.running[node].PID) == mark && stage.Health(in.node(node)).Ready })
	}
}
