package cluster

import (
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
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

func TestACrashedInstanceRestartsUnaskedOnASiteWithFewKeepers(t *testing.T) {
	t.Parallel()
	for name, before := range map[string]func(*rig){
		"at once":          func(*rig) {},
		"after an upgrade": func(s *rig) { s.install(intent(2, "b")) },
		"after a restart of the other agent": func(s *rig) {
			s.machines[1].Kill()
			s.machines[1].Host.Start()
		},
	} {
		oneRetired, oneController := withFewKeepers(t)
		for _, s := range []*rig{oneRetired, oneController, smallSite(t, 2, 5)} {
			before(s)
			s.Run(time.Minute)
			equal(t, "whether it has restarted "+name, s.restartsUnasked(), true)
		}
	}
}

func TestAMachineThatHasLostItsDiskVouchesForNoRestart(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 2)
	s.machines[0].Partition()
	s.deploy(intent(2, "b"))
	s.await("generation 2", func() bool { return len(s.instancesOf("b")) > 0 })
	s.assign(message.Drain, 1)
	s.Run(time.Hour)
	s.machines[1].powerOff()
	s.machines[1].wipe()
	s.machines[1].Host.Start()
	s.Run(time.Minute)
	equal(t, "whether it has restarted", s.restartsUnasked(), false)
}

func TestAMachineRestartsNothingThatWasRemovedWhileItWasCutOff(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 2, 1-lan.Replicas)
	s.install(unhooked(stateful(1, 1)))
	equal(t, "the replicas", s.replicas(), "0=0 ")
	s.machines[0].Partition()
	s.Run(time.Minute)
	s.deploy(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
	equal(t, "whether it has restarted", s.restartsUnasked(), false)
}

// The second history of TestAMachineRestartsNothingOlderThanRunsOnOneThatIsNoKeeper looks the same to machine 0.
func TestLimitACrashedInstanceRestartsUnaskedThoughAnotherMachineIsSilent(t *testing.T) {
	t.Parallel()
	s := smallSite(t, 1, 2)
	s.machines[1].powerOff()
	knownbug.ShowsIf(t, !s.restartsUnasked(), "its instance is down")
}
