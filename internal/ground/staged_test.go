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
