package cluster

import (
	"testing"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// undoing is the rollback to a job that cancels the generation before its own.
func undoing(generation uint64, to message.Intent) message.Intent {
	to.Generation, to.Rollback, to.Origin, to.Undoes = generation, true, to.Generation, generation-1
	return to
}

func TestCancellingAJobThatNeverBeganRunsNoEarlierOneAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(job(1, ""))
	s.expect(1, message.Running)
	s.deploy(undoing(3, job(1, "")))
	s.expect(3, message.Running)
	equal(t, "the runs", len(s.hooks), 1)

	s.deploy(job(4, "", "HOOK=fail"))
	s.expect(4, message.Failed)
	s.deploy(undoing(6, job(4, "", "HOOK=fail")))
	s.expect(6, message.Failed)
	contains(t, s.outcomes[6].Note, "generation 4")
	equal(t, "the runs", len(s.hooks), 2)
}

func TestACancellationBehindAHeldHookRunsNoEarlierJobAgain(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(job(1, ""))
	s.expect(1, message.Running)
	service := intent(2, "service", "HOOK=fail")
	service.Spec.Hooks.BeforeRollout, service.Spec.Rollout.OnFailure = []string{"migrate"}, spec.Hold
	s.deploy(service)
	s.expect(2, message.Failed)
	s.deploy(undoing(4, job(1, "")))
	s.expect(4, message.Running)
	equal(t, "the job's run and the hook", len(s.hooks), 2)
}

func TestAReturnThatSupersedesARollbackRunsItsJobOnce(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		// undone is the generation that the first rollback undoes, and begun whether that rollback began.
		undone uint64
		begun  bool
		runs   int
	}{
		"it was skipped":             {2, false, 3},
		"it has run":                 {2, true, 3},
		"what it undoes never began": {3, false, 2},
	} {
		s := newSite(t, 1, 3)
		s.install(job(1, ""))
		s.deploy(job(2, "", "HOOK=fail"))
		s.expect(2, message.Failed)
		if c.begun {
			s.deploy(undoing(3, job(1, "")))
			s.expect(3, message.Running)
		}
		last := undoing(6, job(1, ""))
		last.AlsoUndoes = []uint64{c.undone}
		s.deploy(last)
		s.expect(6, message.Running)
		equal(t, name+": the runs", len(s.hooks), c.runs)
	}
}

func TestACancellationRunsNoJobForAnEarlierOneThatTheClusterHasPassed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, ""))
	s.deploy(job(4, "", "HOOK=fail"))
	s.expect(4, message.Failed)
	last := undoing(6, job(1, ""))
	last.AlsoUndoes = []uint64{2}
	s.deploy(last)
	s.expect(6, message.Running)
	equal(t, "the runs", len(s.hooks), 2)
}

func TestARollbackRunsAJobThatHasNotRunOrThatALaterOneFollowed(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.deploy(undoing(3, job(1, "")))
	s.expect(3, message.Running)
	s.deploy(job(4, ""))
	s.expect(4, message.Running)
	s.deploy(undoing(5, job(1, "")))
	s.expect(5, message.Running)
	equal(t, "the runs", len(s.hooks), 3)
}

func TestAJobThatSucceededIsNotCalledSuperseded(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, ""))
	s.deploy(job(2, "", "HOOK=slow"))
	s.await("its run", func() bool { return len(s.hooks) == 2 })
	s.deploy(job(3, "", "HOOK=fail"))
	s.expect(3, message.Failed)
	equal(t, "its outcome", s.outcomes[2].State, message.Running)
}

func TestARollbackPastAJobThatRanRunsItsOwnThoughALaterOneWasQueued(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, 3)
	s.install(job(1, ""))
	s.install(job(2, ""))
	s.install(undoing(4, job(1, "")))
	equal(t, "the runs", len(s.hooks), 3)
}
