package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugTheLogIsLostDuringARemovalThatIsThenCalledOff(t *testing.T) {
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.down = true // as if its hook failed
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
	s.wipeControllers()
	broken := manifests(3, "b", "APP=crash")
	broken.Abandon = true
	s.deploy(broken)
	s.Run(time.Hour)
	s.outside.down = false
	s.expect(3, message.Failed)
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if s.status().Healthy == 0 {
			return errors.New("the release that ran before the removal is not back")
		}
		return nil
	})
}
