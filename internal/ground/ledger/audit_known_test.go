package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

func TestKnownBugAReleaseThatNewerDeploysDisplaceIsAudited(t *testing.T) {
	t.Parallel()
	d := lt.New()
	applyFleet(d, spec.Retention{Releases: 1, Unused: spec.Duration(time.Hour)})
	runVersions(d, "a", 1, 2, 3, 4)
	wantKept(t, d, 365, 3, 4)
	audited := func() bool {
		return slices.ContainsFunc(slices.Collect(d.Audit("", math.MaxUint64)), func(e api.AuditEntry) bool { return e.Action == "expire" })
	}
	knownbug.ShowsIf(t, !audited(), "two releases have gone with no entry")
	play(t, d, "remove, is removed")
	wantKept(t, d, 365)
	equal(t, "whether the end of the others is audited", audited(), true)
}
