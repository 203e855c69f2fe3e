package rules

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func importsOf(t *testing.T, system, pattern string) string {
	list := exec.CommandContext(t.Context(), "go", "list", "-deps", pattern)
	list.Env = append(os.Environ(), "GOOS="+system)
	listed, err := list.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, listed)
	}
	return string(listed)
}

func TestTheClientLinksNoPatchEngine(t *testing.T) {
	if strings.Contains(importsOf(t, "linux", "lodestar/api"), "content/patch") {
		t.Error("api imports the patch engine, which belongs behind api.Sampler")
	}
}

// CI compiles for those systems. This finds the commonest mistake sooner.
func TestTheOperatorsProgramLeavesNodesToLinux(t *testing.T) {
	listed := importsOf(t, "windows", "lodestar/cmd/lodestar")
	for _, linuxOnly := range []string{"lodestar/internal/node\n", "lodestar/internal/lab/", "lodestar/internal/cluster/agent\n", "golang.org/x/sys/unix\n"} {
		if strings.Contains(listed, linuxOnly) {
			t.Errorf("the program for Windows imports %s; put what needs it behind //go:build linux", strings.TrimSpace(linuxOnly))
		}
	}
}
