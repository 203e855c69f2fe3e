package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func TestAClaimLastsUntilARemovalComesIntoEffect(t *testing.T) {
	t.Parallel()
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

		"remove at 5, deploy 2 at 6, rollback":                              1,
		"remove at 5, deploy 2 at 6, rollback, runs, a day, deploy 3, runs": 1,
		"remove at 5, deploy 2 at 6, deploy 3":                              1,
		"remove at 5, deploy 2 at 6, deploy 3 at 7":                         0,
		"remove at 5, deploy 2 at 6, a day, deploy 3":                       0,
		"remove at 5, deploy 2 at 6, a day, runs, deploy 3, rollback":       0,
		"remove at 5, deploy 2 at 6, rollback, remove at 7, deploy 3 at 8":  0,
	} {
		d := lt.New()
		play(t, d, "deploy 1, runs")
		claims := api.Claims{Claims: []api.Claim{{App: lt.App, Set: "s", File: "nav.yaml", Targets: lt.On("a")}}}
		saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Claims: &claims}), 0)
		play(t, d, script)
		equal(t, script, len(d.WantedOn(lt.App, d.ClaimsTo(lt.App)[0].Clusters, d.Now.Unix())), want)
	}
}

func TestWhatAnApplyDoesToAClaimWhileAReturnIsStaged(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		targets api.Targets
		then    string
		want    int
	}{
		{lt.On("a"), "a day, runs", 1},
		{api.Targets{}, "a day, runs", 0},
		{api.Targets{}, "rollback", 1},
	} {
		d := lt.New()
		apply := func(targets api.Targets) {
			claims := api.Claims{Claims: []api.Claim{{App: lt.App, Set: "s", File: "nav.yaml", Targets: targets}}}
			saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Claims: &claims}), 0)
		}
		play(t, d, "deploy 1, runs")
		apply(lt.On("a"))
		play(t, d, "remove at 5, deploy 2 at 6")
		apply(c.targets)
		play(t, d, c.then)
		equal(t, c.then, len(d.ClaimsTo(lt.App)[0].Clusters), c.want)
	}
}
