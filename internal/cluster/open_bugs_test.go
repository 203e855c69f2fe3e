package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAMachineThatRestartsWithNoControllerInReachStartsItsApps(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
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
