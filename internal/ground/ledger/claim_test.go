package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestAClaimLastsUntilARemovalComesIntoEffect(t *testing.T) {
	for script, want := range map[string]int{
		"remove":                            0,
		"remove, deploy 2":                  0,
		"remove at 5":                       1,
		"remove at 5, rollback, a day":      1,
		"remove at 5, pause, a day":         1,
		"remove at 5, a day":                0,
		"remove at 5, a day, deploy 2":      0,
		"remove at 5, deploy 2 at 4":        1,
		"remove at 5, rollback at 6":        1,
		"remove at 5, pause, deploy 2 at 6": 1,
		"remove at 5, deploy 2 at 6":        0,
		"remove at 5, deploy 2 at 6, a day": 0,
	} {
		d := lt.New()
		play(t, d, "deploy 1, runs")
		claims := api.Claims{Claims: []api.Claim{{App: lt.App, Set: "s", File: "nav.yaml", Targets: lt.On("a")}}}
		saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Claims: &claims}), 0)
		play(t, d, script)
		equal(t, script, len(d.WantedOn(lt.App, d.ClaimsTo(lt.App)[0].Clusters, d.Now.Unix())), want)
	}
}
