package release_test

import (
	"errors"
	"os"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAFileIsPulledUnderAStricterUmaskThanItsClone(t *testing.T) {
	dir := checkOut(t, 0o022, ".git/config")
	cloned := manifestAt(t, dir)
	if err := os.Chmod(dir+"/app/site/index.html", 0o666&^0o027); err != nil {
		t.Fatal(err)
	}
	knownbug.Shows(t, func() error {
		if !cloned.DiffersOnlyByCheckout(manifestAt(t, dir).ID()) {
			return errors.New("the same commit counts as a change")
		}
		return nil
	})
}
