package ground

import (
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestATimeThatIsLongPastIsRefused(t *testing.T) {
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	for _, submission := range []api.Submission{lt.Deploy(2, "a"), lt.Act(api.Rollback, "a"), lt.Act(api.Remove, "a")} {
		submission.NotBefore = s.leader().ground.config.Node.Now().Add(-2 * time.Hour)
		if _, err := s.submit(submission); api.KindOf(err) != api.Invalid {
			t.Errorf("%s: %v", submission.Action, err)
		}
		submission.NotBefore = s.leader().ground.config.Node.Now().Add(-time.Minute)
		s.save(submission)
	}
}

func TestATimeThatIsPastOnlyByTheReplicasClockIsNeitherSavedNorRefused(t *testing.T) {
	t.Parallel()
	s := newTrio(t, 3)
	s.save(lt.Deploy(1, "a"))
	now := s.leader().ground.config.Node.Now()
	ask := func(id string, clock time.Time) (err error) {
		caller, submission, answered := lt.Admin, lt.Deploy(2, "a"), false
		caller.Ahead, submission.RequestID, submission.NotBefore = clock.Sub(now), id, now.Add(-2*time.Hour)
		s.leader().ground.Submit(caller, submission, func(_ api.Saved, failure error) { err, answered = failure, true })
		s.RunUntil(time.Hour, func() bool { return answered })
		return err
	}
	if err := ask("apart", now.Add(-3*time.Hour)); api.KindOf(err) != api.Unavailable {
		t.Errorf("with clocks that differ: %v", err)
	}
	if err := ask("alike", now); api.KindOf(err) != api.Invalid {
		t.Errorf("with clocks that agree: %v", err)
	}
}
