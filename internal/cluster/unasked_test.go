package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

// withFewKeepers makes two sites of two machines, whose controllers can record a generation by themselves.
func withFewKeepers(t *testing.T) (oneRetired, oneController *rig) {
	oneRetired = installed(t, 2)
	oneRetired.assign(message.Retire, 1)
	oneRetired.Run(time.Hour)
	return oneRetired, smallSite(t, 1, 2)
}

// restartsUnasked reports whether machine 0 restarts an instance that crashes once the controllers are off.
func (s *rig) restartsUnasked() bool {
	for _, c := range s.controllers {
		c.PowerOff()
	}
	s.Run(time.Minute)
	s.machines[0].Heal()
	s.machines[0].crashAll()
	s.Run(time.Hour)
	return len(s.machines[0].programs) > 0
}

func TestAMachineRestartsNothingOlderThanRunsOnOneThatIsNoKeeper(t *testing.T) {
	t.Parallel()
	for _, answers := range []bool{true, false} {
		oneRetired, oneController := withFewKeepers(t)
		for _, s := range []*rig{oneRetired, oneController} {
			s.machines[0].Partition()
			s.Run(time.Minute)
			s.assign(message.Enlist, 1)
			s.deploy(intent(2, "b"))
			s.await("generation 2", func() bool { return len(s.instancesOf("b")) > 0 })
			if !answers {
				s.machines[1].Partition()
			}
			equal(t, "whether it has restarted", s.restartsUnasked(), false)
		}
	}
}

func TestKnownBugACrashedInstanceRestartsUnaskedOnASiteWithFewKeepers(t *testing.T) {
	t.Parallel()
	oneRetired, oneController := withFewKeepers(t)
	knownbug.ShowsIf(t, !oneRetired.restartsUnasked() || !oneController.restartsUnasked(), "its instance is down")
}
