package ondisk

import (
	"bytes"
	"errors"
	"testing"

	"lodestar/internal/content/filetree"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files/filestest"
)

func TestAReaderThatOverlooksDamageIsNotBelieved(t *testing.T) {
	for _, copies := range []int{1, 2} {
		site, data := newSite(t, 1), noise(1, 1_000_000)
		held := newSample(t, data)
		for _, controller := range site[:copies] {
			controller.plant(t, held)
		}
		filestest.Damage(t, site[0].config.Dir, data[500_000:][:64])
		var read []byte
		err := site[0].Read(held.ID(), func(files filetree.Tree) error {
			read, _ = files[files.Names()[0]].ReadAll(int64(len(data)))
			return nil
		})
		if copies == 1 && !errors.Is(err, release.ErrMissing) || copies == 2 && (err != nil || !bytes.Equal(read, data)) {
			t.Errorf("with %d copies: %v", copies, err)
		}
	}
}
