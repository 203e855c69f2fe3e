package cluster

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

// The staged deploy's time has come, but not its release, so only the log knows of it.
func TestKnownBugAGateThatAStagedDeployShutOpensAfterALostLog(t *testing.T) {
	s := installed(t, 3)
	s.deploy(gatedIntent(2, 8))
	staged := intent(3, "c")
	staged.NotBefore = s.leader().node.Now().Add(time.Hour).Unix()
	s.send(staged)
	s.Run(2 * time.Hour)
	s.hearSuccess(8, ticket)
	s.expectWaiting(2, message.ForResume)
	s.expectRunning("a a a")
	s.wipeControllers()
	s.deploy(gatedIntent(2, 8))
	s.hearSuccess(8, ticket)
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if opened := len(s.instancesOf("b")); opened > 0 {
			return fmt.Errorf("%d instances of the superseded wave run", opened)
		}
		return nil
	})
}

func TestKnownBugACanaryThatLostItsLogWithdrawsNoTicket(t *testing.T) {
	s := installed(t, 3)
	canary := intent(2, "b")
	canary.Keep = []digest.Short{releaseOf("a").Short()}
	canary.Wave = message.Wave{Ticket: ticket, Tell: []contact.Node{8}}
	s.install(canary)
	s.await("the ticket", func() bool { return len(s.success.Tickets) == 1 })
	s.wipeControllers()
	s.deploy(canary)
	s.Run(time.Hour)
	back := intent(3, "a")
	back.Rollback = true
	s.install(back)
	s.Run(time.Hour)
	s.expectRunning("a a a")
	knownbug.Shows(t, func() error {
		if len(s.success.Tickets) > 0 {
			return errors.New("the canary was rolled back, and its last notice still lists the ticket")
		}
		return nil
	})
}
