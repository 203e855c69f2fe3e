package cluster

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// stack is one generation of db, cache and web, each of which needs the one before it.
func stack(generation uint64, release string) []message.Intent {
	apps := []string{"db", "cache", web}
	members := make([]message.Intent, len(apps))
	for i, name := range apps {
		member := &members[i]
		*member = intent(generation, name+release)
		member.App, member.Ties.Group = name, spec.Needs{"db": generation, "cache": generation, web: generation}
		if delete(member.Ties.Group, name); i > 0 {
			member.Spec.Needs, member.Ties.Awaits = spec.Needs{apps[i-1]: 0}, spec.Needs{apps[i-1]: generation}
		}
	}
	return members
}

func newStack(t *testing.T, seed uint64, stateful bool) *rig {
	s := newSite(t, seed, 4)
	for _, member := range stack(1, "a") {
		member.Spec.Stateful = stateful && member.App == "db"
		s.deploy(member)
	}
	s.expect(1, message.Running)
	return s
}

func TestNoOrderOfArrivalsAndCrashesStartsAMemberEarly(t *testing.T) {
	t.Parallel()
	for seed := range uint64(24) {
		s, random := newStack(t, seed, false), rand.New(rand.NewPCG(seed, 0))
		var arrivals []func()
		for _, member := range stack(2, "b") {
			arrivals = append(arrivals, func() { s.send(member) }, func() { s.deploy(member) })
		}
		lacking := len(arrivals) / 2
		for _, next := range random.Perm(len(arrivals)) {
			for _, name := range []string{"db", "cache", web} {
				if generation := s.leader().apps[name].Record.Generation; lacking > 0 && generation != 1 {
					t.Fatalf("seed %d: %s began with %d releases lacking", seed, name, lacking)
				}
			}
			arrivals[next]()
			lacking -= next % 2
			if s.Run(time.Duration(1+random.IntN(30)) * time.Second); random.IntN(3) == 0 {
				s.powerCut()
				s.startAll()
			}
			s.Run(5 * time.Minute)
		}
		s.expect(2, message.Running)
	}
}

func TestAGroupRevertsInReverseButForWhatHasData(t *testing.T) {
	t.Parallel()
	for _, stateful := range []bool{false, true} {
		s, members := newStack(t, 1, stateful), stack(2, "b")
		members[0].Spec.Stateful, members[2].Spec.Env = stateful, map[string]string{"APP": "crash"}
		for _, member := range members {
			s.deploy(member)
		}
		s.await("the revert of the cache", func() bool { return s.leader().apps["cache"].Record.Cause == message.WithGroup })
		equal(t, "the cause of the database's revert so far", s.leader().apps["db"].Record.Cause, 0)
		s.wipeControllers()
		s.build(releaseOf("dba")) // it went with their disks
		s.Run(time.Hour)
		equal(t, "the cache's release", s.statusOf("cache").Release, releaseOf("cachea").Short())
		equal(t, "whether the database stayed", s.statusOf("db").Release == releaseOf("dbb").Short(), stateful)
	}
}

func TestAMemberThatIsLeftInPlaceKeepsWhatItNeeds(t *testing.T) {
	t.Parallel()
	s, members := newStack(t, 1, false), stack(2, "b")
	members[2].Spec.Env, members[2].Spec.Rollout.OnFailure = map[string]string{"APP": "crash"}, spec.Hold
	for _, member := range members {
		s.deploy(member)
	}
	s.expect(2, message.Failed)
	s.Run(time.Hour)
	equal(t, "the cache", s.statusOf("cache").State, message.Running)
	equal(t, "the database", s.statusOf("db").State, message.Running)
}

func TestARollbackPassesAWaitingGroupWhichALaterDeployThenCompletes(t *testing.T) {
	t.Parallel()
	s, members := newStack(t, 1, false), stack(2, "b")
	s.deploy(members[0])
	s.deploy(members[1])
	s.send(members[2])
	back := intent(3, web+"a")
	back.Rollback, back.Origin = true, 1
	s.install(back)
	s.Run(time.Hour)
	equal(t, "what the database waits for", s.statusOf("db").Waiting[0].Reason, message.ForGroup)
	later := intent(4, "c")
	later.Ties.Awaits = spec.Needs{"cache": 2}
	s.install(later)
	equal(t, "the database's generation", s.statusOf("db").Generation, 2)
}

func TestOnlyARemovalThatUndoesNothingLetsAGroupGoOn(t *testing.T) {
	t.Parallel()
	for undoes, want := range map[bool]uint64{false: 2, true: 1} {
		s, members := newStack(t, 1, false), stack(2, "b")
		s.deploy(members[0])
		s.deploy(members[1])
		s.send(message.Intent{App: web, Generation: 3, Remove: true, Ties: message.Ties{Undoes: undoes}})
		s.Run(time.Hour)
		equal(t, "the database's generation", s.statusOf("db").Generation, want)
	}
}

func TestAGroupRevertsForTheGenerationInAMembersPlaceUnlessAnotherAppHasComeToNeedIt(t *testing.T) {
	t.Parallel()
	s, members, later, store := newStack(t, 1, false), stack(2, "b"), intent(3, "c"), intent(1, "store")
	later.Spec.Needs, later.Spec.Env, later.Ties = members[2].Spec.Needs, map[string]string{"APP": "crash"}, members[2].Ties
	store.App, store.Ties.Awaits = "store", spec.Needs{"db": 2}
	for _, member := range []message.Intent{store, members[0], members[1], later} {
		s.deploy(member)
	}
	s.Run(time.Hour)
	equal(t, "the cause of the cache's revert", s.statusOf("cache").Cause, message.WithGroup)
	contains(t, fmt.Sprint(s.statusOf("cache").Outcomes), "generation 3 of web")
	equal(t, "the database", s.statusOf("db").State, message.Running)
}

func TestALostRecordFreesOnlyWhatHadRunOfItsTies(t *testing.T) {
	t.Parallel()
	for settled := uint64(1); settled <= 2; settled++ {
		s := smallSite(t, 1, 1)
		s.lostUnder(message.Floor{App: web, Generation: 2, Reported: settled, Settled: settled})
		member := intent(2, "b")
		member.Ties.Awaits = spec.Needs{"schema": 2}
		s.deploy(member)
		s.Run(time.Hour)
		equal(t, "whether it has begun", s.statusOf(web).Generation == 2, settled == 2)
	}
}

func TestAnAppRestartsAfterALossOnlyIfItsFloorIsBelowWhatAwaitsAFailedJob(t *testing.T) {
	t.Parallel()
	for floor := uint64(1); floor <= 2; floor++ {
		s, member := smallSite(t, 1, 1), intent(2, "b")
		s.lostUnder(message.Floor{App: web, Generation: floor, Reported: 1, Settled: 1, Good: new(intent(1, "a"))})
		member.Ties.Awaits = spec.Needs{"schema": 2}
		s.deploy(intent(1, "a"))
		s.deploy(member)
		s.Run(time.Hour)
		equal(t, "whether it asks for an operator", s.status().Stuck, floor == 2)
		equal(t, "whether it runs", s.status().Healthy > 0, floor == 1)
	}
}

func TestStatusSaysThatANeedHasGoneBack(t *testing.T) {
	t.Parallel()
	s, db, user := newStack(t, 1, false), onProbation(2, "dbb", 1, "LATE=errs"), intent(2, "b")
	db.App, user.Spec.Needs, user.Ties.Awaits = "db", spec.Needs{"db": 0}, spec.Needs{"db": 2}
	s.deploy(db)
	s.install(user)
	equal(t, "the note at first", s.status().Note, "")
	s.Run(time.Hour)
	equal(t, "the cause of the database's failure", s.statusOf("db").Cause, message.OnProbation)
	equal(t, "the note", s.status().Note, "it needs generation 2 of db, which has gone back to generation 1")
	db = intent(3, "dbc")
	db.App = "db"
	s.deploy(db)
	s.Run(time.Hour)
	equal(t, "the note after a fix", s.status().Note, "")
}

func TestAfterALossAMemberStillWaitsForItsGroupToArrive(t *testing.T) {
	t.Parallel()
	paused := stack(2, "b")[2]
	paused.Paused = true
	for name, last := range map[string]message.Intent{
		"the member": stack(2, "b")[2], "the member, paused": paused, "its rollback": returnTo(3, stack(1, "a")[2]),
	} {
		t.Run(name, func(t *testing.T) {
			s, members := smallSite(t, 1, 1), stack(2, "b")
			s.lostUnder(message.Floor{App: "db", Generation: 2, Reported: 1, Settled: 1})
			s.deployAll(members[:2]...)
			s.send(last)
			s.Run(time.Hour)
			equal(t, "whether it has begun", s.statusOf("db").Generation == 2, false)
			contains(t, s.statusOf("db").Note, "nothing starts")
			s.deploy(last)
			s.Run(time.Hour)
			equal(t, "its generation once all have arrived", s.statusOf("db").Generation, 2)
		})
	}
}
