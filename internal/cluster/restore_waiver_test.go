package cluster

import (
	"testing"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// awaitingController has a first restore wait for controller 2.
func awaitingController(t *testing.T, first message.Intent) *rig {
	s := newRaisedRestoringSite(t)
	s.loseAControllerToAPowerCut()
	s.deploy(first)
	s.Run(time.Hour)
	contains(t, s.status().Note, "out of reach")
	return s
}

func (s *rig) waive(machine int) {
	s.t.Helper()
	equal(s.t, "the problem", s.decide(message.Discard, machine, nil), "")
	s.Run(time.Hour)
}

func TestAWaivedAbsencePassesOverNoDumpThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	s := awaitingController(t, restoring(1))
	// Machine 2 tells of a crate, whose transfer never ends.
	label := message.Crate{Release: digest.Of(nil), Box: boxOf(restoring(1).Spec.Restore), Generation: 1, Order: s.leader().node.Now().UnixMilli()}
	s.leader().outbox.Receive(lan.Machine(2), wire.Encode(struct {
		Has []message.Crate `cbor:"7,keyasint"`
	}{[]message.Crate{label}}))
	s.waive(0)
	equal(t, "the loads", s.loaded(), "")
	s.dump("tuesday")
	s.Run(time.Hour)
	equal(t, "the loads once a newer one has come", s.loaded(), "tuesday ")
}

func TestAWaivedAbsenceCoversOnlyTheReplicasThatWaited(t *testing.T) {
	t.Parallel()
	two, three := restoring(1), restoring(2)
	two.Spec.Replicas, three.Spec.Replicas = 2, 3
	for name, later := range map[string]func(*rig){
		"one more replica": func(s *rig) { s.deploy(three) },
		"a move":           func(s *rig) { s.assign(message.Retire, 0) },
		"a new disk":       func(s *rig) { s.machines[0].powerOff(); s.machines[0].reinstall(false) },
	} {
		t.Run(name, func(t *testing.T) {
			s := awaitingController(t, two)
			s.waive(0)
			equal(t, "the loads", s.loaded(), "monday monday ")
			later(s)
			s.Run(3 * time.Hour)
			equal(t, "the loads after that", s.loaded(), "monday monday ")
			s.controllers[2].Start()
			s.runRaised(time.Hour)
			equal(t, "the loads once it is back", s.loaded(), "monday monday monday ")
		})
	}
}

func TestAWaivedAbsenceEndsWhenTheControllerReturns(t *testing.T) {
	t.Parallel()
	failing := restoring(1, "HOOK=fail")
	failing.Spec.Rollout.Deadline, failing.Spec.Rollout.OnFailure = spec.Duration(24*time.Hour), spec.Hold
	s := awaitingController(t, failing)
	s.waive(0)
	s.controllers[2].Start()
	s.runRaised(time.Hour)
	equal(t, "the absence that is waived", s.leader().keeper.App(web).Homes.Waiver.Absence, 0)
}

func TestAWaivedLossCoversNoOtherBox(t *testing.T) {
	t.Parallel()
	s, other := newRestoringSite(t), restoring(2)
	other.Spec.Restore.From, other.Spec.Replicas = "backup/other", 2
	now := s.leader().node.Now().UnixMilli()
	s.leader().recordMarks(known.Newest{{Box: boxOf(restoring(1).Spec.Restore), Generation: 1, Order: now}, {Box: boxOf(other.Spec.Restore), Generation: 1, Order: now - 1}})
	s.deploy(restoring(1))
	s.Run(time.Hour)
	s.waive(0)
	s.deploy(other)
	s.Run(time.Hour)
	equal(t, "loads and doubts", s.loaded()+s.doubts(), "monday 1@1 outdated; ")
}
