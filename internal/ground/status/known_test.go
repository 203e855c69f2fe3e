package status_test

import (
	"fmt"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugADryRunOfAFileThatReplacesOneAsLarge(t *testing.T) {
	d := lt.New()
	d.Submit(lt.Deploy(1, "a"))
	d.SubmitAs(lt.Admin, lt.Deploy(2, "a"), 100, 80)
	submit := ledger.Submit{Submission: lt.Deploy(3, "a"), Measure: ledger.Measure{Size: 100, Bases: []digest.Sum{lt.Release(2)}, Added: []int64{80}}}
	draft, _ := d.Draft(lt.Admin, submit, d.Now.Unix())
	knownbug.Shows(t, func() error {
		if got := view(d, lt.Admin).Quote(lt.App, draft).Clusters[0].Forecast.Bytes; got < 80 {
			return fmt.Errorf("a new file of 80 bytes is forecast as %d", got)
		}
		return nil
	})
}
