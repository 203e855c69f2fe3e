package process

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/protocol/spec"
)

// The test runs itself under strace, and prints a word where an agent would be told.
func TestARuntimeSyncsBeforeItAcknowledges(t *testing.T) {
	const traced = "LODESTAR_TEST_TRACED"
	if os.Getenv(traced) != "" {
		restoreAndPurge(t)
		return
	}
	t.Parallel()
	log := filepath.Join(t.TempDir(), "calls")
	strace := exec.CommandContext(t.Context(), tooltest.Path(t, "strace"), "-f", "-y", "--successful-only", "-e", "trace=fsync,syncfs,write,unlinkat", "-o", log,
		must(os.Executable()), "-test.run=^"+t.Name()+"$")
	strace.Env = append(os.Environ(), traced+"=1")
	if said, err := strace.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	calls := string(must(os.ReadFile(log)))
	for _, step := range []struct {
		lastChange, word string
		synced           []string
	}{
		{`"last`, "restored", []string{"data/web/table/rows", "data/web/table", "data/web", "data", "shared"}},
		{`"rows"`, "purged", []string{"data"}},
	} {
		before, _, _ := strings.Cut(calls, `"`+step.word)
		_, between, _ := strings.Cut(before, step.lastChange)
		for _, path := range step.synced {
			if !regexp.MustCompile(`sync(fs)?\(\d+<[^>]*/` + path + `>`).MatchString(between) {
				t.Errorf("the app's data was called %s with no sync of %s", step.word, path)
			}
		}
	}
}

func restoreAndPurge(t *testing.T) {
	r := newRig(t)
	must(0, unix.Prctl(unix.PR_SET_DUMPABLE, 1, 0, 0, 0)) // a runtime without root hides its memory and its files from its user, and so from strace
	top := t.TempDir()
	must(0, os.Chmod(filepath.Dir(top), 0o755))
	volume := openDir(top, "shared")
	r.startRestore(`cd "$LODESTAR_DATA" && mkdir table && echo first >`+volume+`/index && echo last >table/rows`, spec.Volume{Host: volume})
	if exit := r.awaitExit("a"); exit.Problem != "" {
		t.Fatal(exit.Problem)
	}
	fmt.Println("restored")
	purged := false
	r.Purge("web", func(err error) { purged = must(true, err) })
	r.loop.Await(func() bool { return purged })
	fmt.Println("purged")
}
