package cluster

import (
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func TestAGateThatANewerGenerationShutStaysShutAfterALostLog(t *testing.T) {
	t.Parallel()
	back, unbuilt := intent(3, "a"), intent(3, "c")
	back.Rollback, back.Paused = true, true
	removal := message.Intent{App: web, Generation: 3, Remove: true, Paused: true}
	for name, newer := range map[string]message.Intent{"a rollback": back, "a removal": removal, "a wave": gatedIntent(3, 9), "a deploy": unbuilt} {
		t.Run(name, func(t *testing.T) {
			s := installed(t, 3)
			s.deploy(gatedIntent(2, 8))
			s.send(newer)
			s.hearSuccess(8, ticket)
			s.expectWaiting(2, message.ForResume)
			s.wipeControllers()
			s.deploy(gatedIntent(2, 8))
			s.hearSuccess(8, ticket)
			s.expectRunning("a a a")
			s.deploy(gatedIntent(4, 8))
			s.expect(4, message.Running)
		})
	}
}

// The staged deploy's time has come, but not its release, so only the log knows of it.
func TestAGateThatAStagedDeployShutStaysShutAfterALostLog(t *testing.T) {
	t.Parallel()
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
	s.expectRunning("a a a")
	s.deploy(gatedIntent(4, 8))
	s.expect(4, message.Running)
}

func TestACanaryThatLostItsLogWithdrawsItsTicket(t *testing.T) {
	t.Parallel()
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
	equal(t, "the tickets in its last notice", len(s.success.Tickets), 0)
}

// The log goes before the time comes, and only the later of two staged deploys is sent again.
func TestAGateStaysShutIfTheLogLostADeployThatWasStagedBehindIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(gatedIntent(2, 8))
	soon, late := intent(3, "c"), intent(4, "d")
	soon.NotBefore = s.leader().node.Now().Add(time.Hour).Unix()
	late.NotBefore = soon.NotBefore + 24*3600
	s.send(late)
	s.send(soon)
	s.wipeControllers()
	s.send(late)
	s.deploy(gatedIntent(2, 8))
	s.Run(2 * time.Hour)
	s.hearSuccess(8, ticket)
	s.expectWaiting(2, message.ForResume)
	s.expectRunning("a a a")
}
