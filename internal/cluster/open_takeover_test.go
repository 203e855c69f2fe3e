package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// A ground that has had no report from the second computer confirms the first's.
func TestLimitAReplacedControllerThatReachesTheGroundFirstStartsNothing(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 2, 2)
	s.standbyTakesOver()
	s.assign(message.Retire, 0)
	s.powerCut()
	s.controllers[0].Start()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	s.expectRunning("")
	s.tell(message.KindReceipt, message.Receipt{Epoch: 1, Term: s.leader().office.Fence.Term})
	s.Run(time.Minute)
	knownbug.ShowsIf(t, s.running() == "a", "the computer that was replaced and retired runs the app")
}

func TestLimitARunThatWasDueBeforeATakeoverIsMadeUpFor(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, 2-lan.Replicas)
	s.install(job(1, "0 */6 * * *"))
	s.Run(11*time.Hour + 30*time.Minute - s.Now())
	equal(t, "the runs", len(s.runs), 1)
	s.standbyTakesOver()
	s.answerOverride(message.Floor{Generation: 1, Reported: 1, Settled: 1})
	s.Run(3 * time.Hour)
	knownbug.ShowsIf(t, len(s.runs) == 1, "the run of 12:00 was skipped")
	s.Run(3 * time.Hour)
	equal(t, "whether the next time has its run", len(s.runs) > 1, true)
}
