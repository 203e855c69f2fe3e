package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func installed(t *testing.T, machines int) *rig {
	t.Helper()
	s := newSite(t, 1, machines)
	s.install(intent(1, "a"))
	s.fewest = 3
	return s
}

func TestFirstInstallStartsItsReplicasTogether(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 5)
	s.send(intent(1, "a"))
	s.expectWaiting(1, message.ForRelease)
	equal(t, "percent", s.status().Waiting[0].Percent, 25)
	built := s.Now()
	s.build(releaseOf("a"))
	s.expect(1, message.Running)
	if took := s.Now() - built; took > 14*time.Second {
		t.Errorf("took %v for a hook of 1s, a start of 1s and a minHealthy of 10s", took)
	}
	s.expectRunning("a a a")
	equal(t, "hooks", len(s.hooks), 1)
	equal(t, "healthy", s.status().Healthy, 3)
	equal(t, "intent", s.status().Intent, intent(1, "a").Hash())
	env := s.starts[0].Env
	equal(t, "env", fmt.Sprint(env["LODESTAR_APP"], env["LODESTAR_CLUSTER"], env["LODESTAR_GENERATION"]), "webmoon1")
}

func TestUpgradeReplacesOneAtATime(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	s.install(intent(2, "b"))
	s.expectRunning("b b b")
	equal(t, "fewest healthy", s.fewest, 2)
	equal(t, "starts", len(s.starts), 6)
	equal(t, "previous release", s.hooks[1].Env["LODESTAR_PREVIOUS_RELEASE"], releaseOf("a").String())
}

func TestFailedRolloutReturnsToTheLastGoodReleaseUnderItsOwnNumber(t *testing.T) {
	t.Parallel()
	for behaviour, note := range map[string]string{"APP=sick": "not healthy within 5m", "APP=crash": "exited 3 times: exit status 1", "HOOK=fail": "the hook on machine"} {
		t.Run(behaviour, func(t *testing.T) {
			s := installed(t, 5)
			s.deploy(intent(2, "b", behaviour))
			s.expect(2, message.Failed)
			s.expectRunning("a a a")
			equal(t, "release", s.status().Release, releaseOf("a").Short())
			equal(t, "two stayed healthy", s.fewest >= 2, true)
			contains(t, s.outcomes[2].Note, note)
			log := s.logs[keyOf(uint64(s.report.Logs[0]))]
			equal(t, "log", fmt.Sprint(log.Generation, log.Dropped, string(log.Tail)), "2 7last words\n")

			host := s.host(2)
			host.powerOff()
			host.Host.Start()
			s.Run(time.Minute)
			equal(t, "a restart's generation", s.starts[len(s.starts)-1].Generation, 2)
		})
	}
}

func TestFailedFirstInstallLeavesNothingRunning(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(intent(1, "a", "APP=sick"))
	s.expect(1, message.Failed)
	s.expectRunning("")
}

func TestMissingRuntimeFailsTheGenerationAndSaysSo(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	next := intent(2, "b")
	next.Spec.Runtime = spec.Container
	s.deploy(next)
	s.expect(2, message.Failed)
	contains(t, s.outcomes[2].Note, "no container runtime")
	s.expectRunning("a a a")
}

func TestHoldStartsNoOldCode(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	next := intent(2, "b", "APP=sick")
	next.Spec.Rollout.OnFailure = spec.Hold
	s.deploy(next)
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	s.expectRunning("a a b")
	equal(t, "starts", len(s.starts), 4)
	s.install(intent(3, "c"))
	s.expectRunning("c c c")
}

func TestRollbackAndScalingRestartNothingNeedlessly(t *testing.T) {
	t.Parallel()
	s := installed(t, 5)
	back := intent(2, "a")
	back.Rollback = true
	s.install(back)
	equal(t, "the hook is told", s.hooks[1].Env["LODESTAR_ROLLBACK"], "1")
	for i, replicas := range []spec.Replicas{spec.All, 2} {
		scaled := intent(uint64(3+i), "a")
		scaled.Spec.Replicas = replicas
		s.install(scaled)
	}
	s.expectRunning("a a")
	equal(t, "starts", len(s.starts), 5)
}

func TestLastGoodIsResolvedOnTheCluster(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.deploy(intent(2, "b", "APP=sick"))
	s.Run(20 * time.Second)
	began := s.Now()
	s.install(message.Intent{App: web, Generation: 3, Rollback: true, LastGood: true})
	s.expectRunning("a a a")
	equal(t, "the displaced rollout", s.outcomes[2].State, message.Superseded)
	equal(t, "it did not wait for the deadline", s.Now()-began < time.Minute, true)

	empty := newSite(t, 1, 3)
	empty.send(message.Intent{App: web, Generation: 1, Rollback: true, LastGood: true})
	empty.expect(1, message.Failed)
}

func TestNewestWholeGenerationWinsAndTheRestAreRecorded(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for _, generation := range []uint64{4, 2, 3, 4} {
		s.send(intent(generation, fmt.Sprint(generation)))
	}
	s.build(releaseOf("3"))
	s.expect(3, message.Running)
	equal(t, "generation 2", s.outcomes[2].State, message.Superseded)
	s.deploy(intent(2, "2"))
	s.expectWaiting(4, message.ForRelease)
	s.expectRunning("3 3 3")
}

func TestBurstOfGenerationsGoesStraightToTheLast(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for generation := uint64(2); generation <= 5; generation++ {
		s.deploy(intent(generation, fmt.Sprint(generation)))
		s.Run(4 * time.Second)
	}
	s.expect(5, message.Running)
	for generation := uint64(2); generation < 5; generation++ {
		equal(t, fmt.Sprint("generation ", generation), s.outcomes[generation].State, message.Superseded)
	}
	equal(t, "fewest healthy", s.fewest, 2)
}

func TestStreamOfGenerationsDoesNotStarveTheApp(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	for generation := uint64(2); generation < 60; generation++ {
		s.deploy(intent(generation, fmt.Sprint(generation)))
		s.Run(4 * time.Second)
	}
	equal(t, "one settled in the last 20", s.settled[web] >= 40, true)
	s.expect(59, message.Running)
	equal(t, "fewest healthy", s.fewest, 2)
	equal(t, "outcomes", len(s.outcomes), 59)
}

func TestRequiredGenerationIsNeverSkippedUnlessAbandoned(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	required, after := intent(2, "b"), intent(3, "c")
	required.Required, after.After = true, 2
	s.deploy(after)
	s.expectWaiting(3, message.ForRequired)
	s.deploy(required)
	s.expect(3, message.Running)
	equal(t, "the required one", s.outcomes[2].State, message.Running)

	required = intent(4, "d")
	required.Required = true
	s.send(required)
	s.install(intent(5, "c"))
	equal(t, "the abandoned one", s.outcomes[4].State, message.Superseded)
}

func TestRemovalKeepsDataUnlessPurged(t *testing.T) {
	t.Parallel()
	s := installed(t, 4)
	away, near := s.host(0), s.host(1)
	away.Partition()
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.expect(2, message.Removed)
	s.Run(time.Hour)
	equal(t, "data kept", near.data[web], true)
	equal(t, "releases held", len(s.report.Held), 0)

	// A purge is not swallowed by the deploy behind it, and reaches a machine that was away.
	s.tell(message.KindIntent, message.Intent{App: web, Generation: 3, Remove: true, Purge: true})
	s.tell(message.KindIntent, intent(4, "b"))
	s.Run(time.Minute)
	equal(t, "data kept", near.data[web], false)
	s.build(releaseOf("b"))
	s.expect(4, message.Running)
	away.Heal()
	s.Run(time.Minute)
	s.expectRunning("b b b")
	equal(t, "old data kept", away.data[web], false)
	equal(t, "new data kept", s.host(0).data[web], true)
}

func TestStagedGenerationWaitsForItsTimeOrForResume(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	staged := intent(2, "b")
	staged.NotBefore = s.leader().now() + 2*3600
	s.deploy(staged)
	s.expectWaiting(2, message.ForTime)
	s.expect(2, message.Running)
	equal(t, "on time", s.outcomes[2].Time-staged.NotBefore < 60, true)

	paused := intent(3, "c")
	paused.Paused = true
	s.deploy(paused)
	s.expectWaiting(3, message.ForResume)
	paused.Paused, paused.Revision = false, 1
	s.send(paused)
	s.expect(3, message.Running)
}

func TestOutcomesAndLogsRepeatUntilConfirmed(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	early := s.report
	s.deploy(intent(2, "b", "APP=crash"))
	s.expect(2, message.Failed)
	s.tell(message.KindReceipt, message.Receipt{Epoch: early.Epoch, Index: early.Index})
	s.leader().Kill()
	clear(s.logs)
	s.Run(time.Hour)
	equal(t, "outcomes", fmt.Sprint(len(s.status().Outcomes), s.status().Outcomes[0].Generation, len(s.logs)), "1 2 1")
	s.tell(message.KindReceipt, message.Receipt{Epoch: s.report.Epoch, Index: s.report.Index, Logs: s.report.Logs})
	s.Run(time.Hour)
	equal(t, "unconfirmed", len(s.status().Outcomes)+len(s.report.Logs)+len(s.logs), 0)
}

func TestControllersKeepOnlyWhatIsNeeded(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.install(intent(2, "b"))
	keeping := intent(3, "c")
	keeping.Keep = []digest.Short{releaseOf("b").Short()}
	s.install(keeping)
	broken := intent(4, "d", "APP=crash")
	broken.Keep = keeping.Keep
	s.deploy(broken)
	s.expect(4, message.Failed)
	s.Run(time.Hour)
	for _, c := range s.controllers {
		equal(t, "old, kept, last good, last built",
			fmt.Sprint(c.Has(releaseOf("a")), c.Has(releaseOf("b")), c.Has(releaseOf("c")), c.Has(releaseOf("d"))), "false true true true")
	}
	equal(t, "held", len(s.report.Held), 3)
}

func TestAppsSpreadOverTheMachines(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 6)
	for i := range 8 {
		app := intent(1, "a")
		app.App = fmt.Sprint("app", i)
		s.deploy(app)
	}
	s.Run(time.Minute)
	for _, m := range s.machines {
		equal(t, "instances on a machine", len(m.programs), 4)
	}
}

func TestPurgeBehindAnAbandonedGenerationBlocksNothing(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	required := intent(2, "b")
	required.Required = true
	s.send(required)
	s.send(message.Intent{App: web, Generation: 3, Remove: true, Purge: true, After: 2})
	s.expectWaiting(3, message.ForRequired)
	s.install(intent(4, "c"))
	equal(t, "the abandoned one", s.outcomes[2].State, message.Superseded)
	equal(t, "the purge", s.outcomes[3].State, message.Removed)
}

func TestPurgeThatIsHeldBackIsSuperseded(t *testing.T) {
	t.Parallel()
	s := installed(t, 3)
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true, Paused: true})
	s.install(intent(3, "b"))
	equal(t, "the paused purge", s.outcomes[2].State, message.Superseded)

	s.send(message.Intent{App: web, Generation: 4, Remove: true, Purge: true, NotBefore: s.leader().now() + 30*24*3600})
	s.install(intent(5, "c"))
	equal(t, "the staged purge", s.outcomes[4].State, message.Superseded)
}
