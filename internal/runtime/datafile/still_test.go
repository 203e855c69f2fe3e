package datafile

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/digest"
)

func TestAFileIsTakenOnlyOnceItsWriterHasStopped(t *testing.T) {
	for _, writing := range []time.Duration{patience / 2, 2 * patience} {
		synctest.Test(t, func(t *testing.T) {
			dir, content, done := t.TempDir(), []byte{}, make(chan struct{})
			go func() {
				defer close(done)
				for began := time.Now(); time.Since(began) < writing; time.Sleep(stillness * 2 / 7) {
					content = append(content, "row\n"...)
					if err := os.WriteFile(filepath.Join(dir, "dump"), content, 0o600); err != nil {
						t.Error(err)
					}
				}
			}()
			synctest.Wait()
			file, err := Open(dir, t.TempDir()).Snapshot(1, ".", "dump")
			if <-done; (err == nil) != (writing < patience) || err == nil && file.Sum != digest.Of(content) {
				t.Errorf("written for %v, it gave %d of %d bytes: %v", writing, file.Size, len(content), err)
			}
		})
	}
}
