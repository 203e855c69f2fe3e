package ledger_test

import (
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
)

func TestAReleaseOfOver64GBNeedsLevelFour(t *testing.T) {
	t.Parallel()
	for _, at := range []level.Level{level.Previous, level.Top} {
		d, admin, fleet := lt.NewAt(at), api.Administrator("admin"), lt.Fleet()
		fleet.Clusters[0].Quota = 2e12
		d.Do(ledger.Command{Caller: &admin, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: fleet}})
		if refusal := d.SubmitAs(admin, lt.Deploy(1, "a"), 64e9, 64e9).Refusal; refusal != nil {
			t.Errorf("at level %d, 64 GB gave %v", at, refusal)
		}
		refusal := d.SubmitAs(admin, lt.Deploy(2, "a"), 300e9, 300e9).Refusal
		if (refusal == nil) != (at == level.Top) || refusal != nil && !strings.Contains(refusal.Error(), "levels raise ground") {
			t.Errorf("at level %d, 300 GB gave %v", at, refusal)
		}
	}
}
