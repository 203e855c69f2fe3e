package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAMachineThatALowerCountDropsGetsNoTwinOfItsReplica(t *testing.T) {
	t.Parallel()
	const home = 3
	for _, fate := range []string{"returns", "was called off"} {
		t.Run(fate, func(t *testing.T) {
			s := newSite(t, 1, home+1)
			for other := range home {
				s.assign(message.Drain, other)
			}
			s.install(unhooked(stateful(1, 1)))
			for other := range home {
				s.assign(message.Enlist, other)
			}
			s.Run(time.Hour)
			if fate == "was called off" {
				for other := range home { // so that the replica has yet to move
					s.assign(message.Drain, other)
				}
				s.machines[home].powerOff()
				s.assign(message.Retire, home)
			} else {
				s.machines[home].Partition()
			}
			s.uncounted++
			for _, c := range s.controllers {
				c.Kill()
				c.Start()
				s.Run(time.Minute)
			}
			s.Run(time.Hour)
			if fate == "returns" {
				equal(t, "the replicas", s.replicas(), "3=0 ")
				contains(t, s.status().Note, "may still be running on machine 3")
				s.machines[home].Heal()
			} else {
				s.assign(message.Enlist, 0)
			}
			s.Run(time.Hour)
			equal(t, "the replicas at last", s.replicas(), "0=0 ")
		})
	}
}

func TestARevertToAStatefulReleaseClearsItsHomesWithinMaxUnavailable(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(unhooked(stateful(1, 1)))
	s.install(unhooked(stateless(2, 3)))
	s.Run(time.Hour)
	s.install(unhooked(stateless(3, 3)))
	s.fewest = 3
	s.install(unhooked(stateful(4, 3)))
	equal(t, "the fewest that served", s.fewest, 2)

	s = newSite(t, 1, 2)
	s.install(unhooked(stateful(1, 1)))
	s.machines[1].powerOff()
	s.install(unhooked(stateful(2, 2)))
	s.install(onProbation(3, "c", 2))
	s.machines[1].Host.Start()
	s.Run(10 * time.Minute)
	s.expectRunning("c c")
	s.fewest = 2
	for range 3 {
		s.crashInstance(s.instances(web)[0])
		s.Run(time.Minute)
	}
	s.expect(3, message.Failed)
	s.Run(time.Hour)
	equal(t, "the replicas, and the fewest that served", fmt.Sprint(s.replicas(), s.fewest), "0=0 1=1 1")
}

func TestANeededAppIsHealedInTheRoomThatItsUserKeepsForARevert(t *testing.T) {
	t.Parallel()
	for _, scarce := range []string{"a port", "a device"} {
		t.Run(scarce, func(t *testing.T) {
			offer := spec.Offer{GPU: []string{"a"}}
			s := siteOffering(t, offer, offer, offer)
			db, first, second := reserving("db", 1, oneGPU), reserving(web, 1, oneGPU), reserving(web, 2, oneGPU)
			first.Spec.Replicas, second.Spec.Rollout.Probation = 2, spec.Duration(10*time.Hour)
			first.Spec.Needs, second.Spec.Needs = spec.Needs{"db": 1}, spec.Needs{"db": 1}
			for _, in := range []message.Intent{db, first, second} {
				if scarce == "a port" {
					in.Spec.Resources, in.Spec.Port = spec.Resources{}, 8080
				}
				s.deploy(in)
				s.Run(10 * time.Minute)
			}
			s.machines[s.instances("db")[0].machine].powerOff()
			s.Run(time.Hour)
			equal(t, "the instances of each", fmt.Sprint(len(s.instances("db")), len(s.instances(web))), "1 1")
		})
	}
}

// The ground counts a release in the quota while reports list it.
func TestEveryReportListsTheReleaseThatAnUnfinishedRemovalSpares(t *testing.T) {
	t.Parallel()
	s, good := newSite(t, 1, 4), manifests(1, "a")
	s.install(good)
	s.outside.down = true
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
	for _, m := range s.machines {
		m.hung = true // so no controller gets a copy for now
	}
	for _, c := range s.controllers {
		c.hung = true
	}
	s.wipeControllers()
	s.Run(time.Hour)
	equal(t, "whether it is listed", slices.Contains(slices.Concat(s.report.Held, s.report.InUse), good.Release.Short()), true)
}
