package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/landlock"
	"lodestar/internal/runtime/shim"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func needRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		tooltest.Lacks(t, "root")
	}
}

func (r *rig) userOf(app string) account { return must(r.launcher.(*native).accounts.of(app)) }

// prints runs a script of the app web to its end.
func (r *rig) prints(instance agent.Instance, want string) {
	r.t.Helper()
	r.Start(instance)
	exit := r.awaitExit(instance.ID)
	if got := string(must(os.ReadFile(r.LogPath(instance.App, instance.Hook)))); got != want {
		r.t.Errorf("%s: got %q and %+v, want %q", instance.ID, got, exit, want)
	}
}

// checkApart has two apps run one release, and one of them look for what is not its own.
func checkApart(t *testing.T, user string) {
	r := newRigAs(t, user)
	if !r.launcher.(*native).hasLandlock && !IsAppUser(r.userOf("web").uid) {
		t.Skip("this kernel has no Landlock")
	}
	keys := filepath.Join(r.dir, "..", "keys")
	must(0, os.WriteFile(keys, []byte("the node's"), 0o600))
	db := script("db", `cat private >"$LODESTAR_DATA/f" && cp private "$TMPDIR/f" && echo up && exec sleep 100`)
	db.App, db.Env["PASSWORD"] = "db", "sesame"
	r.prepareFor("db", testRelease)
	r.Start(db)
	r.awaitHealth("db", true)
	r.loop.Await(func() bool { return string(must(os.ReadFile(r.LogPath("db", false)))) == "up\n" })

	pid := r.live[ownID("db")].PID
	others := []string{
		keys, r.Path("data", "db", "f"), r.Path("tmp", "db", "f"), r.LogPath("db", false), r.Own("instances", ownID("db")),
		filepath.Join(r.ReleaseFor("db", testRelease), "run"), fmt.Sprintf("/proc/%d/environ", pid), fmt.Sprintf("/proc/%d/cwd/run", pid),
		fmt.Sprintf("/proc/%d/environ", os.Getpid()),
	}
	looks := `for f in ` + strings.Join(others, " ") + `; do
		{ head -c1 $f || true >>$f || ln $f "$LODESTAR_DATA/link"; } >/dev/null 2>&1 && echo "reached $f"; done
		ln -s run ` + r.LogPath("web", false) + `.link 2>/dev/null && echo "it can plant links where the agent reads logs"
		mkdir -p "$LODESTAR_DATA/d" && cp private "$TMPDIR" && mv "$TMPDIR/private" "$LODESTAR_DATA/d" && cat "$LODESTAR_DATA/d/private" >>/dev/stdout`
	r.prints(script("instance", looks), "mine\n")
	r.prints(hook("hook", looks), "mine\n")
	if left := must(os.ReadDir(r.Path("tmp"))); len(left) != 1 {
		t.Errorf("the temporary directories are %v", left)
	}
}

func hook(id, text string) agent.Instance {
	instance := script(id, "")
	instance.Hook, instance.Spec.Hooks.BeforeRollout = true, []string{"./run", text}
	return instance
}

func TestAppsReachNothingOfEachOthersOrTheNodes(t *testing.T) { checkApart(t, "") }

func TestAppsThatAreGivenOneUserAreKeptApartToo(t *testing.T) {
	needRoot(t)
	checkApart(t, "4321")
}

// withoutRoot is a run of this package's tests as nobody, in a directory of their own.
func withoutRoot(t *testing.T, args ...string) *exec.Cmd {
	needRoot(t)
	dir := must(os.MkdirTemp("/tmp", "unprivileged"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	program := filepath.Join(dir, "test")
	must(0, os.WriteFile(program, must(os.ReadFile(must(os.Executable()))), 0o755))
	must(0, os.Chown(dir, nobody, nobody))
	cmd := exec.CommandContext(t.Context(), program, args...)
	cmd.Dir, cmd.Env = dir, []string{"PATH=/usr/bin:/bin", "TMPDIR=" + dir}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	return cmd
}

func TestAllOfThisHoldsWithoutRoot(t *testing.T) {
	if output, err := withoutRoot(t).CombinedOutput(); err != nil {
		t.Errorf("%v:\n%s", err, output)
	}
}

func TestWithNoWayToKeepAppsApartNoneStartsUnlessTheyAreTrusted(t *testing.T) {
	r := newRig(t)
	launcher := r.launcher.(*native)
	launcher.hasLandlock, launcher.accounts.register = false, ""
	r.Start(script("refused", ""))
	if exit := r.awaitExit("refused"); !strings.Contains(exit.Problem, "no Landlock") {
		t.Errorf("exit: %+v", exit)
	}
	launcher.config.User = "chosen"
	r.prints(script("trusted", "cat private"), "mine\n")
}

func TestAppsWhoseNamesCollideGetTwoUsersAndKeepThem(t *testing.T) {
	all := accounts{register: t.TempDir()}
	usual := must(accounts{register: t.TempDir()}.of("web"))
	must(0, os.Symlink("earlier", filepath.Join(all.register, strconv.Itoa(usual.uid))))
	first := must(all.of("web"))
	if first == usual || !IsAppUser(first.uid) || must(all.of("web")) != first {
		t.Errorf("beside %v it got %v, and then %v", usual, first, must(all.of("web")))
	}
}

func TestAnAppFromBeforeOwnUsersKeepsItsDataThroughAHookAndAnUpgrade(t *testing.T) {
	needRoot(t)
	r := newRig(t)
	must(0, r.config.Install(testRelease, r.Release(testRelease), nobody, nobody))
	old := script("old", `umask 077; mkdir "$LODESTAR_DATA/d"; echo kept >"$LODESTAR_DATA/d/f"; exec sleep 100`)
	old.Spec.Health.Exec = []string{"./run", `cat private "$LODESTAR_DATA/d/f"`}
	r.supervise(&instance{record: record{Instance: old}})
	r.awaitHealth("old", true)
	r.Close()

	r.open()
	const looks = `id -u; cat private "$LODESTAR_DATA/d/f"`
	r.prints(hook("beside it", looks), "65534\nmine\nkept\n")
	if err := r.launcher.Check(t.Context(), r.live[ownID("old")].launch()); err != nil {
		t.Errorf("after the hook, the old instance has lost its files: %v", err)
	}
	r.Stop("old")
	r.awaitExit("old")
	r.prints(script("new", looks), fmt.Sprintf("%d\nmine\nkept\n", r.userOf("web").uid))
}

// Making the rules for a crowded directory makes the shim collect its garbage,
// which must not close the file that the command is about to be given.
func TestAHealthCommandCanPrintHoweverLongItsConfinementTakes(t *testing.T) {
	if !landlock.Available() {
		t.Skip("this kernel has no Landlock")
	}
	crowded := t.TempDir()
	for i := range 20_000 {
		must(0, os.Symlink("nowhere", filepath.Join(crowded, strconv.Itoa(i))))
	}
	for range 5 {
		request := shim.Request{Path: "/bin/sh", Args: []string{"sh", "-c", "echo well"}, Landlock: &landlock.Rules{Hidden: []string{filepath.Join(crowded, "keys")}}}
		if err := shim.RunCheck(t.Context(), shim.Command("check"), (*exec.Cmd).Start, request); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnInstanceThatSharesItsUserSignalsOnlyItsOwn(t *testing.T) {
	needRoot(t)
	r, other := newRigAs(t, "4321"), exec.Command("sleep", "600")
	other.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 4321, Gid: 4321}}
	must(0, other.Start())
	defer func() { _, _ = other.Process.Kill(), other.Wait() }()
	try := fmt.Sprintf("kill -0 %d 2>/dev/null && echo other; sleep 600 & kill $! && echo own", other.Process.Pid)
	r.prints(script("instance", try), map[bool]string{false: "other\nown\n", true: "own\n"}[landlock.ScopesSignals()])
	r.prints(hook("hook", try), "other\nown\n")
}
