package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

// The ground may have seen generation 2 run, but the override ends the request that would have told of that.
func TestOverrideWithOnlyAnOldDiskRunsNoHookAgain(t *testing.T) {
	s, old := leftBehind(t, 1)
	s.controllers[0].Disk().Restore(old)
	s.controllers[1].wipe()
	s.controllers[0].Start()
	s.controllers[1].Start()
	s.Run(time.Hour)
	// The site's standing checks would otherwise fail the test.
	s.starts, s.hooks = nil, nil
	clear(s.settled)
	equal(t, "the refusal", s.overrideAt(0), nil)
	s.Run(time.Hour)
	s.deploy(intent(2, "b"))
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if len(s.hooks) > 0 {
			return errors.New("the hook of generation 2 ran again")
		}
		return nil
	})
}
