package cluster

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

func TestAClusterClaimsNoLevelWhileAControllerHasYetToGoBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	upgrade := intent(1, "new")
	upgrade.App, upgrade.Spec.Runtime, upgrade.Spec.Replicas, upgrade.Spec.Hooks = spec.SelfApp, spec.Self, spec.All, spec.Hooks{}
	s.deploy(upgrade)
	s.Run(time.Hour)
	restart := func(c *controllerHost, upgraded bool) {
		c.Kill()
		if c.Start(); upgraded {
			c.SetUpgraded()
		}
		s.Run(2 * time.Hour)
	}
	for _, c := range s.controllers {
		restart(c, true)
	}
	equal(t, "the level once upgraded", s.report.Level, level.Top)

	s.send(message.Intent{App: spec.SelfApp, Generation: 2, Remove: true})
	s.Run(2 * time.Hour)
	for _, c := range s.controllers {
		equal(t, "whether it is removed before all have gone back", s.statusOf(spec.SelfApp).State == message.Removed, false)
		equal(t, "the level before all have gone back", s.report.Level, level.First)
		restart(c, false)
	}
	equal(t, "the state once all have", s.statusOf(spec.SelfApp).State, message.Removed)
	equal(t, "the level of an installed program that is new", s.report.Level, level.Top)
}

func TestAClusterClaimsNoLevelWhileAnAgentMayHaveYetToGoBack(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	upgrade := intent(1, "new")
	upgrade.App, upgrade.Spec.Runtime, upgrade.Spec.Replicas, upgrade.Spec.Hooks = spec.SelfApp, spec.Self, spec.All, spec.Hooks{}
	s.deploy(upgrade)
	s.Run(time.Hour)
	restart := func(upgraded bool) {
		s.machines[0].Kill()
		s.machines[0].upgraded = upgraded
		s.machines[0].Host.Start()
		s.Run(2 * time.Hour)
	}
	restart(true)
	equal(t, "the level once upgraded", s.report.Level, level.Top)

	s.send(message.Intent{App: spec.SelfApp, Generation: 2, Remove: true})
	s.await("the removal", func() bool { return s.statusOf(spec.SelfApp).State == message.Removed })
	equal(t, "the level before it has gone back", s.report.Level, level.First)

	s.machines[0].Kill()
	for _, c := range s.controllers {
		c.Kill()
		c.Start()
	}
	s.Run(2 * time.Hour)
	equal(t, "the level while it is away", s.report.Level, level.First)
	s.machines[0].Host.Start()
	restart(false)
	equal(t, "the level of an installed program that is new", s.report.Level, level.Top)
}

func TestAClusterTellsOnlyARestoredGroundThatItWasRaised(t *testing.T) {
	t.Parallel()
	s := installed(t, 1)
	for _, c := range s.controllers {
		c.SetLevel(level.Top)
	}
	s.install(intent(2, "b"))
	equal(t, "before any restore", s.report.Raised, 0)
	restored := &inbound{notice: message.Notice{
		Slot: message.Slot{Kind: message.KindReceipt, From: groundNode}, Stamp: message.Stamp{Epoch: 1000}, Body: wire.Encode(message.Receipt{}),
	}}
	for _, c := range s.controllers {
		c.node.offer(restored)
	}
	s.Run(time.Minute)
	equal(t, "after one", s.report.Raised, level.Top)
}

func TestAClusterSaysPromptlyThatItsPackagesLetItBeRaised(t *testing.T) {
	t.Parallel()
	s := installed(t, 1)
	s.Run(time.Hour)
	s.leader().machines[0].Level = level.Previous
	s.install(intent(2, "b"))
	s.Run(time.Hour)
	equal(t, "the level with an old agent", s.prompt.Level, level.Previous)
	s.machines[0].Kill()
	s.machines[0].Host.Start()
	s.Run(3 * lazyDelay)
	equal(t, "the level in the last urgent report", s.prompt.Level, level.Top)
}

func TestARemovalThatWaitsForAControllerHoldsUpNoLaterUpgrade(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 1)
	upgrade := func(generation uint64, name string) {
		next := intent(generation, name)
		next.App, next.Spec.Runtime, next.Spec.Replicas, next.Spec.Hooks = spec.SelfApp, spec.Self, spec.All, spec.Hooks{}
		s.deploy(next)
		s.Run(2 * time.Hour)
	}
	upgrade(1, "new")
	for _, c := range s.controllers {
		c.SetUpgraded()
	}
	s.send(message.Intent{App: spec.SelfApp, Generation: 2, Remove: true})
	s.Run(2 * time.Hour)
	equal(t, "whether it is removed", s.statusOf(spec.SelfApp).State == message.Removed, false)
	upgrade(3, "newer")
	equal(t, "the generation", s.statusOf(spec.SelfApp).Generation, 3)
	equal(t, "its state", s.statusOf(spec.SelfApp).State, message.Running)
}

func TestAReportNamesTheStandbysThatHaveYetToFollowAnUpgrade(t *testing.T) {
	t.Parallel()
	s := newSiteWith(t, 1, 1, 2)
	upgrade := intent(1, "new")
	upgrade.App, upgrade.Spec.Runtime, upgrade.Spec.Replicas, upgrade.Spec.Hooks = spec.SelfApp, spec.Self, spec.All, spec.Hooks{}
	lagging := func(standby int, runs keeper.Runs) string {
		keeper.SetRuns(s.controllers[standby].seat.Keeper(), runs)
		s.Run(2 * time.Minute)
		return fmt.Sprint(s.statusOf(spec.SelfApp).Lagging.Members())
	}
	s.deploy(upgrade)
	s.Run(time.Hour)
	equal(t, "on the installed program", lagging(3, keeper.Runs{Proven: true}), "[3 4]")
	equal(t, "with one that its agent upgrades", lagging(4, keeper.Runs{ByAgent: true}), "[3]")
	equal(t, "on trial", lagging(3, keeper.Runs{Release: upgrade.Release.Short()}), "[3]")
	equal(t, "once it is proven", lagging(3, keeper.Runs{Proven: true, Release: upgrade.Release.Short()}), "[]")
	s.send(message.Intent{App: spec.SelfApp, Generation: 2, Remove: true})
	s.Run(time.Hour)
	equal(t, "after a removal", lagging(4, keeper.Runs{ByAgent: true}), "[3]")
	equal(t, "once it has gone back", lagging(3, keeper.Runs{Proven: true}), "[]")
}

func TestAMachineWithAnOlderPackageAndNoUpgradeIsNamed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 2)
	s.Run(time.Hour)
	s.raise()
	s.leader().machines[1].Level = level.Previous
	everywhere := intent(1, "a")
	everywhere.Spec.Replicas = spec.All
	s.install(everywhere)
	s.Run(time.Hour)
	contains(t, s.status().Note, "machine 1 runs an older package")
	contains(t, strings.Join(s.report.Problems, "; "), "machine 1 runs an older package")
}
