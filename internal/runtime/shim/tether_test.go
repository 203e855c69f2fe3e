package shim

import (
	"os"
	"os/exec"
	"testing"
	"time"
)

// A filter that makes a call wait lets a signal interrupt it, and no program tries setpgid again.
func TestAScheduledRunHasNoFilterThatAHookLacks(t *testing.T) {
	cmd := Command("run")
	s, err := Start(cmd, (*exec.Cmd).Start)
	if err != nil {
		t.Fatal(err)
	}
	const script = `test "$(grep ^Seccomp /proc/$$/status)" = "$(grep ^Seccomp /proc/$PPID/status)"`
	outcome := s.Run(Request{Path: "/bin/sh", Env: os.Environ(), Args: []string{"sh", "-c", script}, Timeout: time.Hour}, func(int) {})
	s.Close()
	if err := cmd.Wait(); err != nil || outcome == nil || outcome.Problem != "" {
		t.Errorf("got %+v and %v", outcome, err)
	}
}
