package shim

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/procs"
	"lodestar/internal/platform/tooltest"
	"lodestar/internal/runtime/seccomp"
)

// startRun starts a script as a scheduled run. It gets the shim's id and a directory as its arguments.
func startRun(t *testing.T, script string) (dir string, outcome *Outcome) {
	cmd, dir := Command("run"), t.TempDir()
	s, err := Start(cmd, (*exec.Cmd).Start)
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	args := []string{"sh", "-c", script, strconv.Itoa(s.PID)}
	outcome = s.Run(Request{Path: "/bin/sh", Env: os.Environ(), Args: args, Dir: dir, Timeout: time.Hour, Signal: unix.SIGKILL}, func(int) {})
	_ = cmd.Wait() // it may have been killed
	return dir, outcome
}

// The process kills the shim itself, as the first thing that it does in its new group.
func TestAGroupThatHasJustBegunEndsWithTheShim(t *testing.T) {
	tooltest.Path(t, "perl")
	const last = `sh -c 'echo $$ >pid; kill -9 $0; exec sleep 600' $0`
	for name, script := range map[string]string{
		"the first":       "exec " + last,
		"a session":       "setsid " + last + " & wait",
		"a group":         "perl -e 'setpgrp; exec @ARGV' " + last + " & wait",
		"a parent's gift": `perl -e 'if ($child = fork) { setpgrp $child, $child; wait } else { 1 until getpgrp == $$; exec @ARGV }' ` + last + " & wait",
		"a daemon":        `setsid perl -e 'exit if fork; $leader = getpgrp; 1 while kill 0, $leader; system "setsid true"; exec @ARGV' ` + last + "; sleep 600",
	} {
		t.Run(name, func(t *testing.T) {
			dir, outcome := startRun(t, script)
			text, err := os.ReadFile(filepath.Join(dir, "pid"))
			pid, _ := strconv.Atoi(strings.TrimSpace(string(text)))
			if err != nil || outcome != nil {
				t.Fatalf("got %+v and %v", outcome, err)
			}
			// The kernel has sent its signal by the time that the shim can be waited for.
			left, lives := procs.Find(pid)
			if lives && !left.Zombie && !isDying(pid) {
				_ = left.Signal(unix.SIGKILL)
				t.Error("it has outlived the shim")
			}
		})
	}
}

// isDying reports whether a process has SIGKILL pending, or has gone.
func isDying(pid int) bool {
	status, err := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/status")
	_, rest, _ := strings.Cut(string(status), "ShdPnd:\t")
	mask, _, _ := strings.Cut(rest, "\n")
	pending, _ := strconv.ParseUint(mask, 16, 64)
	return err != nil || pending&(1<<(unix.SIGKILL-1)) != 0 || strings.Contains(string(status), "\nThreads:\t0")
}

func TestARunMayBeginAnyNumberOfGroups(t *testing.T) {
	tooltest.Root(t) // a shim hides its files
	_, outcome := startRun(t, `test $(ps -o sid= $$) = $$ || exit 2
		for i in $(seq 100); do setsid sh -c 'test $(cut -d" " -f6 /proc/$$/stat) = $$' || exit 3; done
		test $(ls /proc/$0/fd | wc -l) -lt 40`)
	if outcome == nil || outcome.Problem != "" {
		t.Errorf("got %+v", outcome)
	}
}

func TestUnderAnotherListenerARunStillBeginsGroups(t *testing.T) {
	cmd := Command("run")
	s, err := Start(cmd, func(cmd *exec.Cmd) error {
		return OnDoomedThread(func() error {
			if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
				return err
			}
			listener, err := seccomp.Listen(seccomp.Verdict(unix.SECCOMP_RET_ALLOW))
			if err == nil {
				go listener.Serve(func(seccomp.Call) {})
			}
			return cmd.Start()
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	outcome := s.Run(Request{Path: "/bin/sh", Env: os.Environ(), Args: []string{"sh", "-c", "setsid -w true"}, Timeout: time.Hour}, func(int) {})
	s.Close()
	if err := cmd.Wait(); err != nil || outcome == nil || outcome.Problem != "" {
		t.Errorf("got %+v and %v", outcome, err)
	}
}
