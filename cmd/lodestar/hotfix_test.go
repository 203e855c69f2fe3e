package main

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"
)

// hotfixApp writes an app whose command is named after its code, so that it cannot start on other files.
func hotfixApp(t *testing.T, dir, code, mode string) string {
	t.Helper()
	write(t, filepath.Join(dir, code, code+".sh"), "echo running "+code+" $MODE; exec sleep 600")
	return write(t, filepath.Join(dir, "hello.yaml"), fmt.Sprintf(
		"metadata: {name: hello}\nspec:\n  artifact: %s\n  command: [sh, %[1]s.sh]\n  env: {MODE: %s}\n  targets: {clusters: [moon]}\n  %s\n", code, mode, neverLate))
}

func TestAHotfixPassesAnUpgradeByEveryWayIn(t *testing.T) {
	t.Parallel()
	s, dir := newStationOf(t, "1GB"), t.TempDir()
	s.startMoon()
	s.run("deploy -f "+hotfixApp(t, dir, "old", "open"), 0)
	s.run("wait hello", 0)
	// The upgrade takes far longer than the test.
	slow := "#metered 1 2\na contact +0 +864000 1 2 1000\na range +0 +864000 1 2 0\n"
	s.run("contacts apply --merge "+write(t, filepath.Join(dir, "slow.ionrc"), slow), 0)
	model := make([]byte, 40<<20)
	rand.Read(model)
	write(t, filepath.Join(dir, "new", "model"), string(model))
	s.run("deploy -f "+hotfixApp(t, dir, "new", "open"), 0)

	file := hotfixApp(t, dir, "new", "shut")
	s.run("deploy --dry-run --priority urgent -f "+file, 0, "a hotfix would put these settings", "lodestar deploy --file="+file+" --hotfix running")
	s.run("deploy --dry-run --hotfix running -f "+file, 0, "would be generation 4", "hotfix, as generation 3", "env.MODE, on the running release")
	s.run("apply --hotfix running -f "+file, 0, "hotfix, as generation 3")
	s.run("wait hello --generation 3", 0)
	s.shows("logs hello --cluster moon --wait", "running old shut")

	write(t, filepath.Join(dir, "fix", "old.sh"), "echo running fixed $MODE; exec sleep 600")
	s.run("deploy --hotfix "+filepath.Join(dir, "nowhere")+" -f "+file, 2, "running or an artifact")
	s.run("deploy --hotfix "+filepath.Join(dir, "fix")+" -f "+file, 0, "Saved generation 6")
	s.run("wait hello --generation 5", 0)
	s.shows("logs hello --cluster moon --wait", "running fixed shut")

	s.run("rollback hello --cluster moon --dry-run", 0, "lodestar rollback hello --cluster=moon --hotfix running")
	s.run("rollback hello --cluster moon --hotfix running", 0, "Saved generation 8", "back to generation 4")
	before := s.run("history hello -o json", 0, `"hotfix": true`)
	s.run("wait hello --generation 7", 0, before[strings.LastIndex(before, `"release": "`)+len(`"release": "`):][:12])

	b := s.console()
	b.goTo("d", "Deploy")
	b.choose("spec", write(t, filepath.Join(dir, "got.yaml"), s.run("get hello", 0)))
	b.sees("This would be generation 9")
	b.fill("Priority", kb.ArrowUp)
	b.sees("Choose a hotfix")
	b.fill("Hotfix", kb.ArrowDown)
	b.sees("First comes its hotfix, as generation 9")
	b.press("Deploy generation 10")
	b.sees("deploy, hotfix")
}

func TestAFixOfOneLargeProgramIsToldByItsPatches(t *testing.T) {
	t.Parallel()
	s, dir := newStationOf(t, "1GB"), t.TempDir()
	s.startMoon()
	// Each build moves the program's addresses, so no two have a chunk in common.
	build := func(folder string, code []byte, addresses byte) string {
		program := slices.Clone(code)
		for at := 0; at < len(program); at += 500 {
			program[at] = addresses
		}
		write(t, filepath.Join(dir, folder, "app.sh"), "exec sleep 600")
		return filepath.Dir(write(t, filepath.Join(dir, folder, "program"), string(program)))
	}
	file, versions := hotfixApp(t, dir, "app", "open"), make([][]byte, 3)
	for i := range versions {
		versions[i] = make([]byte, 100<<10)
		rand.Read(versions[i])
		if build("app", versions[i], 0); i < 2 {
			s.run("deploy -f "+file, 0)
			s.run("wait hello", 0)
		}
	}
	later := " --at " + time.Now().Add(24*time.Hour).UTC().Format(time.RFC3339)
	s.run("deploy -f "+file+later, 0)
	for i, misfits := range []bool{true, false} {
		if said := s.run("deploy -f "+file+later+" --hotfix "+build("fix", versions[i], 1), 0); strings.Contains(said, "newer code runs") != misfits {
			t.Errorf("of a fix of version %d, it says: %s", i+1, said)
		}
	}
}
