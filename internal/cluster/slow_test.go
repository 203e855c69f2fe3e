package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

// deployWithTwo has one controller dead, one slow, and one restarted, so that they need a new epoch.
func deployWithTwo(t *testing.T, slow int, each time.Duration, restarted int) error {
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.controllers[2].Kill()
	s.controllers[slow].Disk().SetSyncTime(each)
	s.controllers[restarted].Kill()
	s.controllers[restarted].Start()
	s.deploy(intent(2, "b"))
	if !s.RunUntil(time.Hour, func() bool { return s.status().Generation == 2 && s.status().State == message.Running }) {
		return errors.New("the deploy has not run after an hour")
	}
	return nil
}

func TestTwoLoneControllersGoOnThoughOneHasASlowDisk(t *testing.T) {
	t.Parallel()
	for _, each := range []time.Duration{500 * time.Millisecond, 1400 * time.Millisecond, 2 * time.Second, 3 * time.Second, 5 * time.Second, 8 * time.Second, 12 * time.Second, 25 * time.Second, 45 * time.Second} {
		for slow := range 2 {
			for restarted := range 2 {
				if err := deployWithTwo(t, slow, each, restarted); err != nil {
					t.Errorf("with syncs of %v on %d, and %d restarted: %v", each, slow, restarted, err)
				}
			}
		}
	}
}

func TestTwoLoneControllersGoOnThoughTheFirstTakesEightSecondsToSync(t *testing.T) {
	t.Parallel()
	if err := deployWithTwo(t, 0, 8*time.Second, 0); err != nil {
		t.Error(err)
	}
}
