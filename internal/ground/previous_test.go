package ground

import (
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

func TestAGroundThatMayGoBackSealsNoMoreThanThePreviousRelease(t *testing.T) {
	for at, refused := range map[level.Level]bool{level.Previous: true, level.Top: false} {
		s := newTrioAt(t, 3, at)
		submit := ledger.Submit{Submission: lt.Deploy(1, "a"), Specs: ledger.Specs{"a": {}}}
		submit.Submission.Secrets = spec.Secrets{"KEY": strings.Repeat("k", 9<<20)}
		var failure error
		s.leader().ground.seal(submit, func(_ ledger.Submit, err error) { failure = err })
		if s.Run(time.Minute); (api.KindOf(failure) == api.Invalid) != refused {
			t.Errorf("at level %v, 9 MiB gave %v", at, failure)
		}
	}
}
