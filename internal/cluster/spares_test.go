package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func TestAStandbyKeepsTheFallbackAndTheFilesOfEachVersion(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, -1)
	standby := s.controllers[1]
	standby.Kill()
	s.deploy(filesOf(model, 1, "m1"))
	s.install(using(intent(1, "a"), model))
	s.deploy(using(onProbation(2, "b", 2), model))
	s.Run(5 * time.Minute)
	s.send(message.Intent{App: model, Generation: 2, Remove: true})
	s.Run(time.Minute)
	standby.Start()
	s.Run(5 * time.Minute)
	for _, release := range []string{"a", "b", "m1"} {
		equal(t, "the standby has "+release, standby.Has(releaseOf(release)), true)
	}
}

func TestAStandbyThatHasTakenOverKeepsTheFallback(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.deploy(onProbation(2, "b", 1))
	s.standbyTakesOver()
	equal(t, "whether it has the fallback", s.controllers[1].Has(releaseOf("a")), true)
}

func (s *rig) standbyTakesOver() {
	second := s.controllers[1]
	s.Run(time.Minute)
	s.powerCut()
	second.Start()
	s.machines[1].Host.Start()
	s.Run(time.Hour)
	second.seat.TakePlace(func(error) {})
	s.Run(time.Minute)
	equal(s.t, "the override", s.startAnywayAt(1), nil)
	s.Run(10 * time.Minute)
}

func TestAStandbyLearnsFromTheGroundWhatTheCrewDidWhileItWasOff(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.install(intent(2, "b"))
	s.standbyTakesOver()
	s.expectRunning("b")
	missed := message.Controls{Change: message.Change{Epoch: 1, Revision: 1 << 20}, Holds: map[string]string{"": "docking"}}
	missed.Retired.Add(1)
	reverted := message.Floor{App: web, Generation: 2, Reported: 2, Settled: 2, State: message.Failed, Cause: message.ByCrew}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: missed, Floors: []message.Floor{reverted}})
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "docking")
	equal(t, "whether its only machine is retired", s.report.Retired.Has(1), false)
	s.expectRunning("a")
}

func TestAHoldReturnsFromAGroundThatKnowsNoKeepers(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 1)
	s.powerCut()
	s.controllers[0].wipe()
	s.machines[0].Host.Disk().Wipe()
	s.startAll()
	s.Run(time.Hour)
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: 9, Controls: message.Change{Epoch: 1, Revision: 1}, Holds: map[string]string{"": "docking"}})
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "docking")
}

func TestTheGroundsAnswerBringsBackNoLiftedHoldAndNoRevertedRelease(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.install(intent(2, "b"))
	s.holdAll("docking")
	s.standbyTakesOver()
	s.holdAll("")
	missed := message.Controls{Change: message.Change{Epoch: 1, Revision: 1 << 20}, Holds: map[string]string{"": "docking"}}
	failedFix := message.Floor{App: web, Generation: 3, Reported: 3, Settled: 3, State: message.Failed, Good: new(intent(1, "a"))}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: missed, Floors: []message.Floor{failedFix}})
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "")
	equal(t, "the last good generation", s.leader().keeper.App(web).LastVerdict().Proven, 1)
}

func TestTheGroundsAnswerBringsBackNoHoldThatWasPlacedAndLiftedSinceTheOverride(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.standbyTakesOver()
	s.holdAll("docking")
	s.Run(time.Minute)
	heard := message.Controls{Change: s.report.Controls, Holds: map[string]string{"": "docking"}}
	s.holdAll("")
	// Earlier has what the ground had heard before the site's last new epoch.
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: heard})
	s.Run(time.Hour)
	equal(t, "the hold", s.report.Hold, "")
}

func TestAHoldOnASiteThatWasPutBackOutlivesTheGroundsAnswer(t *testing.T) {
	t.Parallel()
	s := installed(t, 1)
	s.holdAll("docking")
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, WentBack: true})
	s.Run(time.Hour)
	missed := message.Controls{Change: message.Change{Epoch: 1, Revision: 1 << 20}}
	s.tell(message.KindEpoch, message.Epoch{Nonce: s.epochRequest.Nonce, Epoch: s.report.Epoch + 1, Earlier: missed})
	s.Run(time.Hour)
	equal(t, "the problems", len(s.report.Problems), 0)
	equal(t, "the hold", s.report.Hold, "docking")
}
