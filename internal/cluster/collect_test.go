package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/replica"
)

func TestAControllerDeletesNothingUntilItsLogHasCaughtUp(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	s.install(intent(1, "a"))
	s.powerCut()
	unknown := releaseOf("named by an entry that is not applied yet")
	for _, c := range s.controllers {
		c.whole[unknown] = true
		c.Disk().SetSyncTime(time.Second)
	}
	s.startAll()
	first := s.controllers[0]
	s.await("the log to start", func() bool { return first.Replica().Phase == replica.Running })
	if s.Run(500 * time.Millisecond); first.Replica().Led() || !first.Has(unknown) {
		t.Fatalf("at %+v, the release is kept: %v", first.Replica(), first.Has(unknown))
	}
	s.await("the collection", func() bool { return !first.Has(unknown) })
}
