package cluster

import (
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func newRaisedRestoringSite(t *testing.T) *rig {
	s := newRestoringSite(t)
	s.runRaised(time.Minute)
	return s
}

// runRaised gives the controllers that have just started the level that has outboxes.
func (s *rig) runRaised(d time.Duration) {
	s.Run(time.Second)
	for _, c := range s.controllers {
		if p := c.Process(); p != nil {
			p.Post(func() { c.SetLevel(level.Top) })
		}
	}
	s.Run(d)
}

// loseAControllerToAPowerCut leaves controller 2 off.
func (s *rig) loseAControllerToAPowerCut() {
	s.powerCut()
	for _, m := range s.members {
		if m != s.controllers[2].member {
			m.Start()
		}
	}
	s.runRaised(20 * time.Minute)
}

func TestLimitARestoreGoesOnWithoutADeadControllerAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s, two := newRaisedRestoringSite(t), restoring(2)
	two.Spec.Replicas = 2
	s.install(restoring(1))
	s.loseAControllerToAPowerCut()
	s.deploy(two)
	s.Run(time.Hour)
	knownbug.ShowsIf(t, strings.Contains(s.status().Note, "out of reach"), s.status().Note)
}

func TestAPersonLetsANewReplicaGoOnWithoutADeadController(t *testing.T) {
	t.Parallel()
	for from, loads := range map[string]string{"backup/dumps": "monday monday ", "backup/unused": ""} {
		s, one, two := newRaisedRestoringSite(t), restoring(1), restoring(2)
		one.Spec.Restore.From, two.Spec.Restore.From, two.Spec.Replicas = from, from, 2
		s.install(one)
		s.loseAControllerToAPowerCut()
		s.deploy(two)
		s.Run(time.Hour)
		equal(t, "the problem", s.decide(message.Discard, 1, nil), "")
		s.Run(time.Hour)
		equal(t, "the loads", s.loaded(), loads)
		s.expect(2, message.Running)
	}
}

func TestAPersonEndsTheWaitForAControllerThatMayHaveTheNewestDump(t *testing.T) {
	t.Parallel()
	s := newRaisedRestoringSite(t)
	s.loseAControllerToAPowerCut()
	s.deploy(restoring(1))
	s.Run(time.Hour)
	contains(t, s.status().Note, "`data discard`")
	equal(t, "the problem", s.decide(message.Discard, 0, nil), "")
	s.Run(time.Hour)
	equal(t, "loads and replicas", s.loaded()+s.replicas(), "monday 0=0 ")
}

func TestNoOlderDumpIsLoadedWhileOnlyAnAbsentControllerHasTheNewest(t *testing.T) {
	t.Parallel()
	for _, restoresMeanwhile := range []bool{true, false} {
		s, meanwhile, more := newRaisedRestoringSite(t), restoring(2), restoring(3)
		if more.Spec.Replicas = 2; !restoresMeanwhile {
			meanwhile = unhooked(stateful(2, 1))
		}
		s.install(restoring(1))
		s.install(meanwhile)
		s.controllers[1].Kill()
		s.Run(time.Minute)
		s.dump("tuesday")
		s.controllers[2].Kill()
		s.controllers[0].Kill()
		s.controllers[0].Disk().Wipe()
		s.controllers[0].Start()
		s.controllers[1].Start()
		s.runRaised(time.Hour)
		s.loseAControllerToAPowerCut()
		s.deploy(more)
		s.Run(time.Hour)
		contains(t, s.status().Note, "out of reach")
		equal(t, "the problem", s.decide(message.Discard, 1, nil), "") // that waives the absence, but not the keepers' mark
		s.Run(time.Hour)
		equal(t, "loads and doubts", s.loaded()+s.doubts(), "monday 1@1 outdated; ")
		contains(t, s.leader().LeftOut(), "out of reach")
		s.controllers[2].Start()
		s.runRaised(time.Hour)
		equal(t, "the loads", s.loaded(), "monday tuesday ")
	}
}

func TestARestoreWaitsIfTheGroundsAnswerMayHaveLeftOutItsBox(t *testing.T) {
	t.Parallel()
	for floor, want := range []string{"monday ", "0@0 outdated; "} {
		s := newRaisedRestoringSite(t)
		rest := message.CrateMark{Box: message.OtherBoxes, Generation: 1, Order: s.leader().node.Now().UnixMilli()}
		apps := map[string]known.App{"backup": {Floor: known.Floor{Hooks: uint64(floor)}}}
		s.leader().keeper.Record(known.Value{Site: &known.Site{Crates: known.Newest{rest}}, Apps: apps}, func() {})
		s.deploy(restoring(1))
		s.Run(time.Hour)
		equal(t, "loads and doubts", s.loaded()+s.doubts(), want)
		s.dump("again")
		s.Run(time.Hour)
		s.expect(1, message.Running)
	}
}

func TestNoOlderDumpIsLoadedIfBothHoldersFailBeforeTheNewestIsMarked(t *testing.T) {
	t.Parallel()
	s, more := newRaisedRestoringSite(t), restoring(2)
	more.Spec.Replicas = 2
	s.install(restoring(1))
	s.controllers[1].Kill()
	s.Run(time.Minute)
	leader := s.leader()
	label := message.Crate{Box: boxOf(more.Spec.Restore), Machine: 99, Generation: 1, Order: leader.node.Now().UnixMilli()}
	for _, m := range s.members { // too few keepers are left to record a mark
		if m != s.controllers[0].member && m != s.controllers[2].member {
			m.Kill()
		}
	}
	s.controllers[0].Kill()
	s.controllers[2].Kill()
	s.controllers[0].Start()
	s.controllers[2].Start()
	s.runRaised(time.Minute)
	s.pack("tuesday", label)
	equal(t, "the newest that two controllers have", s.controllers[2].outbox.NewestTaken(label.Box).Order, label.Order)
	s.controllers[0].Kill()
	s.controllers[0].Disk().Wipe()
	s.loseAControllerToAPowerCut()
	s.deploy(more)
	s.Run(time.Hour)
	equal(t, "the loads", s.loaded(), "monday ")
	s.controllers[2].Start()
	s.runRaised(time.Hour)
	equal(t, "the loads once it is back", s.loaded(), "monday tuesday ")
}
