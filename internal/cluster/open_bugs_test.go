package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

// With fewer machines no node could know: the controllers and this machine, whose disk may be old, would be a write quorum.
func TestKnownBugAMachineThatRestartsWithNoControllerInReachStartsItsApps(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	for _, c := range s.controllers {
		c.Partition()
	}
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	knownbug.ShowsIf(t, s.running() != "a a a", "its instance is down")
}

func TestKnownBugAFrozenMachineAndASplitControllerStopNoStartAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.powerCut()
	s.controllers[0].SetSplit(true)
	s.startAll()
	s.machines[0].Pause()
	s.Run(time.Hour)
	knownbug.ShowsIf(t, s.running() == "", "nothing runs")
}
