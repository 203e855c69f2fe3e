package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// firstReturnsAlone has the first of two computers hear from the ground of the second's reports.
func firstReturnsAlone(t *testing.T) *rig {
	s := smallSite(t, 2, 2)
	s.standbyTakesOver()
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.install(intent(2, "b"))
	receipt := message.Receipt{Epoch: s.report.Epoch, Term: s.leader().office.Fence.Term}
	s.powerCut()
	s.report = message.Report{}
	s.controllers[0].Start()
	s.machines[0].Host.Start()
	s.Run(time.Minute)
	s.tell(message.KindReceipt, receipt)
	s.Run(time.Hour)
	equal(t, "the epoch of its reports", s.report.Epoch, 1)
	s.expectRunning("")
	return s
}

func TestAReplacedComputerThatReachesOnlyTheGroundDisplacesNobody(t *testing.T) {
	t.Parallel()
	s := firstReturnsAlone(t)
	contains(t, fmt.Sprint(s.report.Problems), "the ground has had later reports")
	s.controllers[1].Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	s.expectRunning("b b")
	equal(t, "the losses", s.losses(), "")
}

func TestAReplacedComputerAsksTheGroundOnceTheOtherIsGone(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*rig){
		"the crew insists": func(s *rig) { equal(s.t, "the override", s.startAnywayAt(0), nil) },
		"it is retired":    func(s *rig) { s.assign(message.Retire, 1) },
		"it returns empty": func(s *rig) { s.controllers[1].wipe(); s.controllers[1].Start() },
	} {
		t.Run(name, func(t *testing.T) {
			s := firstReturnsAlone(t)
			end(s)
			s.Run(time.Hour)
			s.expectRunning("")
			s.answerOverride(message.Floor{Generation: 2, Reported: 2, Settled: 2})
			s.install(intent(3, "c"))
		})
	}
}

func TestATakeoverBringsBackNoHoldThatWasLiftedWhileTheStandbyWasOff(t *testing.T) {
	t.Parallel()
	for _, repeated := range []string{"", "docking"} {
		s := smallSite(t, 2, 2)
		s.holdAll("docking")
		s.standbyTakesOver()
		if s.assign(message.Retire, 0); repeated != "" {
			s.holdAll(repeated)
		}
		missed := message.Controls{Change: message.Change{Epoch: 1, Revision: 1 << 20}}
		s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: missed})
		s.Run(time.Hour)
		equal(t, "the hold", s.report.Hold, repeated)
	}
}

func TestACutOffMachineGetsNoTwinThoughItsHomeIsForgotten(t *testing.T) {
	t.Parallel()
	byGround := func(s *rig) {
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Retire, MayRun: true})
	}
	byCrew := func(s *rig) { CrewOf(s.leader().Controller, 0).Retire(0, func(error) {}) }
	for name, retire := range map[string][2]func(*rig){
		"retired before the loss": {byGround, func(*rig) {}},
		"by the ground after it":  {func(*rig) {}, byGround},
		"by the crew after it":    {func(*rig) {}, byCrew},
	} {
		t.Run(name, func(t *testing.T) {
			s, db := newSiteWith(t, 1, 2, 1-lan.Replicas), unhooked(stateful(1, 1))
			s.install(db)
			s.machines[0].Partition()
			retire[0](s)
			s.Run(time.Hour)
			answer := answerAfter(s.report)
			s.controllers[0].wipe()
			s.controllers[0].Start()
			s.await("a request for an epoch", func() bool { return s.epochRequest.Nonce != 0 })
			answer.Nonce, answer.Floors = s.epochRequest.Nonce, []message.Floor{{App: web, Generation: 1, Reported: 1, Settled: 1, Good: &db, Homes: 1}}
			s.tell(message.KindEpoch, answer)
			s.await("the new epoch", func() bool { return s.report.Epoch >= answer.Epoch })
			s.deploy(db)
			s.Run(time.Minute)
			retire[1](s)
			s.Run(time.Hour)
			equal(t, "the replicas", s.replicas(), "0=0 ")
			s.machines[0].powerOff()
			s.assign(message.Retire, 0)
			s.Run(time.Hour)
			equal(t, "the replicas once it is switched off", s.replicas(), "1=0 ")
		})
	}
}

func TestTheCrewsRetirementWithinSecondsOfACutStartsNoTwin(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, 1-lan.Replicas)
	s.install(unhooked(stateful(1, 1)))
	s.machines[0].Partition()
	CrewOf(s.leader().Controller, 0).Retire(0, func(error) {})
	s.Run(time.Hour)
	equal(t, "the replicas", s.replicas(), "0=0 ")
	s.machines[0].Heal()
	s.Run(time.Hour)
	equal(t, "the replicas once it is back", s.replicas(), "1=0 ")
	equal(t, "whether it may still run any", s.report.MayRun.Has(0), false)
}

func TestEachOverrideIsReported(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.standbyTakesOver()
	first := s.report.Override
	equal(t, "the crew's other actions", len(s.report.Crew), 0)
	s.powerCut()
	s.controllers[1].Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	equal(t, "the second override", s.startAnywayAt(1), nil)
	s.Run(time.Hour)
	equal(t, "whether the last is the first", s.report.Override.Time == first.Time, false)
	equal(t, "the crew's other actions", fmt.Sprint(s.report.Crew), fmt.Sprint([]message.CrewAction{first.Action()}))
}

func TestATakeoverBringsBackNoDrainThatEndedWhileTheStandbyWasOff(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.assign(message.Drain, 1)
	s.standbyTakesOver()
	s.assign(message.Retire, 0)
	missed := message.Controls{Change: message.Change{Epoch: 1, Revision: 1 << 20}}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: missed})
	s.Run(time.Hour)
	equal(t, "the drained and the retired", fmt.Sprint(s.report.Drained.Members(), s.report.Retired.Members()), "[] [0]")
}

func TestAReplacedComputerPermitsNothingWhileItRecordsItsDoubt(t *testing.T) {
	t.Parallel()
	s := firstReturnsAlone(t)
	office := s.leader().office
	CrewOf(s.leader().Controller, 0).Assign(1, message.Retire, func(error) {})
	equal(t, "whether it allows starts at any moment", s.RunUntil(time.Minute, func() bool { return !office.BarsStarts() }), false)
}
