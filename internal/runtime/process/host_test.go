package process

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

func TestOutputIsOneStreamHoweverItIsOpened(t *testing.T) {
	newRig(t).prints(script("a", `echo 1; echo 2 >/dev/stderr; echo 3 >/dev/stdout; echo 4 >&2`), "1\n2\n3\n4\n")
}

func TestAnAppHasAShortTMPDIRAndTheUsualUmask(t *testing.T) {
	defer unix.Umask(unix.Umask(0o077))
	r := newRig(t)
	r.prints(script("a", `umask; test ${#TMPDIR} -le 40 && touch $TMPDIR/f && echo $TMPDIR >$LODESTAR_DATA/temp`), "0022\n")
	if _, err := os.Lstat(strings.TrimSpace(string(must(os.ReadFile(r.Path("data", "web", "temp")))))); err == nil {
		t.Error("its TMPDIR is left")
	}
}

func TestAnAppsUserHasANameThatTheMachineDoesNotTrust(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	r.prints(script("a", `id -un; id -gn; test $(id -u $USER) = $(id -u) -a ~web = $HOME && echo $USER`), "lodestar-web\nlodestar-web\nweb\n")
	impostor := script("b", `id -un; id -u root`)
	impostor.App = "root"
	r.prepareFor("root", testRelease)
	r.prints(impostor, "lodestar-root\n0\n")
}

func TestFilesAndCommandsAreFilledIn(t *testing.T) {
	r := newRig(t)
	instance := script("a", `echo $(PORT) $(echo shell); cd $(LODESTAR_FILES); cat conf.d/a; stat -c %a conf.d/a`)
	instance.Spec.Port, instance.Spec.Files = 8080, map[string]spec.File{"conf.d/a": {Text: "$(GREETING) on $(PORT), $host\n"}}
	r.prints(instance, "8080 shell\nhi on 8080, $host\n400\n")
}

func TestVariablesArriveAsTyped(t *testing.T) {
	r := newRig(t)
	instance := script("a", "")
	instance.Spec.Command, instance.Spec.Resources.Memory = []string{"printenv", "store.mode", "IFS", "GOMAXPROCS"}, 64<<20
	instance.Env = map[string]string{"store.mode": "$(PORT) a\nb", "IFS": "x", "GOMAXPROCS": "7"}
	r.prints(instance, "$(PORT) a\nb\nx\n7\n")
}

// The test without root, which runs this too, has no control group.
func TestMemoryCountsWhatIsInUseAndAKillIsNamed(t *testing.T) {
	r := newRig(t)
	reserves := script("reserves", `sleep 1.5 | dd bs=1G of=/dev/null 2>/dev/null; echo $?`)
	reserves.Spec.Resources.Memory = 32 << 20
	r.prints(reserves, "0\n")
	uses := script("uses", `exec dd if=/dev/zero of=/dev/null bs=128M`)
	uses.Spec.Resources.Memory = 32 << 20
	r.Start(uses)
	if exit := r.awaitExit("uses"); !strings.Contains(exit.Problem, "out of memory") {
		t.Errorf("exit: %+v", exit)
	}
}

func TestVolumesAreReachedAsTheSpecSays(t *testing.T) {
	r := newRig(t)
	fresh, shared := filepath.Join(r.dir, "..", "fresh"), filepath.Join(r.dir, "..", "shared")
	for dir, mode := range map[string]os.FileMode{fresh: 0o755, shared: 0o777} {
		must(0, os.Mkdir(dir, mode))
		must(0, os.Chmod(dir, mode))
	}
	must(0, os.WriteFile(filepath.Join(shared, "f"), []byte("shared\n"), 0o644))
	instance := script("a", fmt.Sprintf(`cp %[1]s/f %[2]s && cat %[2]s/f; touch %[1]s/g 2>/dev/null || echo read-only`, shared, fresh))
	instance.Spec.Volumes = []spec.Volume{{Host: fresh}, {Host: shared, ReadOnly: true}}
	r.prints(instance, "shared\nread-only\n")

	instance.ID, instance.Spec.Devices = ownID("b"), []string{"/dev/absent"}
	r.Start(instance)
	if exit := r.awaitExit("b"); !exit.Refused || !strings.Contains(exit.Problem, "/dev/absent") {
		t.Errorf("exit: %+v", exit)
	}
}

func TestAnAppHasOnlyTheCapabilitiesThatItNeeds(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	instance := script("a", "grep CapEff /proc/self/status")
	r.prints(instance, "CapEff:\t0000000000000000\n")
	instance.ID, instance.Spec.Port, instance.Spec.Capabilities = ownID("b"), 81, []spec.Capability{"net_raw"}
	r.prints(instance, "CapEff:\t0000000000002400\n")
}

func TestANoexecMachineRefusesWhatItCannotRunAndSaysSo(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	if err := unix.Mount("hardened", r.Own("releases"), "tmpfs", unix.MS_NOEXEC, "mode=711"); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	defer func() { _ = unix.Unmount(r.Own("releases"), unix.MNT_DETACH) }()
	r.prepare(testRelease)
	r.Start(script("a", ""))
	if exit := r.awaitExit("a"); !exit.Refused || !strings.Contains(exit.Problem, "noexec") {
		t.Errorf("exit: %+v", exit)
	}
	interpreted := script("b", "")
	interpreted.Spec.Command = []string{"sh", "run", "echo runs"}
	r.prints(interpreted, "runs\n")
}

func TestAScriptAmongTheFilesCanBeRun(t *testing.T) {
	instance := script("a", `cd $(LODESTAR_FILES); start.d/tune; stat -c %a start.d/tune plain`)
	instance.Spec.Files = map[string]spec.File{"start.d/tune": {Text: "#!/bin/sh\necho tuned\n"}, "plain": {Text: "# a comment\n"}}
	newRig(t).prints(instance, "tuned\n500\n400\n")
}
