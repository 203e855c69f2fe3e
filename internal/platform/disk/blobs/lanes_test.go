package blobs

import (
	"os"
	"testing"
	"time"

	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/disk/pace"
)

func TestAnUrgentBlobIsDurableWhileTheDiskIsBusyWithOthers(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir)
	busy, free := make(chan *os.File, 100), make(chan struct{})
	s.routine.pacer = pace.Over(func(file *os.File, _, _ int64) (time.Duration, error) {
		busy <- file
		<-free
		return 0, nil
	})
	put(t, s, "bulk", noise(1, 1<<20))
	bulk, urgent := make(chan error, 1), make(chan error)
	s.Sync(func(err error) { bulk <- err })
	draining := <-busy

	put(t, s, "later", noise(2, 1000))
	if s.routine.active.data == draining {
		t.Error("a blob joined the file that is being drained")
	}
	if err := s.Urgent().Put("fix", noise(3, 1000)); err != nil {
		t.Error(err)
	}
	s.Urgent().Sync(func(err error) { urgent <- err })
	err := <-urgent
	crashed := filestest.Crash(t, dir)
	close(free)
	if err != nil || <-bulk != nil {
		t.Fatal("a sync failed:", err)
	}
	holdsExactly(t, open(t, crashed), map[string][]byte{"fix": noise(3, 1000)})
	s.Delete("fix")
	holdsExactly(t, s, map[string][]byte{"bulk": noise(1, 1<<20), "later": noise(2, 1000)})
}
