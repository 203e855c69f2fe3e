package cluster

import (
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

var ticket = message.Ticket{7}

func gatedIntent(generation uint64, gate ...contact.Node) message.Intent {
	gated := intent(generation, "b")
	gated.Paused, gated.Wave = true, message.Wave{Ticket: ticket, Gate: gate}
	return gated
}

func (s *rig) hearSuccess(from contact.Node, tickets ...message.Ticket) {
	s.tellFrom(from, message.KindSuccess, message.Success{Tickets: tickets})
	s.Run(5 * time.Minute)
}

func TestAGateOpensOnlyOnEveryCanarysTicket(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.deploy(gatedIntent(2, 8, 9))
	s.hearSuccess(8, ticket)
	s.hearSuccess(9, message.Ticket{1})
	s.hearSuccess(10, ticket)
	s.expectWaiting(2, message.ForResume)
	s.powerCut()
	s.startAll()
	s.hearSuccess(9, ticket)
	s.expect(2, message.Running)
}

func TestAGateStaysShutOnceALaterRollbackWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.deploy(gatedIntent(2, 8))
	back := intent(3, "a")
	back.Rollback, back.Paused = true, true
	s.send(back)
	s.hearSuccess(8, ticket)
	s.expectWaiting(2, message.ForResume)
}

func TestAGateStaysShutOnceANewerWaveWaits(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.deploy(gatedIntent(2, 8))
	s.deploy(gatedIntent(3, 9))
	s.hearSuccess(8, ticket)
	equal(t, "generation", s.status().Generation, 1)
	s.hearSuccess(9, ticket)
	s.expect(3, message.Running)
}

func TestAReplayAfterALostLogRevivesNoGate(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	paused := gatedIntent(2)
	paused.Revision = 1
	s.deploy(paused)
	s.expectWaiting(2, message.ForResume)
	s.wipeControllers()
	s.deploy(gatedIntent(2, 8))
	s.hearSuccess(8, ticket)
	equal(t, "waiting", len(s.status().Waiting), 1)
	s.expectWaiting(2, message.ForResume)
	resumed := gatedIntent(2, 8)
	resumed.Revision = 2
	s.send(resumed)
	s.expect(2, message.Running)
}

func TestACanaryListsItsTicketOnlyWhileTheGenerationRuns(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	canary := intent(2, "b")
	canary.Keep = []digest.Short{releaseOf("a").Short()}
	canary.Wave = message.Wave{Ticket: ticket, Tell: []contact.Node{8}}
	s.deploy(canary)
	s.await("the ticket", func() bool { return len(s.success.Tickets) == 1 })
	equal(t, "state", s.status().State, message.Running)
	equal(t, "revert", s.crew(func(c *Controller, done func(error)) { CrewOf(c, 0).Revert(web, 2, "it is slow", done) }), nil)
	s.await("the ticket's withdrawal", func() bool { return len(s.success.Tickets) == 0 })
}

func TestACanaryThatIsBeingTakenBackListsNoTicket(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	canary, back := intent(2, "b"), intent(3, "a")
	canary.Wave = message.Wave{Ticket: ticket, Tell: []contact.Node{8}}
	s.deploy(canary)
	s.await("the ticket", func() bool { return len(s.success.Tickets) == 1 })
	back.Rollback, back.Paused = true, true
	s.send(back)
	s.await("the ticket's withdrawal", func() bool { return len(s.success.Tickets) == 0 })
}
