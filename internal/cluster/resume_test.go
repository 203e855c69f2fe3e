package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestACancellationKeepsAWaitingDeployToItsWindow(t *testing.T) {
	t.Parallel()
	s, next := newSite(t, 1, 3), intent(2, "b")
	s.install(intent(1, "a"))
	next.Spec.Rollout.Window = spec.Window{Cron: "0 2 * * *", For: spec.Duration(time.Hour)}
	s.deploy(next)
	next.Generation, next.Rollback, next.Origin, next.Resumes = 4, true, 2, true
	s.deploy(next)
	s.expectWaiting(4, message.ForWindow)
	s.expect(4, message.Running)
	s.Run(2 * time.Hour)
	next.Generation = 6 // the ground had not heard that it ran
	s.deploy(next)
	s.Run(10 * time.Minute)
	equal(t, "the generation", s.status().Generation, 6)
}

func TestACancellationEndsNoProbation(t *testing.T) {
	t.Parallel()
	for _, onFailure := range []spec.OnFailure{spec.Revert, spec.Hold} {
		s, tried := newSite(t, 1, 3), onProbation(2, "b", 2, "LATE=errs")
		s.pass(onProbation(1, "a", 2))
		tried.Spec.Rollout.OnFailure = onFailure
		s.install(tried)
		for _, generation := range []uint64{4, 6} {
			tried.Generation, tried.Rollback, tried.Origin = generation, true, 2
			s.install(tried)
			equal(t, "whether it is on probation", s.status().Probation.Open(), true)
		}
		equal(t, "a wave opened", s.live(2*time.Hour), false)
		equal(t, "the state", s.status().State, message.Failed)
		equal(t, "the last good release", s.leader().apps[web].Record.Good.Release, releaseOf("a"))
	}
}

func TestAPrunedAppStaysWhileItsUserMayGoBackToNeedingIt(t *testing.T) {
	t.Parallel()
	s := newStack(t, 1, false)
	s.send(message.Intent{App: "cache", Generation: 2, Remove: true, Ties: message.Ties{Awaits: spec.Needs{web: 2}}})
	s.deploy(intent(2, "b", "APP=crash"))
	s.expect(2, message.Failed)
	s.install(onProbation(3, "c", 2))
	s.Run(30 * time.Minute)
	equal(t, "the cache's generation", s.statusOf("cache").Generation, 1)
	s.await("its removal", func() bool { return s.statusOf("cache").State == message.Removed })
}

func TestAPurgeSaysThatASilentMachineMayHaveTheData(t *testing.T) {
	t.Parallel()
	s := installed(t, 6)
	away := s.host(0)
	away.Partition()
	s.send(message.Intent{App: web, Generation: 2, Remove: true, Purge: true})
	s.await("the purge", func() bool { return s.status().State == message.Removed })
	equal(t, "whether data is left", s.status().Unpurged, true)
	s.install(intent(3, "b"))
	equal(t, "after the next deploy", s.status().Unpurged, true)
	s.restartLeader()
	equal(t, "under the next leader", s.status().Unpurged, true)
	away.Heal()
	s.await("its end", func() bool { return !s.status().Unpurged })
	s.host(0).Partition()
	s.install(intent(4, "c"))
	equal(t, "once a machine has missed only a later deploy", s.status().Unpurged, false)
}

func TestALateCancellationThatNamesNoReleaseStillUndoesItsDeploy(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(intent(1, "a"))
	s.install(intent(2, "b"))
	s.install(intent(4, "c"))
	for _, generation := range []uint64{5, 7} { // the second is in time
		s.send(message.Intent{App: web, Generation: generation, Rollback: true, LastGood: true, Cancels: true, Undoes: generation - 1})
		s.expect(generation, message.Running)
		s.expectRunning("b b b")
		s.powerCut()
		s.startAll()
		s.await("its return", func() bool { return s.running() == "b b b" })
	}
}

func prunedFor(user, name string) message.Intent {
	return message.Intent{App: name, Generation: 2, Remove: true, Ties: message.Ties{Awaits: spec.Needs{user: 2}}}
}

func TestAPrunedAppStaysForOneThatStaysAndForAGroupsRevert(t *testing.T) {
	t.Parallel()
	s := newStack(t, 1, false)
	s.send(prunedFor(web, "db"))
	s.send(prunedFor(web, "cache"))
	s.Run(time.Hour)
	equal(t, "the database's generation", s.statusOf("db").Generation, 1)

	s, members := newStack(t, 1, false), stack(2, "b")[1:]
	members[0].Spec.Needs, members[0].Ties.Awaits, members[1].Spec.Env = nil, nil, map[string]string{"APP": "crash"}
	s.send(prunedFor("cache", "db"))
	for _, member := range members {
		delete(member.Ties.Group, "db")
		s.deploy(member)
	}
	s.Run(time.Hour)
	equal(t, "the database's generation", s.statusOf("db").Generation, 1)
	equal(t, "the cache's release", s.statusOf("cache").Release, releaseOf("cachea").Short())
}

func TestAPrunedAppGivesItsPortToTheOneThatReplacesIt(t *testing.T) {
	t.Parallel()
	s, cache, user := newSite(t, 1, 3), intent(1, "cache"), intent(1, "a")
	cache.App, cache.Spec.Port, user.Spec.Needs = "cache", 6379, spec.Needs{"cache": 0}
	s.deploy(cache)
	s.install(user)
	store, user := cache, intent(2, "b")
	store.App, store.Ties.Group = "store", spec.Needs{web: 2}
	user.Spec.Needs, user.Ties = spec.Needs{"store": 0}, message.Ties{Awaits: spec.Needs{"store": 1}, Group: spec.Needs{"store": 1}}
	s.send(prunedFor(web, "cache"))
	s.deploy(store)
	s.install(user)
	equal(t, "the cache", s.statusOf("cache").State, message.Removed)
}

func TestADeployThatACancellationResumesInheritsAHold(t *testing.T) {
	t.Parallel()
	s, migration, resumed := newSite(t, 1, 3), intent(2, "b", "APP=crash"), intent(5, "c", "APP=crash")
	s.install(intent(1, "a"))
	migration.Spec.Rollout.OnFailure = spec.Hold
	s.deploy(migration)
	s.expect(2, message.Failed)
	resumed.Rollback, resumed.Origin, resumed.Resumes = true, 3, true
	s.deploy(resumed)
	s.expect(5, message.Failed)
	equal(t, "whether it went back past the migration", s.leader().apps[web].Record.Phase.TurnedBack(), false)
}
