package datafile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/internal/content/digest"
)

func TestAFileThatIsRewrittenIsTakenOnlyOnceItsWriterHasStopped(t *testing.T) {
	for _, writing := range []time.Duration{patience / 2, 2 * patience} {
		synctest.Test(t, func(t *testing.T) {
			dir, content, done := t.TempDir(), []byte{}, make(chan struct{})
			go func() {
				defer close(done)
				for began := time.Now(); time.Since(began) < writing; time.Sleep(stillness * 2 / 7) {
					content = append(fmt.Appendln(nil, len(content)), content...)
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

// A store to a mapped page that is already dirty changes neither size nor time.
func TestAFileThatChangesUnderTheSameTimeIsReadAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		write := func(content string) {
			path := filepath.Join(dir, "dump")
			if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0))); err != nil {
				t.Error(err)
			}
		}
		write("new old")
		time.AfterFunc(stillness/2, func() { write("new new") })
		if file, err := Open(dir, t.TempDir()).Snapshot(1, ".", "dump"); err != nil || file.Sum != digest.Of([]byte("new new")) {
			t.Errorf("got %+v and %v", file, err)
		}
	})
}

func TestAFileThatGrowsIsTakenWholeIfItSoonEndsAndOtherwiseAsFarAsItHasCome(t *testing.T) {
	for _, writing := range []time.Duration{patience / 2, 2 * patience} {
		synctest.Test(t, func(t *testing.T) {
			dir, done := t.TempDir(), make(chan struct{})
			log, err := os.Create(filepath.Join(dir, "log"))
			if err != nil {
				t.Fatal(err)
			}
			defer log.Close()
			var content bytes.Buffer
			go func() {
				defer close(done)
				for began := time.Now(); time.Since(began) < writing; time.Sleep(stillness * 2 / 7) {
					fmt.Fprintln(io.MultiWriter(log, &content), content.Len())
				}
			}()
			synctest.Wait()
			file, err := Open(dir, t.TempDir()).Snapshot(1, ".", "log")
			<-done
			if file.Growing != (writing > patience) {
				t.Errorf("written for %v, Growing is %v", writing, file.Growing)
			}
			if whole := file.Size == int64(content.Len()); err != nil || file.Size == 0 || whole != (writing < patience) || file.Sum != digest.Of(content.Bytes()[:file.Size]) {
				t.Errorf("written for %v, it gave %d of %d bytes: %v", writing, file.Size, content.Len(), err)
			}
		})
	}
}
