package cluster

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// runPaired lets time pass, in which each instance must have the model that its release is named after.
func (s *rig) runPaired(d time.Duration) {
	s.t.Helper()
	s.RunUntil(d, func() bool {
		for _, p := range s.instances(web) {
			if has := modelsOf([]*program{p}); has != p.Env["RELEASE"] {
				s.t.Fatalf("the code for %s runs on %s", p.Env["RELEASE"], has)
			}
		}
		return false
	})
}

// runCorrupt lets time pass, in which each instance on some model exits.
func (s *rig) runCorrupt(corrupt string, d time.Duration) {
	for end := s.Now() + d; s.Now() < end; s.Run(time.Second) {
		for _, p := range s.instances(web) {
			if p.Spec.Used[model] == releaseOf(corrupt) {
				s.machines[p.machine].exit(p.ID, 0, "its model is corrupt")
			}
		}
	}
}

// returnTo is a rollback to a deploy that has never run.
func returnTo(generation uint64, deploy message.Intent) message.Intent {
	deploy.Origin, deploy.Generation, deploy.Rollback, deploy.Ties.Group = deploy.Generation, generation, true, nil
	return deploy
}

// skippingACommit has commits 2 and 3 arrive together. The code of 3 also waits for a migration.
func skippingACommit(t *testing.T, required bool) *rig {
	s, schema := withModel(t, intent(1, "m1")), job(1, "", "HOOK=slow")
	files2, code2 := commit(intent(2, "m2"))
	files3, code3 := commit(intent(3, "m3"))
	if schema.App, code3.Ties.Awaits["schema"] = "schema", 1; required {
		code2.Required, code3.After = true, 2
	}
	s.deployAll(schema, files2, files3)
	s.Run(time.Minute)
	s.deployAll(code3, code2)
	s.runPaired(2 * time.Hour)
	equal(t, "the code", s.running(), "m3 m3 m3")
	return s
}

func TestCodeWhoseFilesWereSkippedBeginsOnlyOnThose(t *testing.T) {
	t.Parallel()
	equal(t, "starts of a required one", skippingACommit(t, true).startsOf("m2"), 3)
	s := skippingACommit(t, false)
	files, code := commit(intent(2, "m2"))
	s.deploy(returnTo(4, code))
	s.runPaired(time.Hour)
	files = returnTo(4, files)
	files.Ties.Excludes = map[string]spec.Generations{web: spec.Generations{}.With(3, 3)}
	s.deploy(files)
	s.runPaired(time.Hour)
	equal(t, "the code", s.running(), "m2 m2 m2")
}

func TestAnUndoneCommitMixesNothingWhicheverHalfComesFirst(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{0, time.Hour} {
		s := skippingACommit(t, false)
		files, code := commit(intent(2, "m2"))
		files = returnTo(4, files)
		files.Ties.Excludes = map[string]spec.Generations{web: spec.Generations{}.With(1, 1).With(3, 3)}
		s.deploy(files)
		s.runPaired(gap)
		s.deploy(returnTo(4, code))
		s.runPaired(time.Hour)
		equal(t, "the code", s.running(), "m2 m2 m2")
	}
}

func TestFilesWaitForAUserWhoseFailureIsLeftInPlace(t *testing.T) {
	t.Parallel()
	s, fix := withModel(t, intent(1, "a")), using(intent(3, "c"), model)
	s.deploy(holding(using(intent(2, "b", "APP=crash"), model)))
	s.expect(2, message.Failed)
	s.deploy(filesOf(model, 2, "m2"))
	s.Run(time.Hour)
	equal(t, "the model", s.statusOf(model).State, message.RollingOut)
	contains(t, s.statusOf(model).Note, "left in place")
	fix.Ties.Awaits = spec.Needs{model: 2}
	s.install(fix)
	s.Run(time.Hour)
	equal(t, "the model, after a fix", s.statusOf(model).State, message.Running)
}

func TestFilesThatFollowARemovalAreJudgedAndTheirUsersGoBack(t *testing.T) {
	t.Parallel()
	for _, late := range []bool{false, true} {
		user := onProbation(1, "a", 3)
		user.Wave = message.Wave{}
		s := withModel(t, user)
		s.send(message.Intent{App: model, Generation: 2, Remove: true})
		s.Run(time.Hour)
		if s.deploy(filesOf(model, 3, "m2")); late {
			s.Run(10 * time.Minute)
		}
		s.runCorrupt("m2", time.Hour)
		equal(t, "the corrupt model", s.statusOf(model).State, message.Failed)
		equal(t, "the models", s.models(), "m1 m1 m1")
		s.deploy(filesOf(model, 4, "m3"))
		s.Run(3 * time.Hour)
		s.deploy(filesOf(model, 5, "m2"))
		s.runCorrupt("m2", time.Hour)
		equal(t, "the models, once one has passed", s.models(), "m3 m3 m3")
	}
}

func TestFilesThatJoinACommitTooLateAreJudgedByItsCode(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{20 * time.Second, time.Hour} {
		s, next := withModel(t, intent(1, "m1")), filesOf(model, 3, "m3")
		s.deployAll(commit(intent(2, "m2")))
		s.Run(gap)
		next.Ties.Group = spec.Needs{web: 2}
		s.deploy(next)
		s.runCorrupt("m3", time.Hour)
		equal(t, "the corrupt model", s.statusOf(model).State, message.Failed)
		equal(t, "the mismatch", s.mismatch(), nil)
	}
}

func TestACancellationLeavesItsAppInItsGroup(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "m1"))
	files, code := commit(onProbation(2, "m2", 3, "LATE=errs"))
	s.deployAll(files, code)
	s.expect(2, message.Running)
	cancellation := returnTo(4, files)
	cancellation.Ties.Rejoins = files.Ties.Group
	s.deploy(cancellation)
	s.runPaired(2 * time.Hour)
	equal(t, "the code", s.running(), "m1 m1 m1")
	equal(t, "the model", s.statusOf(model).Release, releaseOf("m1").Short())
}

func TestADeployAfterAFailureThatIsLeftInPlaceRevertsToNoOlderCode(t *testing.T) {
	t.Parallel()
	for _, gap := range []time.Duration{20 * time.Second, time.Hour} {
		s := newSite(t, 1, 3)
		s.install(stateful(1, 1))
		s.deploy(holding(stateful(2, 1, "APP=sick")))
		s.Run(gap)
		for generation := uint64(3); generation < 5; generation++ {
			s.deploy(stateful(generation, 1, "APP=crash"))
			s.expect(generation, message.Failed)
			s.wipeControllers()
			s.Run(time.Hour)
			equal(t, fmt.Sprint("starts of the old code by ", generation), s.startsOf("1"), 1)
		}
		s.install(stateful(5, 1))
		s.deploy(stateful(6, 1, "APP=crash"))
		s.expect(6, message.Failed)
		s.expectRunning("5")
	}
}

func TestAfterAnUndoOnlyTheUndoneCodeReturnsToTheUndoneFiles(t *testing.T) {
	t.Parallel()
	s, first, second := withModel(t, intent(1, "m1")), using(intent(1, "m1"), model), using(intent(2, "m1", "MODE=other"), model)
	s.install(second)
	files, code := commit(intent(3, "m3"))
	s.deployAll(files, code)
	s.runPaired(time.Hour)
	undo := returnTo(4, filesOf(model, 1, "m1"))
	undo.Ties.Excludes, code.Ties = map[string]spec.Generations{web: spec.Generations{}.With(1, 1).With(3, 3)}, message.Ties{}
	s.deploy(undo)
	for i, target := range []message.Intent{second, first, code} {
		s.deploy(returnTo(uint64(4+i), target))
		s.runPaired(time.Hour)
		s.expect(uint64(4+i), message.Running)
	}
}

func TestACommitThatPutsBackEarlierCodeRunsItOnTheEarlierFiles(t *testing.T) {
	t.Parallel()
	for _, lost := range []bool{false, true} {
		s, again := withModel(t, intent(1, "m1")), using(intent(3, "m1"), model)
		s.deployAll(commit(intent(2, "m2")))
		if s.Run(time.Hour); lost {
			s.wipeControllers()
		}
		again.Spec.Lacks, again.Ties.Awaits = spec.Generations{}.With(2, 2), spec.Needs{model: 2}
		s.deploy(again)
		s.runPaired(time.Hour)
		s.expect(3, message.Running)
	}
}

func TestFilesThatJoinACommitTooLateKeepToItsCodesWindow(t *testing.T) {
	t.Parallel()
	s, next := withModel(t, intent(1, "m1")), filesOf(model, 3, "m3")
	files, code := commit(intent(2, "m2"))
	code.Spec.Rollout.Window, next.Ties = spec.Window{Cron: "0 0 * * *", For: spec.Duration(6 * time.Hour)}, files.Ties
	s.deployAll(files, code)
	s.Run(8 * time.Hour)
	s.deploy(next)
	s.runPaired(8 * time.Hour)
	s.Run(10 * time.Hour)
	equal(t, "the models, in the next window", s.models(), "m3 m3 m3")
}

func TestTheCrewsRevertOfOneAppHoldsNoLaterDeployOfItsPartner(t *testing.T) {
	t.Parallel()
	s, members, next := newStack(t, 1, false), stack(2, "b"), stack(3, "c")[0]
	s.deployAll(members...)
	s.expect(2, message.Running)
	s.revert()
	s.expect(2, message.Failed)
	next.Ties = members[0].Ties
	s.deploy(next)
	s.Run(time.Hour)
	equal(t, "the database", s.statusOf("db").Release, next.Release.Short())
}

func TestCodeThatWasRolledBackAloneKeepsNoCancelledFiles(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "m1"))
	files, code := commit(intent(2, "m2"))
	s.deployAll(files, code)
	s.Run(time.Hour)
	s.install(returnTo(3, using(intent(1, "m1"), model)))
	s.deploy(filesOf(model, 3, "m3"))
	s.Run(time.Hour)
	files = returnTo(4, files)
	files.Ties.Excludes = map[string]spec.Generations{web: spec.Generations{}.With(1, 1)}
	s.deploy(files)
	s.Run(time.Hour)
	equal(t, "whether it has the cancelled model", s.instances(web)[0].Spec.Used[model] == releaseOf("m3"), false)
}

func TestTheFilesOfRequiredCodeStayUntilItBegins(t *testing.T) {
	t.Parallel()
	s, schema := withModel(t, intent(1, "m1")), job(1, "")
	files2, code2 := commit(intent(2, "m2"))
	files3, code3 := commit(intent(3, "m3"))
	schema.App, code2.Ties.Awaits["schema"] = "schema", 1
	code2.Required, code3.After, files2.Required, files3.After = true, 2, true, 2
	s.deployAll(code2, files2, code3, files3)
	s.Run(3 * time.Hour)
	s.deploy(schema)
	s.runPaired(2 * time.Hour)
	equal(t, "the starts of the required code, and what runs", fmt.Sprint(s.startsOf("m2"), " ", s.running()), "3 m3 m3 m3")
}

func TestEarlierCodeWaitsRatherThanStartOnALaterCommitsFiles(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "old"))
	for generation := uint64(2); generation <= 3; generation++ {
		s.deployAll(commit(intent(generation, fmt.Sprint("m", generation))))
		s.Run(3 * time.Hour)
	}
	s.deploy(returnTo(4, using(intent(1, "old"), model)))
	s.runPaired(time.Hour)
	contains(t, s.status().Note, "roll those back too")
	s.deploy(returnTo(4, filesOf(model, 1, "m1")))
	s.Run(time.Hour)
	equal(t, "the code, and its models", s.running()+" "+s.models(), "old old old m1 m1 m1")
}

func TestAClusterChoosesNoFilesThatOnlyWaitedForAUserOnHold(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "m1"))
	s.holdWeb("in use")
	for generation := uint64(2); generation <= 3; generation++ {
		s.deploy(filesOf(model, generation, fmt.Sprint("m", generation)))
		s.Run(10 * time.Minute)
	}
	s.send(message.Intent{App: model, Generation: 4, Rollback: true, LastGood: true, Cancels: true, Undoes: 3})
	s.Run(10 * time.Minute)
	s.holdWeb("")
	s.Run(time.Hour)
	equal(t, "the models", s.models(), "m1 m1 m1")
	equal(t, "what it returns to", s.statusOf(model).Release, filesOf(model, 1, "m1").Release.Short())
	equal(t, "its state", s.statusOf(model).State, message.Running)
}
