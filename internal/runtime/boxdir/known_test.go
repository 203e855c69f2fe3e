package boxdir

import (
	"slices"
	"testing"

	"lodestar/internal/platform/knownbug"
)

// Release 3.0 takes only the files that are in the folder itself.
func TestKnownBugTheThirdReleaseFindsTheFilesThatWaitedAtAPurge(t *testing.T) {
	t.Parallel()
	m := newMachine(t)
	m.put("dump", "old")
	must(0, m.purge(box.App, nil))
	knownbug.ShowsIf(t, !slices.Contains(m.left(), "dump"), "the file is in a hidden directory")
}
