package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugADeployFailsJustAfterARemovalWasCalledOff(t *testing.T) {
	s := newSite(t, 1, 4)
	s.install(manifests(1, "a"))
	s.outside.down = true // as if its hook failed
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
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

func TestKnownBugAnAppNeedsARollbackThatItsClusterSkipped(t *testing.T) {
	s, user := newSite(t, 1, 3), intent(1, "a")
	// Generation 3 returned to 1 as well. It and 4 were superseded on their way.
	back := service(5, "VERSION=0")
	back.Rollback, back.Origin = true, 1
	for _, next := range []message.Intent{service(1, "VERSION=0"), service(2, "VERSION=1"), back} {
		s.deploy(next)
		s.Run(time.Minute)
	}
	user.Spec.Needs = map[string]uint64{"db": 3}
	s.deploy(user)
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if len(s.instances(web)) == 0 {
			return fmt.Errorf("the release that it needs runs, and it still waits: %+v", s.status())
		}
		return nil
	})
	s.deploy(service(6, "VERSION=0"))
	s.expect(1, message.Running)
}
