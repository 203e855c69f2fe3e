package process

import (
	"bytes"
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/landlock"
	"lodestar/internal/runtime/shim"
)

func TestAnAgentWithoutRootSyncsADiskWithRootsDirectoryOnIt(t *testing.T) {
	needRoot(t)
	disk := t.TempDir()
	must(0, cmp.Or(os.Chmod(filepath.Dir(disk), 0o755), os.Chmod(disk, 0o755), os.Mkdir(filepath.Join(disk, "lost+found"), 0o700)))
	if err := shim.OnDoomedThread(func() error { return cmp.Or(unix.Setfsuid(4321), syncTree(disk)) }); err != nil {
		t.Error(err)
	}
}

func (r *rig) startRestore(command string, volumes ...spec.Volume) {
	restore := script("a", "")
	restore.Hook, restore.Restore, restore.Spec.Volumes = true, true, volumes
	restore.Spec.Restore = spec.Restore{From: "backup/dumps", Command: []string{"./run", command}}
	must(0, os.WriteFile(r.RestoreFile("web"), []byte("the restored rows"), 0o600))
	r.Start(restore)
}

func TestARestoreThatEndedWithNoAgentThereIsNotTakenForWhole(t *testing.T) {
	r := newRig(t)
	data := r.Path("data", "web")
	r.startRestore(`: >"$LODESTAR_DATA/half"; until [ -e "$LODESTAR_DATA/shutdown" ]; do sleep 0.01; done`)
	r.loop.Await(func() bool { return unix.Access(filepath.Join(data, "half"), unix.F_OK) == nil })
	r.Close()
	pid := must(readRecord(r.Own("instances", ownID("a")), ownID("a"))).Shim
	must(0, os.WriteFile(filepath.Join(data, "shutdown"), nil, 0o600))
	must(unix.Wait4(pid, nil, 0, nil))
	r.open()
	if exit := r.awaitExit("a"); !strings.Contains(exit.Problem, "may have been cut short") {
		t.Errorf("exit: %+v", exit)
	}
}

func TestWhatARestoreWroteToAVolumeIsOnItsDiskWhenItEnds(t *testing.T) {
	needRoot(t)
	image, volume := filepath.Join(t.TempDir(), "disk"), t.TempDir()
	must(0, cmp.Or(os.WriteFile(image, nil, 0o600), os.Truncate(image, 8<<20)))
	if err := cmp.Or(exec.Command("mkfs.ext4", "-q", image).Run(), exec.Command("mount", "-o", "loop", image, volume).Run()); err != nil {
		if exec.Command("losetup", "--find").Run() != nil || unix.Access("/dev/loop0", unix.W_OK) != nil {
			t.Skip("this machine has no loop devices")
		}
		tooltest.Lacks(t, "the right to mount a disk: "+err.Error())
	}
	defer func() { must(0, unix.Unmount(volume, unix.MNT_DETACH)) }()
	must(0, cmp.Or(os.Chmod(filepath.Dir(volume), 0o755), os.Chmod(volume, 0o777)))
	r := newRig(t)
	r.startRestore(`cp "$LODESTAR_RESTORE" `+volume, spec.Volume{Host: volume})
	if exit := r.awaitExit("a"); exit.Problem != "" || !bytes.Contains(must(os.ReadFile(image)), []byte("the restored rows")) {
		t.Errorf("the disk lacks the rows, after %+v", exit)
	}
}

// An agent without root has no mounts of its own, but Landlock grants the directory, and not its path.
func TestWithoutMountsOfItsOwnARestoreCannotWriteToADiskThatIsMountedWhileItRuns(t *testing.T) {
	if needRoot(t); !landlock.Available() {
		t.Skip("this kernel has no Landlock")
	}
	for _, below := range []string{"", "web"} {
		r := newRigWithoutMounts(t)
		data := r.Path("data", "web")
		r.startRestore(`cd "$LODESTAR_DATA"; : >half; until [ -e go ]; do sleep 0.01; done; cat "$LODESTAR_RESTORE" >"$LODESTAR_DATA/rows" || rm "$LODESTAR_DATA/rows"`)
		r.loop.Await(func() bool { return unix.Access(filepath.Join(data, "half"), unix.F_OK) == nil })
		hidden, rows, point := must(os.OpenRoot(data)), filepath.Join(data, "rows"), strings.TrimSuffix(data, below)
		if err := unix.Mount("disk", point, "tmpfs", 0, ""); err != nil {
			tooltest.Lacks(t, "the right to mount: "+err.Error())
		}
		t.Cleanup(func() { must(0, unix.Unmount(point, unix.MNT_DETACH)) })
		must(0, cmp.Or(os.MkdirAll(data, 0o700), os.WriteFile(rows, []byte("newer rows"), 0o600), os.Chown(data, 4321, -1), os.Chown(rows, 4321, -1)))
		must(0, cmp.Or(hidden.WriteFile("go", nil, 0o644), hidden.Close()))
		if exit := r.awaitExit("a"); exit.Problem == "" || string(must(os.ReadFile(rows))) != "newer rows" {
			t.Errorf("it has written to a disk on %s, and ended with %+v", point, exit)
		}
	}
}

// mountUnderRestore starts a restore that then runs a script, closes the runtime, and mounts a disk below the data.
func (r *rig) mountUnderRestore(t *testing.T, script string, before func(shim int)) (shim int, point string) {
	point = r.Path("data", "web", "wal")
	r.startRestore(`cd "$LODESTAR_DATA"; mkdir wal; ` + script)
	r.loop.Await(func() bool { return unix.Access(point, unix.F_OK) == nil })
	r.Close()
	shim = must(readRecord(r.Own("instances", ownID("a")), ownID("a"))).Shim
	before(shim)
	if err := unix.Mount("disk", point, "tmpfs", 0, ""); err != nil {
		must(0, unix.Kill(shim, unix.SIGCONT))
		r.open()
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { must(0, unix.Unmount(point, unix.MNT_DETACH)) })
	return shim, point
}

func TestWithNoAgentARestoreIsKilledWhenADiskIsMountedBelowItsData(t *testing.T) {
	needRoot(t)
	r := newRigWithoutMounts(t)
	shim, point := r.mountUnderRestore(t, "sleep 60; echo old >wal/rows", func(int) {})
	must(unix.Wait4(shim, nil, 0, nil))
	if len(must(os.ReadDir(point))) > 0 {
		t.Error("it has written to that disk")
	}
	r.open()
	r.awaitExit("a")
}

func TestLimitWithNoNamespaceARestoreStaysOffADiskThatItsShimHasYetToNotice(t *testing.T) {
	needRoot(t)
	r := newRigWithoutMounts(t)
	shim, point := r.mountUnderRestore(t, "until [ -e go ]; do sleep 0.01; done; echo old >wal/rows; rm go", func(shim int) {
		must(0, unix.Kill(shim, unix.SIGSTOP))
		must(unix.Wait4(shim, nil, unix.WUNTRACED, nil))
	})
	word := r.Path("data", "web", "go")
	must(0, os.WriteFile(word, nil, 0o644))
	r.loop.Await(func() bool { return unix.Access(word, unix.F_OK) != nil })
	must(0, unix.Kill(shim, unix.SIGCONT))
	must(unix.Wait4(shim, nil, 0, nil))
	written := len(must(os.ReadDir(point))) > 0
	r.open()
	r.awaitExit("a")
	knownbug.ShowsIf(t, written, "it has written to that disk")
}

func newRigWithoutMounts(t *testing.T) *rig {
	r := newRigAs(t, "4321")
	r.launcher.(*native).canMount = false
	must(0, cmp.Or(os.Chmod(filepath.Dir(t.TempDir()), 0o755), os.Chmod(filepath.Dir(r.dir), 0o755)))
	if barrier := outermostBarrier(r.Path(), 4321); barrier != "" {
		t.Skip("no app can enter " + barrier)
	}
	return r
}

func TestWithoutMountsOfItsOwnARestoreIsKilledWhenADiskIsMountedBelowItsData(t *testing.T) {
	needRoot(t)
	r := newRigWithoutMounts(t)
	point := r.Path("data", "web", "wal")
	r.startRestore(`trap 'echo old >"$LODESTAR_DATA/wal/rows"' TERM; mkdir "$LODESTAR_DATA/wal"; sleep 3600 & wait`)
	r.loop.Await(func() bool { return unix.Access(point, unix.F_OK) == nil })
	if err := unix.Mount("disk", point, "tmpfs", 0, ""); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	t.Cleanup(func() { must(0, unix.Unmount(point, unix.MNT_DETACH)) })
	if exit := r.awaitExit("a"); !strings.Contains(exit.Problem, "a disk was mounted") || len(must(os.ReadDir(point))) > 0 {
		t.Errorf("it has ended with %+v", exit)
	}
}
