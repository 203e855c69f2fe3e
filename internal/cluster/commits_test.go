package cluster

import (
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func TestAMemberThatWasTakenBackLetsNoPartnerBegin(t *testing.T) {
	t.Parallel()
	s, members, back := newStack(t, 1, false), stack(2, "b"), returnTo(3, intent(1, "on its way"))
	s.deploy(members[2])
	s.send(back)
	s.deployAll(members[:2]...)
	s.Run(time.Hour)
	equal(t, "the database's generation", s.statusOf("db").Generation, 1)
}

func TestAGroupRevertsWithTheCommitThatJoinedIt(t *testing.T) {
	t.Parallel()
	s, db, later := newStack(t, 1, false), stack(2, "b")[0], stack(3, "c")[1:]
	db.Ties.Group = spec.Needs{"cache": 2}
	later[0].Ties = message.Ties{Awaits: spec.Needs{"db": 2}, Group: spec.Needs{"db": 2, web: 3}}
	later[1].Ties.Group, later[1].Spec.Env = spec.Needs{"cache": 3}, map[string]string{"APP": "crash"}
	s.deployAll(db, later[0], later[1])
	s.Run(time.Hour)
	equal(t, "the cause of the database's revert", s.statusOf("db").Cause, message.WithGroup)
}

func TestAGroupsRevertSparesWhatAnAppThatHasGoneBackStillNeeds(t *testing.T) {
	t.Parallel()
	for _, everRan := range []bool{true, false} {
		s, members, last := newStack(t, 1, false), stack(2, "b"), onProbation(2, "b", 3, "HOOK=slow", "APP=crash")
		last.Spec.Needs, last.Ties = members[2].Spec.Needs, members[2].Ties
		s.deployAll(members[0], members[1], last)
		for i, report := range []message.Intent{intent(1, "r1"), intent(2, "r2", "APP=crash")} {
			report.App, report.Spec.Needs, report.Ties.Awaits = "report", spec.Needs{"db": 0}, spec.Needs{"db": 2}
			if everRan || i == 1 {
				s.deploy(unhooked(report))
				s.await("its outcome", func() bool { return s.leader().apps["report"].Record.Settled == report.Generation })
			}
		}
		equal(t, "the cause of the user's failure so far", s.status().Cause, 0)
		s.Run(2 * time.Hour)
		equal(t, "whether the database stays", s.statusOf("db").State == message.Running, everRan)
	}
}

func TestAPrunedAppStaysUnlessItIsInTheWay(t *testing.T) {
	t.Parallel()
	s, cache, user := newSite(t, 1, 3), intent(1, "cache"), intent(1, "a")
	cache.App, cache.Spec.Resources.Memory, user.Spec.Needs = "cache", 1<<20, spec.Needs{"cache": 0}
	s.deploy(cache)
	s.install(user)
	user = intent(2, "b")
	user.Spec.Resources, user.Spec.Machines = cache.Spec.Resources, map[string]string{"disk": "ssd"}
	s.deployAll(prunedFor(web, "cache"), user)
	s.Run(time.Hour)
	equal(t, "the cache", s.statusOf("cache").State, message.Running)
}

func TestAPrunedAppOutlastsItsPrunedUsersAndRequiredOnes(t *testing.T) {
	t.Parallel()
	s, removal := newStack(t, 1, false), message.Intent{App: "cache", Generation: 2, Remove: true, Ties: message.Ties{Outlasts: []string{web}}}
	s.send(removal)
	s.Run(time.Hour)
	equal(t, "the cache, while its user runs", s.statusOf("cache").State, message.Running)
	s.send(message.Intent{App: web, Generation: 2, Remove: true})
	s.Run(time.Hour)
	equal(t, "the cache, after that", s.statusOf("cache").State, message.Removed)

	required := intent(3, "c")
	required.Required, required.Spec.Needs = true, spec.Needs{"db": 0}
	s.send(required)
	s.send(prunedFor(web, "db"))
	s.Run(time.Hour)
	equal(t, "the database, while a required user waits", s.statusOf("db").State, message.Running)
}

func TestPrunedAppsThatNeedEachOtherBothGo(t *testing.T) {
	t.Parallel()
	s, db := newStack(t, 1, false), intent(2, "dbb")
	db.App, db.Spec.Needs = "db", spec.Needs{"cache": 0}
	s.deploy(db)
	s.Run(time.Hour)
	for _, apps := range [][]string{{"db", "cache"}, {"cache", "db"}} {
		s.send(message.Intent{App: apps[0], Generation: 3, Remove: true, Ties: message.Ties{Outlasts: apps[1:]}})
	}
	s.Run(time.Hour)
	equal(t, "the database", s.statusOf("db").State, message.Removed)
	equal(t, "the cache", s.statusOf("cache").State, message.Removed)
}

func TestNoLaterGenerationOfFilesGivesOldCodeTheNextCommits(t *testing.T) {
	t.Parallel()
	back := returnTo(3, using(intent(1, "old"), model))
	for name, play := range map[string]func(*rig){
		"it fails first": func(s *rig) { s.deploy(filesOf(model, 3, "m3")); s.runCorrupt("m3", time.Hour); s.deploy(back) },
		"it fails later": func(s *rig) { s.install(back); s.deploy(filesOf(model, 3, "m3")); s.runCorrupt("m3", time.Hour) },
		"it waits":       func(s *rig) { s.install(back); s.holdAll("busy"); s.deploy(filesOf(model, 3, "m3")) },
		"its commit is undone": func(s *rig) {
			s.install(back)
			s.deployAll(commit(intent(4, "newer")))
			s.Run(time.Hour)
			undo := returnTo(5, filesOf(model, 2, "m2"))
			undo.Ties.Excludes = map[string]spec.Generations{web: spec.Generations{}.With(2, 4)}
			s.deployAll(undo, returnTo(5, using(intent(1, "old"), model)))
		},
		"it is undone": func(s *rig) {
			s.install(back)
			s.deploy(filesOf(model, 3, "m3"))
			s.Run(time.Hour)
			s.deploy(returnTo(4, filesOf(model, 2, "m2")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := withModel(t, intent(1, "old"))
			s.deployAll(commit(intent(2, "new")))
			s.Run(time.Hour)
			play(s)
			s.Run(time.Hour)
			s.machines[0].crashAll()
			s.Run(time.Hour)
			equal(t, "the code, and its models", s.running()+" "+s.models(), "old old old m1 m1 m1")
		})
	}
}

func TestFilesWhoseCodeWasPutBackPassWithoutIt(t *testing.T) {
	t.Parallel()
	for _, waited := range []bool{false, true} {
		s, again := withModel(t, intent(1, "m1")), using(intent(3, "m1"), model)
		files, code := commit(onProbation(2, "m2", 3))
		again.Spec.Lacks, again.Ties = spec.Generations{}.With(2, 2), code.Ties
		if waited {
			files.Ties = message.Ties{Group: spec.Needs{web: 3}, Suits: spec.Needs{web: 2}}
			s.deploy(files)
		} else {
			s.deploy(files)
			s.install(code)
		}
		s.deploy(again)
		s.runPaired(3 * time.Hour)
		s.expect(3, message.Running)
		equal(t, "whether the files have passed", s.statusOf(model).Generation == 2 && !s.statusOf(model).Probation.Open(), true)
	}
}

func TestOldCodeGetsNoLaterFilesAfterALostLog(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "old"))
	s.deployAll(commit(intent(2, "new")))
	s.Run(time.Hour)
	s.deployAll(commit(intent(3, "newer")))
	s.Run(time.Hour)
	s.wipeControllers()
	s.build(releaseOf("m2"))
	s.deploy(returnTo(4, using(intent(1, "old"), model)))
	s.Run(time.Hour)
	equal(t, "the code, and its models", s.running()+" "+s.models(), "newer newer newer m3 m3 m3")
}

func TestOldCodeReturnsToTheLaterFilesThatItHasPassedOn(t *testing.T) {
	t.Parallel()
	s, old := withModel(t, intent(1, "old")), using(intent(1, "old"), model)
	s.deployAll(commit(intent(2, "new")))
	s.Run(time.Hour)
	s.install(returnTo(3, old))
	s.deploy(filesOf(model, 3, "m3"))
	s.Run(time.Hour)
	s.deployAll(commit(intent(4, "newer")))
	s.Run(time.Hour)
	s.install(returnTo(5, old))
	equal(t, "the models", s.models(), "m3 m3 m3")
}

func TestCodeThatWasReplacedOnProbationReturnsToItsOwnFiles(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "m1"))
	files2, code2 := commit(onProbation(2, "m2", 3))
	files3, code3 := commit(onProbation(3, "m3", 3))
	files3.Keep = append(files3.Keep, files2.Release.Short())
	s.deploy(files2)
	s.install(code2)
	s.deploy(files3)
	s.install(code3)
	code2.Ties = message.Ties{}
	s.deploy(returnTo(4, code2))
	s.runPaired(10 * time.Minute)
	s.expect(4, message.Running)
}

func TestAnUndoneRenameGivesItsPortBack(t *testing.T) {
	t.Parallel()
	s, store, user := newSite(t, 1, 3), intent(1, "store"), intent(1, "a")
	store.App, store.Spec.Port, user.Spec.Needs = "store", 6379, spec.Needs{"store": 0}
	s.deploy(store)
	s.install(user)
	cache, user := store, intent(2, "b")
	api := intent(1, "api")
	cache.App, api.App, api.Spec.Needs, user.Spec.Needs = "cache", "api", spec.Needs{"cache": 0}, spec.Needs{"api": 0}
	s.deploy(api)
	s.deployAll(message.Intent{App: "store", Generation: 2, Remove: true, Ties: message.Ties{Outlasts: []string{web}}}, cache)
	s.install(user)
	equal(t, "the store", s.statusOf("store").State, message.Removed)
}

func TestAMemberThatItsPruneHasTakenBackKeepsNothing(t *testing.T) {
	t.Parallel()
	s, user := newStack(t, 1, false), intent(3, "c")
	user.Ties.Group = spec.Needs{"cache": 2}
	s.deployAll(stack(2, "b")[1], message.Intent{App: "cache", Generation: 3, Remove: true, Ties: message.Ties{Awaits: spec.Needs{web: 3}}})
	s.install(user)
	s.Run(time.Hour)
	equal(t, "the cache", s.statusOf("cache").State, message.Removed)
}

func TestARequiredMemberWaitsForNoPartnerThatOlderCodeHasReplaced(t *testing.T) {
	t.Parallel()
	s, members, again := newStack(t, 1, false), stack(2, "b"), intent(3, web+"a")
	members[0].Required, members[1].Required = true, true
	again.Spec.Lacks, again.Ties.Awaits = spec.Generations{}.With(2, 2), spec.Needs{"cache": 3}
	s.deployAll(members[0], members[1], again)
	s.send(members[2])
	s.Run(time.Hour)
	equal(t, "the cache's generation", s.statusOf("cache").Generation, 2)
}
