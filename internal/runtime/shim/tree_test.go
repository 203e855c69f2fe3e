package shim

import (
	"os"
	"os/exec"
	"testing"
)

func TestAContainerThatEndsBeforeItsRuntimeGivesItsStatus(t *testing.T) {
	// The runtime orphans a process, and goes on until that has ended.
	const runtime = `orphan=$(sh -c '(while kill -0 $$; do sleep 0.01; done; exit 3) >/dev/null & echo $!')
		while grep -q '^State:.[^Z]' /proc/$orphan/status; do sleep 0.01; done`
	cmd := Command("container")
	s, err := Start(cmd, (*exec.Cmd).Start)
	if err != nil {
		t.Fatal(err)
	}
	outcome := s.Run(Request{Kind: Container, Path: "/bin/sh", Env: os.Environ(), Args: []string{"sh", "-c", runtime}}, func(int) {})
	s.Close()
	if err := cmd.Wait(); err != nil || outcome == nil || outcome.Problem != "exit status 3" {
		t.Errorf("got %+v and %v", outcome, err)
	}
}
