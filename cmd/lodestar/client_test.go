package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestAProgramInAnotherModuleDeploysThroughTheClient(t *testing.T) {
	t.Parallel()
	module, artifact := t.TempDir(), t.TempDir()
	must(0, os.CopyFS(module, os.DirFS("../../api/example")))
	requirements := strings.Replace(string(must(os.ReadFile("../../go.mod"))), "module lodestar", "module outside", 1)
	write(t, filepath.Join(module, "go.mod"), requirements+"\nrequire lodestar v0.0.0\nreplace lodestar => "+must(filepath.Abs("../.."))+"\n")
	write(t, filepath.Join(module, "go.sum"), string(must(os.ReadFile("../../go.sum"))))
	compiler := launch(t, []string{tooltest.Path(t, "go")}, nil, "build", "-C", module, "-o", "example")
	<-compiler.Done
	compiler.exits(0)

	o := operateLab(t, "hello", nil)
	write(t, filepath.Join(artifact, "run.sh"), "echo from outside; exec sleep 600\n")
	printed := launch(t, []string{filepath.Join(module, "example")}, environment(o.dir), "hello", "mars", artifact, "sh", "run.sh").exits(0)
	if want := "mars: generation 1 is running\n"; printed != want {
		t.Fatalf("it printed %q, not %q", printed, want)
	}
	o.logs("from outside")
}
