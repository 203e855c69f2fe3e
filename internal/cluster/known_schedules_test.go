package cluster

import (
	"errors"
	"testing"
	"time"

	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAScheduledJobIsRolledBackAfterAFailedRun(t *testing.T) {
	s, good := newSite(t, 1, 3), job(1, everyTenMinutes)
	s.install(good)
	s.Run(15 * time.Minute)
	s.deploy(job(2, everyTenMinutes, "HOOK=fail"))
	s.await("a failed run", func() bool { return s.status().Runs.Failing })
	good.Generation, good.Rollback, good.Origin = 3, true, 1
	s.install(good)
	knownbug.Shows(t, func() error {
		if s.status().Runs.Failing {
			return errors.New("the good release is reported as failing")
		}
		return nil
	})
}

func TestKnownBugAJobWithSecretsOnlyChangesItsSchedule(t *testing.T) {
	s, next := newSite(t, 1, 3), job(1, everyTenMinutes)
	for _, c := range s.controllers {
		c.config.Unseal = func(string, []byte) ([]byte, error) { return []byte("the same secret"), nil }
	}
	next.Spec.Sealed = map[string][]byte{"KEY": []byte("sealed once")}
	s.install(next)
	s.Run(15 * time.Minute)
	next.Generation, next.Spec.Schedule, next.Spec.Sealed = 2, inJune, map[string][]byte{"KEY": []byte("sealed anew")}
	s.install(next)
	equal(t, "the runs before", len(s.runs), 1)
	s.deploy(job(3, "", "HOOK=fail"))
	s.Run(time.Hour)
	knownbug.Shows(t, func() error {
		if len(s.runs) > 1 {
			return errors.New("the schedule that was replaced is back")
		}
		return nil
	})
}
