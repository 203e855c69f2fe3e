package main

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/procs"
	"lodestar/internal/platform/tooltest"
)

// bind mounts one directory on another, and lets later mounts there spread, as they do under systemd.
func bind(t *testing.T, source, target string) (unmount func()) {
	t.Helper()
	must(0, os.MkdirAll(target, 0o700))
	if err := syscall.Mount(source, target, "", syscall.MS_BIND, ""); err != nil {
		tooltest.Lacks(t, "the right to mount: "+err.Error())
	}
	unmount = func() { _ = syscall.Unmount(target, syscall.MNT_DETACH) } // the test may have done that
	t.Cleanup(unmount)
	must(0, syscall.Mount("", target, "", syscall.MS_SHARED, ""))
	return unmount
}

// operateTwin has a file whose restore waits, for an app that is yet to be deployed.
func operateTwin(t *testing.T) operator {
	o := operateLab(t, "notes", nil)
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/unused": nil}, "artifact: f, "+restoringApp))
	o.keep("monday", "wait for these rows")
	o.app = "twin"
	return o
}

func TestADiskThatReturnsWithHalfARestoreIsNotServed(t *testing.T) {
	t.Parallel()
	o := operateTwin(t)
	disks, unmount := map[string]string{}, map[string]func(){}
	for _, parent := range o.find("data") {
		dir := filepath.Join(parent, "twin")
		disks[dir] = t.TempDir()
		unmount[dir] = bind(t, disks[dir], dir)
	}
	o.run(0, "deploy", "--cluster", "mars", "-f", o.file(imagetest.Files{"f/unused": nil}, "artifact: f, "+restoringApp))
	dir := filepath.Dir(o.awaitFile("data/twin/pid", "\n"))
	unmount[dir]()
	endTry(t, filepath.Join(disks[dir], "pid"))
	o.awaitFile("data/twin/pid", "\n")
	write(t, filepath.Join(dir, "go"), "")
	o.run(0, "wait", "twin")

	bind(t, disks[dir], dir)
	o.run(0, "restart", "twin", "--cluster", "mars")
	served := filepath.Join(disks[dir], "served")
	eventually(t, "a doubt", func() bool { return exists(served) || strings.Contains(o.run(0, "alerts"), "data-in-doubt") })
	if exists(served) {
		t.Error("it started on half a restore")
	}
	o.says(0, "unmount", "alerts")
}

func TestAdoptStartsOnDataThatHasReplacedHalfARestoreOnAMountPoint(t *testing.T) {
	t.Parallel()
	o := operateTwin(t)
	for _, parent := range o.find("data") {
		bind(t, t.TempDir(), filepath.Join(parent, "twin"))
	}
	o.run(0, "deploy", "--cluster", "mars", "-f", o.file(imagetest.Files{"f/unused": nil}, "artifact: f, "+strings.Replace(restoringApp, "grep -q fail", "grep -q wait", 1)))
	rows := o.awaitFile("data/twin/rows", "half")
	shows(t, environment(o.dir), []string{"status", "twin", "-o", "json"}, "half a restore")
	must(0, os.Rename(write(t, rows+".new", "by hand"), rows))
	o.run(0, "data", "adopt", "twin", "--cluster", "mars", "--machine", machineOf(rows))
	o.awaitFile("data/twin/served", "served by hand")
}

func TestAFileThatARestoreWroteGoesHomeThoughItsAppNeverRuns(t *testing.T) {
	t.Parallel()
	o := operateTwin(t)
	o.run(0, "deploy", "--cluster", "mars", "-f", o.file(imagetest.Files{"f/unused": nil}, `artifact: f, stateful: true, outbox: {logs: }, command: [sleep, "600"],
  restore: {from: notes/copies, command: [sh, -c, 'echo why >"$LODESTAR_OUTBOX/logs/failure"; exit 1']}`))
	o.awaitFile("volumes/twin/%outbox/logs", "")
	shows(t, environment(o.dir), []string{"outbox", "list", "twin/logs"}, "failure")
}

// endTry kills the command of restoringApp that has written its number to a file.
func endTry(t *testing.T, pid string) {
	t.Helper()
	eventually(t, "the end of a try", func() bool {
		text, _ := os.ReadFile(pid) // it is being rewritten
		number, _ := strconv.Atoi(strings.TrimSpace(string(text)))
		// Until the next try begins, the file has the number of the last, which may be anyone's by now.
		try, found := procs.Find(number)
		written, err := os.Stat(pid)
		return found && err == nil && try.Age()+time.Second > time.Since(written.ModTime()) && try.Signal(syscall.SIGKILL) == nil
	})
}

func TestARestoreDoesNotWriteToADiskThatIsMountedWhileItRuns(t *testing.T) {
	t.Parallel()
	o := operateTwin(t)
	for _, parent := range o.find("data") {
		bind(t, parent, parent)
	}
	built := imagetest.Image{Name: "notes:1", Layers: [][]byte{imagetest.Shell(t)}}
	files := imagetest.Files{"f/unused": nil, "notes.tar": imagetest.Layout(built).Tar()}
	byFullPath := strings.ReplaceAll(restoringApp, ">rows", `>"$LODESTAR_DATA/rows"`)
	for runtime, artifact := range map[string]string{"process": "f", "container": "notes.tar"} {
		o.app = runtime
		o.run(0, "deploy", "--cluster", "mars", "-f", o.file(files, "runtime: "+runtime+", artifact: "+artifact+", "+byFullPath))
		dir, disk := filepath.Dir(o.awaitFile("data/"+o.app+"/pid", "\n")), t.TempDir()
		hidden := must(os.OpenRoot(dir))
		rows := write(t, filepath.Join(disk, "rows"), "newer rows")
		must(0, os.Chmod(rows, 0o666)) // as if it were the app's
		bind(t, disk, dir)
		must(0, hidden.WriteFile("go", nil, 0o644))
		hidden.Close()
		o.awaitFile("data/"+o.app+"/served", "served")
		if text := string(must(os.ReadFile(rows))); text != "newer rows" {
			t.Errorf("a %s left %q on the disk", runtime, text)
		}
	}
}

func TestAnAppCanWriteToWhatItsRestoreCopied(t *testing.T) {
	t.Parallel()
	o := operateTwin(t)
	o.settles(1, 0, "deploy", "-f", o.file(imagetest.Files{"f/unused": nil}, `artifact: f, stateful: true, rollout: {deadline: 5h},
  command: [sh, -ec, 'echo more >>"$LODESTAR_DATA/rows"; exec sleep 600'],
  restore: {from: notes/copies, command: [cp, $(LODESTAR_RESTORE), $(LODESTAR_DATA)/rows]}`))
}
