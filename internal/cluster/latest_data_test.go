package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
)

func (s *rig) remove(generation uint64) {
	s.t.Helper()
	s.send(message.Intent{App: web, Generation: generation, Remove: true})
	s.expect(generation, message.Removed)
}

// moves leave an app's latest data on machine 1, and stale data on machine 0, by generation 5.
var moves = map[string]func(*rig){
	"a drain": func(s *rig) {
		s.install(stateless(1, 1))
		s.moveOff(0)
	},
	"a drain during a restart": func(s *rig) {
		s.install(stateless(1, 1))
		s.tell(message.KindRequest, message.Request{ID: 1, Action: message.Restart, App: web})
		s.await("the restart", func() bool { return s.startsOf("1") == 2 })
		s.moveOff(0)
	},
	"a rollout": func(s *rig) {
		s.install(stateless(1, 1))
		s.install(onMachines(stateless(2, 1), "true"))
	},
	"a machine that was down": func(s *rig) {
		s.install(stateless(1, 1))
		s.machines[0].powerOff()
		s.Run(time.Hour)
		s.machines[0].Host.Start()
		s.Run(time.Minute)
	},
	"an earlier removal": func(s *rig) {
		s.install(stateless(1, 1))
		s.remove(2)
		s.assign(message.Drain, 0)
		s.install(stateless(3, 1))
		s.assign(message.Enlist, 0)
	},
	"a failed move back": func(s *rig) {
		s.install(stateless(1, 1))
		s.moveOff(0)
		s.deploy(onMachines(sickly(2, 1), "false"))
		s.expect(2, message.Failed)
	},
	"a held failure in its place": func(s *rig) {
		s.install(stateless(1, 1))
		s.moveOff(0)
		s.deploy(holding(sickly(2, 1)))
		s.expect(2, message.Failed)
	},
	"a job before it": func(s *rig) {
		s.workOf(job(1, "0 * * * *"))
		s.install(stateless(2, 1))
		s.moveOff(0)
	},
	"a job after it": func(s *rig) {
		s.install(stateless(1, 1))
		s.assign(message.Drain, 0)
		s.workOf(job(2, "0 * * * *"))
		s.assign(message.Enlist, 0)
	},
	"a stateful time after it": func(s *rig) {
		s.install(stateless(1, 1))
		s.moveOff(0)
		s.install(stateful(2, 1))
	},
}

func TestARedeployAfterARemovalReturnsToTheLatestData(t *testing.T) {
	t.Parallel()
	for name, move := range moves {
		for kind, next := range map[string]message.Intent{"a hook": stateless(7, 1), "no hook": unhooked(stateless(7, 1)), "stateful": stateful(7, 1)} {
			for _, faults := range []bool{false, true} {
				t.Run(fmt.Sprint(name, ", ", kind, ", ", faults), func(t *testing.T) {
					s := newSite(t, 1, 3)
					move(s)
					latest := s.machines[1].writer
					if s.remove(6); faults {
						s.Run(time.Minute)
						s.powerCut()
						s.wipeControllers()
					}
					hooks := len(s.hooks)
					s.install(next)
					equal(t, "its machine and data", s.data(), "1: "+latest+"; ")
					for _, hook := range s.hooks[hooks:] {
						equal(t, "the hook's machine", hook.machine, 1)
					}
				})
			}
		}
	}
}

func TestAServiceThatBecomesAJobKeepsItsLatestData(t *testing.T) {
	t.Parallel()
	for name, move := range moves {
		for _, schedule := range schedules {
			t.Run(fmt.Sprint(name, schedule), func(t *testing.T) {
				s := newSite(t, 1, 3)
				move(s)
				latest := s.machines[1].writer
				equal(t, "the job's machine", s.workOf(job(6, schedule)), 1)
				equal(t, "its data", s.machines[1].writer, latest)
			})
		}
	}
}

func TestAMachineThatMissesARemovalKeepsItsRank(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*rig) *fakeRuntime{
		"the stale one was dead": func(s *rig) *fakeRuntime {
			s.machines[0].powerOff()
			s.Run(time.Hour)
			return s.machines[0]
		},
		"the latest one reboots": func(s *rig) *fakeRuntime {
			s.moveOff(0)
			s.machines[1].powerOff()
			return s.machines[1]
		},
		"its agent restarts": func(s *rig) *fakeRuntime {
			s.moveOff(0)
			s.machines[1].Kill()
			return s.machines[1]
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(stateless(1, 1))
			away := leave(s)
			s.remove(2)
			away.Host.Start()
			s.Run(time.Minute)
			s.install(stateless(3, 1))
			equal(t, "the instance's machine", s.host(0).index, 1)
		})
	}
}

func TestAFailedRedeployElsewhereDoesNotDrawTheNextOne(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	moves["a drain"](s)
	s.remove(2)
	s.deploy(onMachines(sickly(3, 1), "false"))
	s.expect(3, message.Failed)
	s.install(stateless(4, 1))
	equal(t, "the instance's machine", s.host(0).index, 1)
}

func TestARedeployStaysWithItsHookWhicheverMachineComesAndGoes(t *testing.T) {
	t.Parallel()
	for machine := range 2 {
		t.Run(fmt.Sprint(machine), func(t *testing.T) { redeployWhileAway(t, machine) })
	}
}

func redeployWhileAway(t *testing.T, machine int) {
	for _, leaves := range []time.Duration{0, 1100 * time.Millisecond, 1200 * time.Millisecond} {
		for _, away := range []time.Duration{time.Second, 30 * time.Second, 5 * time.Minute} {
			for name, fault := range map[string]func(*fakeRuntime) func(){
				"a restart": func(m *fakeRuntime) func() { m.Kill(); return m.Host.Start },
				"a freeze":  func(m *fakeRuntime) func() { m.Pause(); return m.Resume },
			} {
				t.Run(fmt.Sprint(name, leaves, away), func(t *testing.T) {
					s := newSite(t, 1, 3)
					moves["a drain"](s)
					s.remove(2)
					next := stateless(3, 1)
					next.Spec.Env["HOOK"] = "slow"
					next.Spec.Hooks.Timeout *= 100
					s.After(leaves, func() { s.After(away, fault(s.machines[machine])) })
					s.install(next)
					equal(t, "the instance's machine", s.host(0).index, s.hooks[1].machine)
				})
			}
		}
	}
}

func TestAJobKeepsItsMachineThoughAServiceHasRunThereAndElsewhere(t *testing.T) {
	t.Parallel()
	for name, back := range map[string]func(*rig){
		"a deploy": func(s *rig) {
			s.install(unhooked(stateless(2, 2)))
			s.install(job(3, "0 * * * *"))
		},
		"a failure on its machine": func(s *rig) {
			s.machines[1].data[web+" is spoilt"] = true
			next := unhooked(stateless(2, 2))
			next.Spec.Rollout.MinHealthy = 1
			s.deploy(next)
			s.expect(2, message.Failed)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 2)
			s.assign(message.Drain, 0)
			s.workOf(job(1, "0 * * * *"))
			s.assign(message.Enlist, 0)
			back(s)
			s.Run(2 * time.Hour)
			equal(t, "the job's machine", s.leader().keeper.App(web).Run.Claim.Machine, 1)
		})
	}
}

func TestARedeployReturnsToAMachineThatWasDrainedWithNowhereToGo(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.install(onMachines(stateless(1, 1), "false"))
	s.install(onMachines(stateless(2, 1), "true"))
	latest := s.data()
	s.assign(message.Drain, 1)
	s.await("the stop", func() bool { return s.running() == "" })
	s.remove(3)
	s.assign(message.Enlist, 1)
	s.install(stateless(4, 1))
	equal(t, "its machine and data", s.data(), latest)
}

func TestOfTwoMachinesThatMissedARemovalAlikeTheLastToServeHasTheLatestData(t *testing.T) {
	t.Parallel()
	for _, firstReturns := range []bool{false, true} {
		s := newSite(t, 1, 3)
		s.assign(message.Drain, 2)
		s.install(stateless(1, 1))
		last := 1
		for _, m := range s.machines[:2] {
			m.Partition()
			s.Run(time.Hour)
		}
		if firstReturns {
			last = 0
			s.machines[0].Heal()
			s.Run(time.Hour)
			s.machines[0].Partition()
			s.Run(time.Hour)
		}
		s.send(message.Intent{App: web, Generation: 2, Remove: true})
		s.expect(2, message.Removed)
		for _, m := range s.machines[:2] {
			m.Heal()
			s.Run(time.Hour)
		}
		s.install(stateless(3, 1))
		equal(t, "its machine", s.host(0).index, last)
	}
}

func TestARedeployWaitsOutARebootOfItsLatestDataOrSaysThatItStartedWithout(t *testing.T) {
	t.Parallel()
	for name, move := range moves {
		for kind, next := range map[string]message.Intent{"a hook": stateless(7, 1), "no hook": unhooked(stateless(7, 1)), "a job": job(7, "0 * * * *")} {
			for _, fault := range []string{"a reboot", "a slow start after a power cut", "a long absence", "a reboot of the stale one"} {
				t.Run(fmt.Sprint(name, ", ", kind, ", ", fault), func(t *testing.T) {
					s := newSite(t, 1, 3)
					move(s)
					s.remove(6)
					s.Run(time.Minute)
					away := s.machines[1]
					switch fault {
					case "a slow start after a power cut":
						s.powerCut()
						s.startAll()
					case "a reboot of the stale one":
						away = s.machines[0]
					}
					if away.powerOff(); fault != "a long absence" {
						s.After(90*time.Second, away.Host.Start)
					}
					if s.install(next); fault == "a long absence" {
						contains(t, s.status().Note, "without machine 1")
						return
					}
					equal(t, "its note", s.status().Note, "")
					if s.Run(2 * time.Hour); next.Spec.Job {
						equal(t, "the job's machine", s.leader().keeper.App(web).Run.Claim.Machine, 1)
					} else {
						equal(t, "its machine", s.host(0).index, 1)
					}
				})
			}
		}
	}
}
