package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

var oneGPU = spec.Resources{GPU: 1}

// siteOffering has a machine for each offer.
func siteOffering(t *testing.T, offers ...spec.Offer) *rig {
	s := newSite(t, 1, len(offers))
	for i, m := range s.machines {
		m.reoffer(offers[i])
	}
	s.Run(time.Minute)
	return s
}

// reoffer restarts the agent, and leaves its apps running.
func (r *fakeRuntime) reoffer(offer spec.Offer) {
	r.offer = offer
	r.Kill()
	r.Host.Start()
}

func reserving(name string, generation uint64, resources spec.Resources, settings ...string) message.Intent {
	in := intent(generation, fmt.Sprint(name, generation), settings...)
	in.App, in.Spec.Replicas, in.Spec.Resources = name, 1, resources
	return in
}

// holds gives the machine and the GPUs of each of an app's instances, an hour from now.
func (s *rig) holds(app string) (text string) {
	s.Run(time.Hour)
	for _, p := range s.instances(app) {
		text += fmt.Sprintf("%d:%s", p.machine, p.Env["LODESTAR_DEVICE_GPU"])
	}
	return text
}

func TestADeviceIsLentOnceAndPassesOnWhenItsHolderHasEnded(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{}, spec.Offer{GPU: []string{"a", "b"}})
	s.deploy(reserving("first", 1, oneGPU))
	equal(t, "the first", s.holds("first"), "1:a")
	s.machines[1].reoffer(s.machines[1].offer)
	s.deploy(reserving("second", 1, oneGPU))
	equal(t, "the second, under a new agent", s.holds("second"), "1:b")
	s.deploy(reserving("third", 1, oneGPU))
	equal(t, "the third", s.holds("third"), "")
	contains(t, s.statusOf("third").Note, "machine 1 has 0 gpu unreserved, where it needs 1 gpu")

	s.machines[1].unkillable = true
	s.deploy(message.Intent{App: "first", Generation: 2, Remove: true})
	equal(t, "the third, while the first is stopping", s.holds("third"), "")
	s.machines[1].exit(s.instances("first")[0].ID, 0, "")
	equal(t, "the third, at last", s.holds("third"), "1:a")
}

func TestAnUpgradeKeepsRoomForItsRevert(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{GPU: []string{"a"}})
	s.install(reserving(web, 1, oneGPU))
	s.deploy(reserving("rival", 1, oneGPU))
	s.deploy(reserving(web, 2, spec.Resources{}, "APP=sick"))
	s.expect(2, message.Failed)
	equal(t, "the reverted app", s.holds(web), "0:a")
	s.install(reserving(web, 3, spec.Resources{}))
	equal(t, "its rival", s.holds("rival"), "0:a")
}

func TestJobsTakeTurnsAtADevice(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{GPU: []string{"a"}})
	for _, name := range []string{"train", "render"} {
		run := job(1, "", "HOOK=slow")
		run.App, run.Spec.Resources = name, oneGPU
		s.deploy(run)
	}
	s.Run(time.Hour)
	if len(s.hooks) != 2 || s.hooks[1].began-s.hooks[0].began < 20*time.Minute || s.statusOf("render").State != message.Running {
		t.Errorf("the runs were %v, and the second job is %+v", s.hooks, s.statusOf("render"))
	}
}

func TestOnlyAMachineThatStatesItsMemoryRefusesAnApp(t *testing.T) {
	t.Parallel()
	s, large := siteOffering(t, spec.Offer{}, spec.Offer{}), spec.Resources{Memory: 6 << 30}
	for _, in := range []message.Intent{reserving("large", 1, large), reserving("small", 1, spec.Resources{}), reserving("larger", 1, large)} {
		s.deploy(in)
	}
	equal(t, "the large apps' machines", s.holds("large")+s.holds("larger"), "0:1:")
	s.deploy(reserving("surplus", 1, large))
	equal(t, "one for which none has room", s.holds("surplus"), "0:")
	for _, m := range s.machines {
		m.reoffer(spec.Offer{Memory: 8 << 30})
	}
	s.deploy(reserving("late", 1, large))
	equal(t, "the next, once they state it", s.holds("late"), "")
	s.deploy(reserving("surplus", 2, large))
	equal(t, "an upgrade that asks for no more", s.holds("surplus"), "0:")
	equal(t, "its state", s.statusOf("surplus").State, message.Running)
}

func TestStatefulAppsThatBeginTogetherGetHomesWithRoom(t *testing.T) {
	t.Parallel()
	s, names := siteOffering(t, spec.Offer{CPU: 2}, spec.Offer{CPU: 2}, spec.Offer{CPU: 2}), []string{"one", "two", "three", "four"}
	for _, name := range names {
		in := reserving(name, 1, spec.Resources{CPU: 1.5})
		in.Spec.Stateful = true
		s.build(in.Release)
		s.tell(message.KindIntent, in)
	}
	s.Run(time.Hour)
	states := map[message.State]int{}
	for _, name := range names {
		if states[s.statusOf(name).State]++; s.statusOf(name).Stuck {
			contains(t, s.statusOf(name).Note, "has 0.5 cpu unreserved, where it needs 1.5 cpu")
		}
	}
	equal(t, "the apps' states", fmt.Sprint(states), "map[rolling-out:1 running:3]")
}

func TestAnUpgradeThatWouldCostAReplicaWaitsForRoom(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{CPU: 4}, spec.Offer{CPU: 4})
	small, large := reserving(web, 1, spec.Resources{CPU: 1}), reserving(web, 2, spec.Resources{CPU: 3})
	small.Spec.Replicas, large.Spec.Replicas = 2, 2
	s.install(small)
	s.deploy(reserving("rival", 1, spec.Resources{CPU: 2}))
	s.Run(time.Hour)
	s.deploy(large)
	s.Run(time.Hour)
	equal(t, "its instances", len(s.instances(web)), 2)
	contains(t, s.statusOf(web).Note, "machine 0 has 2 cpu unreserved, where it needs 3 cpu")
	s.deploy(message.Intent{App: "rival", Generation: 2, Remove: true})
	s.expect(2, message.Running)
}

func TestAnInstanceKeepsADeviceThatIsNoLongerOfferedUntilItEnds(t *testing.T) {
	t.Parallel()
	s := siteOffering(t, spec.Offer{GPU: []string{"a"}}, spec.Offer{GPU: []string{"b"}})
	s.install(reserving(web, 1, oneGPU))
	s.machines[0].reoffer(spec.Offer{})
	equal(t, "the instance", s.holds(web), "0:a")
	s.machines[0].exit(s.instances(web)[0].ID, 1, "")
	equal(t, "the next", s.holds(web), "1:b")
}

func TestAnUpgradeKeepsRoomForTheReplicasThatItHasStopped(t *testing.T) {
	t.Parallel()
	for _, stateful := range []bool{false, true} {
		for _, fails := range []bool{false, true} {
			offer := spec.Offer{GPU: []string{"a"}}
			s, both, one := siteOffering(t, offer, offer), reserving(web, 1, oneGPU), reserving(web, 2, oneGPU)
			both.Spec.Replicas, one.Spec.Rollout.Probation = 2, spec.Duration(90*time.Minute)
			both.Spec.Stateful, one.Spec.Stateful = stateful, stateful
			s.install(both)
			s.deploy(reserving("rival", 1, oneGPU))
			s.install(one)
			if equal(t, "the rival, on probation", s.holds("rival"), ""); !fails {
				equal(t, "the rival afterwards", s.holds("rival"), "1:a")
				continue
			}
			for range 3 {
				s.host(0).crashAll()
				s.Run(time.Minute)
			}
			equal(t, "the reverted app", s.holds(web), "0:a1:a")
		}
	}
}

func TestGoingBackTakesNoRoomThatTheGoodReleaseNeverHad(t *testing.T) {
	t.Parallel()
	offer, large := spec.Offer{Memory: 4 << 30}, spec.Resources{Memory: 3 << 30}
	s, good, small := siteOffering(t, offer, offer), reserving(web, 1, large), reserving(web, 2, spec.Resources{})
	good.Spec.Replicas, small.Spec.Replicas, small.Spec.Rollout.Probation = 2, 2, spec.Duration(5*time.Hour)
	s.deploy(reserving("rival", 1, large))
	equal(t, "the rival", s.holds("rival"), "0:")
	s.install(good)
	s.install(small)
	equal(t, "the upgrade", len(s.instances(web)), 2)
	s.send(message.Intent{App: web, Generation: 3, Rollback: true, LastGood: true})
	equal(t, "the good release", s.holds(web), "1:")
	s.expect(3, message.Running)
}

func TestARevertKeepsItsRoomUnderALoweredOffer(t *testing.T) {
	t.Parallel()
	s, large := siteOffering(t, spec.Offer{Memory: 6 << 30}), spec.Resources{Memory: 3 << 30}
	s.deploy(reserving("rival", 1, large))
	s.install(reserving(web, 1, large))
	s.Run(time.Hour)
	s.machines[0].reoffer(spec.Offer{Memory: 4 << 30})
	s.deploy(reserving(web, 2, spec.Resources{}, "APP=sick"))
	s.expect(2, message.Failed)
	equal(t, "the reverted app", s.holds(web), "0:")
	equal(t, "its healthy instances", s.status().Healthy, 1)
}

func TestARevertTakesNoRoomThatADrainGaveAway(t *testing.T) {
	t.Parallel()
	offer, large := spec.Offer{Memory: 4 << 30}, spec.Resources{Memory: 3 << 30}
	s, good, small := siteOffering(t, offer, offer, offer), reserving(web, 1, large), reserving(web, 2, spec.Resources{}, "APP=sick")
	good.Spec.Replicas, small.Spec.Replicas = 2, 2
	s.install(good)
	s.Run(time.Hour)
	s.assign(message.Drain, 0)
	s.Run(time.Hour)
	s.assign(message.Enlist, 0)
	s.deploy(reserving("rival", 1, large))
	equal(t, "the rival", s.holds("rival"), "0:")
	s.assign(message.Drain, 2)
	s.deploy(small)
	s.expect(2, message.Failed)
	equal(t, "the reverted app", s.holds(web), "1:")
}
