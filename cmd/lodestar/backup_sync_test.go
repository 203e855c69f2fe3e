package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
)

func TestABackupAndAMirrorSyncBeforeTheySucceedOrDelete(t *testing.T) {
	t.Parallel()
	strace, s, root := tooltest.Path(t, "strace"), newStation(t), must(filepath.EvalSymlinks(t.TempDir()))
	check := func(deletions int, args ...string) {
		t.Helper()
		output := filepath.Join(t.TempDir(), "trace")
		const calls = "trace=write,pwrite64,fsync,fdatasync,?renameat,renameat2,mkdirat,unlinkat"
		launch(t, []string{strace, "-f", "-y", "-z", "-s0", "-e", "signal=none", "-e", calls, "-o", output, must(os.Executable())}, s.env, args...).exits(0)
		trace := string(must(os.ReadFile(output)))
		if deleted, err := replaySyncs(trace, root); err != nil || deleted != deletions {
			t.Errorf("%v deleted %d files: %v\n%s", args, deleted, err, trace)
		}
		for _, sync := range []string{`fsync\(.*\.draft-`, `fsync\(\d+<` + regexp.QuoteMeta(root) + `(/mirror)?>`} {
			if _, err := replaySyncs(regexp.MustCompile(sync).ReplaceAllString(trace, ""), root); err == nil {
				t.Errorf("%v would pass without %s", args, sync)
			}
		}
	}
	mirror := filepath.Join(root, "mirror")
	s.run("deploy --cluster moon -f "+writeApp(t, 1), 0)
	check(0, "backup", filepath.Join(root, "ground.bak"))
	check(0, "backup", "--mirror", mirror)

	s.run("deploy --cluster moon -f "+writeApp(t, 2), 0)
	for _, pattern := range []string{"releases/*", "store/*/*"} {
		kept := must(filepath.Glob(filepath.Join(mirror, pattern)))[0]
		write(t, kept[:len(kept)-16]+strings.Repeat("0", 16), "of a release that has expired")
	}
	check(2, "backup", "--mirror", mirror)
}

var (
	callOnFile = regexp.MustCompile(`^\d+ +(\w+)\(\d+<([^>]*)>`)
	callOnName = regexp.MustCompile(`^\d+ +(\w+)\(AT_FDCWD[^"]*"([^"]*)"(?:, AT_FDCWD[^"]*"([^"]*)")?`)
)

// replaySyncs reads what strace saw under a directory. It fails if a power cut could have left a name without
// its bytes, a manifest or a ledger without what it lists, or a deletion without the ledger that allowed it.
func replaySyncs(trace, root string) (deleted int, _ error) {
	unsynced, named := map[string]bool{}, 0
	lost := func(when string) error {
		return fmt.Errorf("%s, it had not synced %v", when, slices.Sorted(maps.Keys(unsynced)))
	}
	isDraft := func(path string) bool { return strings.HasPrefix(filepath.Base(path), ".draft-") }
	syncedBut := func(dir string) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(unsynced)), func(path string) bool { return path != dir && !isDraft(path) })
	}
	for line := range strings.Lines(trace) {
		call := append(callOnFile.FindStringSubmatch(line), callOnName.FindStringSubmatch(line)...)
		if call == nil || !strings.HasPrefix(call[2], root) || strings.Contains(call[2], "/writer/") { // that holds only empty files
			continue
		}
		switch path := call[2]; call[1] {
		case "write", "pwrite64":
			unsynced[path] = true
		case "fsync", "fdatasync":
			delete(unsynced, path)
		case "mkdirat":
			unsynced[filepath.Dir(path)] = true
		case "renameat", "renameat2":
			if isChunk := strings.Contains(call[3], "/store/"); unsynced[path] || !isChunk && !syncedBut("") {
				return deleted, lost("as it named " + call[3])
			}
			unsynced[filepath.Dir(call[3])], named = true, named+1
		case "unlinkat":
			if delete(unsynced, path); isDraft(path) {
				continue
			} else if named == 0 || !syncedBut(filepath.Dir(path)) {
				return deleted, lost("as it deleted " + path)
			}
			unsynced[filepath.Dir(path)], deleted = true, deleted+1
		}
	}
	if named == 0 || !syncedBut("") {
		return deleted, lost(fmt.Sprintf("at its exit, with %d files written", named))
	}
	return deleted, nil
}
