package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/site"
	"lodestar/internal/protocol/message"
)

// A leader of release 1.0 writes the log, and tells no keeper.
func TestWhatAnOlderLeaderLoggedReachesTheKeepers(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	leader := s.leader()
	older := leader.apps[web].Record.Clone()
	older.Accept(intent(2, "a"), 0)
	older.Begin(intent(2, "a"), 0)
	older.Settle(app.Running, 0)
	older.Revision, older.Recorded = older.Revision+1, false
	leader.group.Propose(appsTag, order.Encode(older), nil)
	leader.group.Propose(controlsTag, order.Encode(site.Command{Hold: &site.Hold{App: web, Reason: "an experiment"}}), nil)
	s.Run(time.Second)
	leader.Kill()
	leader.Start()
	s.Run(time.Minute)

	s.wipeControllers()
	s.expect(2, message.Running)
	s.deploy(intent(2, "a"))
	s.deploy(intent(3, "c"))
	s.expectWaiting(3, message.ForCrew)
	equal(t, "hooks", len(s.hooks), 1)
}

func TestTheLastHoldStaysLiftedIfAnOlderLeaderLiftedIt(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	leader := s.leader()
	CrewOf(leader.Controller, 0).Hold(web, "an experiment", func(err error) { equal(t, "the hold's error", err, nil) })
	s.Run(time.Second)
	s.deploy(intent(2, "b"))
	s.expectWaiting(2, message.ForCrew)
	// Release 2.0 wrote the first with each hold, and 1.0 the second.
	leader.group.Propose(controlsTag, order.Encode(site.Command{Duty: &known.Duty{Machine: -1}, Recorded: true}), nil)
	leader.group.Propose(controlsTag, order.Encode(site.Command{Hold: &site.Hold{App: web}}), nil)
	s.Run(time.Second)
	leader.Kill()
	leader.Start()
	s.expect(2, message.Running)
}
