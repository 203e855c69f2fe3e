package cluster

import (
	"strings"
	"testing"
	"time"
)

func TestFailedRunsCountAgainstTheirOwnDeployAndLaterOnes(t *testing.T) {
	t.Parallel()
	s, good, bad := newSite(t, 1, 3), job(1, everyTenMinutes), job(2, everyTenMinutes, "HOOK=fail")
	s.install(good)
	s.Run(15 * time.Minute)
	s.deploy(bad)
	s.await("a failed run", func() bool { return s.status().Runs.Failing })
	good.Generation, good.Rollback, good.Origin = 3, true, 1
	s.install(good)
	equal(t, "whether the good release is failing", s.status().Runs.Failing, false)
	bad.Generation, bad.Rollback, bad.Origin = 4, true, 2
	s.install(bad)
	equal(t, "whether a return to the bad one is", s.status().Runs.Failing, true)
	s.install(job(5, everyTenMinutes, "FIX=untried"))
	equal(t, "whether a fix is, before its first run", s.status().Runs.Failing, true)
	equal(t, "the runs meanwhile", len(s.runs), 2)
}

func TestAJobWithSecretsNeedsNoRunToChangeItsSchedule(t *testing.T) {
	t.Parallel()
	for secret, stays := range map[string]bool{"same, sealed anew": true, "other, sealed anew": false} {
		s, next := newSite(t, 1, 3), job(1, everyTenMinutes)
		for _, c := range s.controllers {
			c.config.Unseal = func(_ string, sealed []byte) ([]byte, error) {
				value, _, _ := strings.Cut(string(sealed), ",")
				return []byte(value), nil
			}
		}
		next.Spec.Sealed = map[string][]byte{"KEY": []byte("same, sealed once")}
		s.install(next)
		s.Run(15 * time.Minute)
		next.Generation, next.Spec.Schedule, next.Spec.Sealed = 2, inJune, map[string][]byte{"KEY": []byte(secret)}
		s.install(next)
		equal(t, "the runs before", len(s.runs), 1)
		s.deploy(job(3, "", "HOOK=fail"))
		s.Run(time.Hour)
		equal(t, "whether the new schedule stays", len(s.runs) == 1, stays)
	}
}
