package files_test

import (
	"strings"
	"testing"

	"lodestar/internal/platform/disk/files"
)

func TestAStoreThatANewerFormatHasOpenedIsRefused(t *testing.T) {
	dir := t.TempDir()
	for _, version := range []int{1, 1, 2, 2} {
		if err := files.CheckFormat(dir, version); err != nil {
			t.Fatal(err)
		}
	}
	if err := files.CheckFormat(dir, 1); err == nil || !strings.Contains(err.Error(), "has format 2") {
		t.Errorf("got %v", err)
	}
}
