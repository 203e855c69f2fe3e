package cluster

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

func (s *rig) overrideAt(controller int) error {
	refusal := errors.New("no answer")
	s.controllers[controller].Override("the other rack burned", func(err error) { refusal = err })
	s.Run(time.Minute)
	return refusal
}

// startAnywayAt is overrideAt for a crew that will not wait for the ground.
func (s *rig) startAnywayAt(controller int) error {
	refusal := errors.New("no answer")
	s.controllers[controller].StartAnyway("the other rack burned", func(err error) { refusal = err })
	s.Run(time.Minute)
	return refusal
}

// leftBehind has run generation 2, of which machine 0 knows nothing. That is no longer a
// keeper, and is now the only machine that is up.
func leftBehind(t *testing.T, seed uint64) (s *rig, old world.Snapshot) {
	s = newSite(t, seed, 5)
	s.install(intent(1, "a"))
	old = s.controllers[0].Disk().Snapshot()
	s.machines[0].powerOff()
	s.Run(time.Hour)
	s.install(intent(2, "b"))
	s.powerCut()
	s.machines[0].Host.Start()
	return s, old
}

func TestOverrideGoesToTheControllersThatKnowMore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(12) {
		s, old := leftBehind(t, seed)
		if s.controllers[0].Disk().Restore(old); seed%2 == 0 {
			s.controllers[0].wipe()
		}
		s.controllers[0].SetSplit(true)
		for _, c := range s.controllers {
			c.Start()
		}
		s.Run(time.Hour)
		equal(t, "the answer of the one that is cut off", s.overrideAt(0), ErrNotLeader)
		equal(t, "the other side's", s.startAnywayAt(1), nil)
		s.Run(time.Hour)
		s.expectRunning("b")
	}
}

func TestMachineThatWasDroppedIsNoMemoryForAnOverride(t *testing.T) {
	t.Parallel()
	s, _ := leftBehind(t, 1)
	s.controllers[0].Start() // the machine hears that it was dropped
	s.Run(time.Minute)
	for _, c := range s.controllers {
		c.wipe()
	}
	for _, c := range s.controllers {
		c.Start()
	}
	s.Run(time.Hour)
	contains(t, fmt.Sprint(s.overrideAt(0)), "once the ground has answered")
	s.expectRunning("")
}

func TestOverrideRunsNoHookThatTheMissingMayHaveRun(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	s.machines[4].powerOff()
	s.deploy(intent(2, "b"))
	s.await("a beginning", func() bool {
		return !slices.ContainsFunc(s.controllers, func(c *controllerHost) bool { return c.apps[web].Record.Generation < 2 })
	})
	s.Run(50 * time.Millisecond)
	old := []world.Snapshot{s.controllers[0].Disk().Snapshot(), s.controllers[1].Disk().Snapshot()}
	s.expect(2, message.Running)
	s.powerCut()
	for i := range old {
		s.controllers[i].Disk().Restore(old[i])
		s.controllers[i].Start()
	}
	s.machines[4].Host.Start()
	s.Run(time.Hour)
	equal(t, "the refusal", s.startAnywayAt(0), nil)
	s.Run(time.Hour)
	equal(t, "the generation and hooks", fmt.Sprint(s.leader().apps[web].Record.Generation, len(s.hooks)), "2 2")
}

func TestDeclarationThatTooFewCanStoreLeavesNoFloor(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	s.powerCut()
	for _, m := range s.members[:5] {
		m.Start()
	}
	s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
	s.controllers[2].Disk().SetFull(true)
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 2, Floors: []message.Floor{{App: web, Generation: 2, Settled: 1}}, Keepers: s.report.Keepers})
	s.Run(time.Minute)
	s.controllers[2].Kill()
	s.controllers[2].Disk().SetFull(false)
	s.startAll()
	s.Run(time.Hour)
	equal(t, "the floor", s.leader().keeper.App(web).Floor, known.Floor{})
	s.expectRunning("a a a")
}

func TestRequestThatWaitedForAMachineFindsItsData(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	only := intent(1, "a")
	only.Spec.Replicas = 1
	s.install(only)
	host := s.host(0)
	host.Kill()
	s.Run(time.Second)
	s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Fetch, App: web, Machine: message.AnyMachine, Path: "rows"})
	s.Run(time.Second)
	host.Host.Start()
	s.await("an answer", func() bool { return s.answers[1].ID != 0 })
	contains(t, s.answers[1].Problem, "this machine keeps no files")
}

func TestGroundsAnswerBringsBackTheCrewsControlsOnlyIfAllForgot(t *testing.T) {
	t.Parallel()
	for emptied, want := range map[int]string{7: "docking true true", 6: " false false"} {
		s := installed(t, 4)
		s.assign(message.Enlist, 0)
		s.Run(time.Minute)
		s.powerCut()
		for _, m := range s.members[:emptied] {
			m.wipe()
		}
		s.startAll()
		s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
		epoch := message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 5, Keepers: s.report.Keepers, Holds: map[string]string{"": "docking"}}
		epoch.Drained.Add(1)
		epoch.Retired.Add(2)
		s.tell(message.KindEpoch, epoch)
		s.await("the new epoch", func() bool { return s.report.Epoch >= 5 })
		equal(t, "the hold, drained and retired", fmt.Sprint(s.report.Hold, " ", s.report.Drained.Has(1), s.report.Retired.Has(2)), want)
	}
}
