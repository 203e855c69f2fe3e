package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

func shows(t *testing.T, bug bool, what string) {
	t.Helper()
	knownbug.Shows(t, func() error {
		if bug {
			return errors.New(what)
		}
		return nil
	})
}

func TestKnownBugPowerCutsPassNoReleaseThroughALongProbation(t *testing.T) {
	t.Parallel()
	_, passed := passesBetweenPowerCuts(t, 5*time.Hour)
	shows(t, passed, "it has passed, and no instance has lasted for half of the time")
}

func TestKnownBugAMachineThatRestartsWithNoControllerInReachStartsItsApps(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for _, c := range s.controllers {
		c.Partition()
	}
	s.machines[0].powerOff()
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	shows(t, s.running() != "a a a", "its instance is down")
}

func TestKnownBugAFrozenMachineAndASplitControllerStopNoStartAfterAPowerCut(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.powerCut()
	s.controllers[0].SetSplit(true)
	s.startAll()
	s.machines[0].Pause()
	s.Run(time.Hour)
	shows(t, s.running() == "", "nothing runs")
}
