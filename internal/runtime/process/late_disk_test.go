package process

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/shim"
)

// mountVariable is set for the half of the test that has no root. It names a mount point, and waits for a line.
const mountVariable = "TEST_ROOT_MOUNTS"

func TestWithoutRootARestoreNeverSeesALateDisk(t *testing.T) {
	if os.Getenv(mountVariable) != "" {
		restoreUnderALateDisk(t)
		return
	}
	cmd := withoutRoot(t, "-test.run", "^"+t.Name()+"$")
	// As under systemd, a mount reaches every namespace that has not made its own private.
	if err := unix.Mount(cmd.Dir, cmd.Dir, "", unix.MS_BIND, ""); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { must(0, unix.Unmount(cmd.Dir, unix.MNT_DETACH)) })
	must(0, unix.Mount("", cmd.Dir, "", unix.MS_SHARED, ""))
	cmd.Env = append(cmd.Env, mountVariable+"=1")
	answers, said := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StdoutPipe()))
	must(0, cmd.Start())
	line, _ := said.ReadString('\n')
	point, asks := strings.CutPrefix(strings.TrimSpace(line), "mount ")
	if asks {
		must(0, unix.Mount("disk", point, "tmpfs", 0, "mode=777"))
		must(fmt.Fprintln(answers))
		line, _ = said.ReadString('\n')
		must(0, unix.Unmount(point, unix.MNT_DETACH))
	}
	answers.Close()
	rest := must(io.ReadAll(said))
	if err := cmd.Wait(); err != nil {
		t.Fatalf("%v:\n%s%s", err, line, rest)
	}
	if !asks {
		tooltest.Lacks(t, "user namespaces without root")
	}
}

func restoreUnderALateDisk(t *testing.T) {
	if !shim.CanFreezeMounts() {
		return
	}
	r, answers := newRig(t), bufio.NewReader(os.Stdin)
	point, word := r.Path("data", "web", "wal"), r.Path("data", "web", "go")
	r.startRestore(`cd "$LODESTAR_DATA"; mkdir wal; until [ -e go ]; do sleep 0.01; done; echo old >wal/rows; id -u; grep CapEff /proc/self/status; rm go`)
	r.loop.Await(func() bool { return unix.Access(point, unix.F_OK) == nil })
	// A shim that is slow to look at the mounts.
	watcher := must(readRecord(r.Own("instances", ownID("a")), ownID("a"))).Shim
	must(0, unix.Kill(watcher, unix.SIGSTOP))
	fmt.Println("mount", point)
	must(answers.ReadString('\n'))
	must(0, os.WriteFile(word, nil, 0o644))
	r.loop.Await(func() bool { return unix.Access(word, unix.F_OK) != nil })
	written := must(os.ReadDir(point))
	must(0, unix.Kill(watcher, unix.SIGCONT))
	r.awaitExit("a")
	fmt.Println("unmount")
	must(io.ReadAll(answers))
	if len(written) > 0 {
		t.Error("it has written to that disk")
	}
	if got, want := string(must(os.ReadFile(r.LogPath("web", true)))), fmt.Sprintf("%d\nCapEff:\t%016d\n", os.Geteuid(), 0); got != want {
		t.Errorf("the restore says %q of itself, not %q", got, want)
	}
}
