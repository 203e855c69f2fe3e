package cluster

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"lodestar/internal/cluster/app"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func onMachines(next message.Intent, odd string) message.Intent {
	next.Spec.Machines = map[string]string{"odd": odd}
	return next
}

func TestTheLastGoodReleaseIsHealedWhileItsUpgradeIsStuck(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]message.Intent{
		"no machine fits":            onMachines(unhooked(stateless(2, 1)), "none"),
		"none fits a job":            onMachines(job(2, "0 * * * *"), "none"),
		"the one that fits is stuck": onMachines(unhooked(stateless(2, 1)), "true"),
	} {
		for fault, strike := range map[string]func(*rig){
			"its machine dies": func(s *rig) { s.machines[0].powerOff() },
			"it crashes":       func(s *rig) { s.crashInstance(s.instances(web)[0]) },
		} {
			t.Run(name+", "+fault, func(t *testing.T) {
				s := newSite(t, 1, 3)
				s.install(onMachines(stateless(1, 1), "false"))
				s.machines[1].unprepared = syscall.EIO
				s.deploy(next)
				s.Run(time.Hour)
				s.expectRunning("1")
				strike(s)
				s.Run(time.Hour)
				s.expectRunning("1")
				equal(t, "the state, and the starts", s.status().State == message.RollingOut && s.startsOf("1") == 2, true)
				s.machines[1].unprepared = nil
				s.install(onMachines(stateless(3, 1), "true"))
				s.expectRunning("3")
			})
		}
	}
}

func TestTheLastGoodJobRunsWhileNoMachineFitsItsUpgrade(t *testing.T) {
	t.Parallel()
	for name, next := range map[string]message.Intent{
		"a schedule": holding(job(2, "*/10 * * * *")), "one run": job(2, ""), "a service": unhooked(stateless(2, 1)),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(job(1, "*/10 * * * *"))
			s.machines[1].powerOff()
			s.Run(15*time.Minute - s.Now())
			s.deploy(onMachines(next, "true"))
			s.Run(time.Hour)
			equal(t, "the runs", len(s.runs), 7)
			s.machines[1].Host.Start()
			s.expect(2, message.Running)
			s.Run(time.Hour)
			equal(t, "the runs after the upgrade", len(s.runs), 7+6*oneIf(next.Spec.Schedule != ""))
		})
	}
}

func TestAnAgentsRestartMovesNothingWhileARolloutWaits(t *testing.T) {
	t.Parallel()
	slow := stateless(2, 1)
	slow.Spec.Env["HOOK"], slow.Spec.Hooks.Timeout = "slow", spec.Duration(time.Hour)
	for name, next := range map[string]message.Intent{"a long hook": slow, "no machine fits": onMachines(unhooked(stateless(2, 1)), "none")} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(stateless(1, 1))
			before := s.data()
			s.deploy(next)
			s.Run(10 * time.Minute)
			s.machines[0].Kill()
			s.Run(100 * time.Second)
			s.machines[0].Host.Start()
			s.Run(time.Hour)
			equal(t, "its data", s.data(), before)
			equal(t, "the starts of the first release", s.startsOf("1"), 1)
		})
	}
}

func TestUnderHoldAStuckUpgradeResumesNoJobThatAFailureStopped(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		second message.Intent
		runs   int
	}{
		"a job that failed":    {job(2, "", "HOOK=fail"), 0},
		"a hook that failed":   {stateful(2, 1, "HOOK=fail"), 0},
		"a job that never ran": {onMachines(job(2, "*/10 * * * *"), "none"), 6},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(holding(job(1, "*/10 * * * *")))
			s.deploy(holding(c.second))
			s.Run(25*time.Minute - s.Now())
			before := len(s.runs)
			s.deploy(holding(onMachines(job(3, "*/10 * * * *"), "none")))
			s.Run(time.Hour)
			equal(t, "the generation, and the runs under it", [2]int{int(s.status().Generation), len(s.runs) - before}, [2]int{3, c.runs})
		})
	}
}

func TestAReplacedReplicaThatReturnsDuringATrialElsewhereIsNotStarted(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(onMachines(stateless(1, 1), "false"))
	s.machines[0].powerOff()
	s.Run(time.Hour)
	next := onMachines(unhooked(stateless(2, 1)), "true")
	next.Spec.Env["APP"], next.Spec.Rollout.Deadline = "sick", spec.Duration(2*time.Hour)
	s.deploy(next)
	s.Run(10 * time.Minute)
	s.machines[0].Host.Start()
	s.Run(time.Hour)
	equal(t, "the old release's starts, and its machine", [2]int{s.startsOf("1"), s.instancesOf("1")[0].machine}, [2]int{2, 2})
}

func TestHealingStopsNothingThatTheLastGoodReleaseCannotReplace(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(onMachines(stateless(1, 1), "true"))
	s.machines[1].powerOff()
	second := holding(onMachines(stateless(2, 1), "false"))
	second.Spec.Env["APP"] = "sick"
	s.Run(time.Minute)
	s.deploy(second)
	s.expect(2, message.Failed)
	s.deploy(onMachines(unhooked(stateless(3, 1)), "none"))
	s.Run(time.Hour)
	s.expectRunning("2")
}

func TestNoMachineIsGivenTheLastGoodReleaseWithoutItsLabels(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(onMachines(stateless(1, 1), "false"))
	second := holding(onMachines(stateless(2, 1), "true"))
	second.Spec.Env["APP"] = "crash"
	s.deploy(second)
	s.expect(2, message.Failed)
	s.deploy(onMachines(unhooked(stateless(3, 1)), "none"))
	s.Run(time.Hour)
	equal(t, "its starts", s.startsOf("1"), 1)
}

func TestUnderHoldTheLastGoodReleaseIsHealedUntilItsUpgradeHasRun(t *testing.T) {
	t.Parallel()
	for name, upgrades := range map[string][]message.Intent{
		"no machine fits":            {onMachines(unhooked(stateless(2, 1)), "none")},
		"none fits its hook":         {onMachines(stateless(2, 1), "none")},
		"the one that fits is stuck": {onMachines(unhooked(stateless(2, 1)), "true")},
		"none fits two in turn":      {onMachines(unhooked(stateless(2, 1)), "none"), onMachines(unhooked(stateless(3, 1)), "none")},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1, 3)
			s.install(onMachines(stateless(1, 1), "false"))
			s.machines[1].unprepared = syscall.EIO
			for _, next := range upgrades {
				s.deploy(holding(next))
				s.Run(time.Hour)
			}
			s.leader().Kill()
			s.machines[0].powerOff()
			s.Run(time.Hour)
			s.expectRunning("1")
			s.machines[1].unprepared = nil
			s.install(holding(onMachines(unhooked(stateless(4, 1)), "true")))
			s.expectRunning("4")
		})
	}
}

func TestUnderHoldNothingOldStartsAnewOnceTheUpgradeMayHaveRun(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*rig){
		"its machine dies": func(*rig) {},
		"a new leader":     func(s *rig) { s.leader().Kill() },
		"a lost log": func(s *rig) {
			for _, c := range s.controllers {
				c.wipe()
				c.Start()
			}
		},
		"another upgrade": func(s *rig) { s.deploy(holding(onMachines(unhooked(stateless(3, 1)), "none"))) },
	} {
		for _, hook := range []bool{false, true} {
			t.Run(fmt.Sprint(name, hook), func(t *testing.T) {
				s := newSite(t, 1, 8)
				s.install(onMachines(stateless(1, 1), "false"))
				for _, machine := range []int{3, 5, 7} {
					s.assign(message.Drain, machine)
				}
				next := holding(onMachines(stateless(2, 1), "true"))
				if !hook {
					next = unhooked(next)
				}
				s.deploy(next)
				s.await("the new instance", func() bool { return s.startsOf("2") == 1 })
				s.machines[0].powerOff()
				s.machines[1].powerOff()
				strike(s)
				s.Run(time.Hour)
				equal(t, "whether it has a leader, and the starts of the first release", fmt.Sprint(s.leader().office.Established, s.startsOf("1")), "true 1")
			})
		}
	}
}

func TestUnderHoldARecordOfTheReleasedProgramHealsNothing(t *testing.T) {
	t.Parallel()
	for _, another := range []bool{false, true} {
		s := newSite(t, 1, 3)
		s.install(stateless(1, 1))
		s.deploy(holding(sickly(2, 1)))
		s.expect(2, message.Failed)
		s.deploy(holding(onMachines(stateless(3, 1), "none")))
		s.Run(time.Minute)
		leader := s.leader()
		leader.Process().Post(func() { leader.change(leader.apps[web], func(r *app.Record) { r.Left, r.Untried = nil, false }) })
		if s.Run(time.Minute); another {
			s.deploy(holding(onMachines(unhooked(stateless(4, 1)), "none")))
		}
		s.machines[0].powerOff()
		s.Run(time.Hour)
		equal(t, "the starts of the first release", s.startsOf("1"), 1)
	}
}

// loseMachineBehind has the good release's machine die behind two generations that fit none, the second under hold.
func loseMachineBehind(t *testing.T, first message.Intent) *rig {
	s := newSite(t, 1, 3)
	s.install(stateless(1, 1))
	s.deploy(onMachines(first, "none"))
	s.Run(time.Minute)
	s.deploy(holding(onMachines(stateless(3, 1), "none")))
	s.expect(3, message.RollingOut)
	s.host(0).powerOff()
	s.Run(time.Hour)
	return s
}

func TestUnderHoldAnEarlierHookThatNeverRanStopsNoHealing(t *testing.T) {
	t.Parallel()
	loseMachineBehind(t, stateless(2, 1)).expectRunning("1")
}

func TestUnderHoldAnEarlierUpgradeThatNeverRanStopsNoHealing(t *testing.T) {
	t.Parallel()
	s := loseMachineBehind(t, unhooked(stateless(2, 1)))
	equal(t, "the starts of the second release", s.startsOf("2"), 0)
	s.expectRunning("1")
}

func TestTheLastGoodReleaseReplacesWhatADisplacedUpgradeBroke(t *testing.T) {
	t.Parallel()
	slow := stateless(3, 2)
	slow.Spec.Env["HOOK"] = "slow"
	for name, next := range map[string]message.Intent{"no machine fits": onMachines(unhooked(stateless(3, 2)), "none"), "a long hook": slow} {
		for _, isStateful := range []bool{false, true} {
			t.Run(fmt.Sprint(name, isStateful), func(t *testing.T) {
				s, good, broken := newSite(t, 1, 4), stateless(1, 2), sickly(2, 2)
				good.Spec.Stateful, broken.Spec.Stateful = isStateful, isStateful
				broken.Spec.Rollout.MaxUnavailable = 2
				s.install(good)
				s.deploy(broken)
				s.Run(30 * time.Second)
				s.expectRunning("2 2")
				s.deploy(next)
				s.Run(3 * time.Minute)
				s.expectRunning("1 1")
				equal(t, "its machines", s.where(web), "[0 1]")
			})
		}
	}
}

func TestUnderHoldAHealedReplicaThatHasYetToStartIsCalledOffWithTheHooksClaim(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 4)
	s.install(onMachines(stateless(1, 1), "false"))
	s.assign(message.Drain, 1)
	s.assign(message.Drain, 3)
	next := holding(onMachines(stateless(2, 1), "true"))
	next.Spec.Env["HOOK"] = "slow"
	s.deploy(next)
	s.machines[2].unprepared = syscall.EIO
	s.cutPowerOf(s.instances(web))
	equal(t, "whether the old release was ordered", s.leader().apps[web].Slots[2].Version != 0, true)
	s.assign(message.Enlist, 1)
	s.await("the hook", func() bool { return len(s.hooks) == 2 })
	s.machines[2].unprepared = nil
	s.expect(2, message.Running)
	equal(t, "the starts of the old release", s.startsOf("1"), 1)
}

func TestAStatefulUpgradeCountsARebootingReplicaAsUnavailable(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(stateful(1, 2))
	s.host(1).powerOff()
	s.Run(20 * time.Second)
	s.deploy(unhooked(stateful(2, 2)))
	s.Run(time.Minute)
	s.expectRunning("1")
	s.Run(2 * time.Minute)
	s.expectRunning("2")
}
