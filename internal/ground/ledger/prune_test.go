package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/spec"
)

func pruning(app string) ledger.Submit {
	return ledger.Submit{Submission: api.Submission{Action: api.Remove, App: app, Targets: lt.On("a")}}
}

func claimed(set string, submit ledger.Submit) ledger.Submit {
	submit.Submission.Claim = &api.Claim{App: submit.Submission.App, Set: set, File: "app.yaml", Targets: submit.Submission.Targets}
	return submit
}

func TestAPruningWaitsForThoseThatNeededTheAppAndStay(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onA), member(lt.App, 1, onA, "db"), member("maps", 1, onA, "db")), 1)
	saved(t, change(d, member("maps", 2, onA, "db")), 2)
	saved(t, change(d, member(lt.App, 2, onA), pruning("db"), pruning("maps")), 3)
	equal(t, "its users", d.Pair("a", "db").Newest().Ties.Awaits, spec.Needs{lt.App: 2})
}

func TestAPruningIsRefusedOnceAnotherSetHasTheApp(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, claimed("old", member("db", 1, onA))), 1)
	saved(t, change(d, claimed("new", member("db", 2, onA))), 2)
	refused(t, change(d, claimed("old", member(lt.App, 1, onA)), pruning("db")), api.Conflict, "another set has taken db over")
}

func TestUndoingAPruningGivesTheAppBackToItsSet(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, claimed("s", member(lt.App, 1, onA))), 1)
	saved(t, change(d, pruning(lt.App)), 2)
	play(t, d, "rollback")
	if claims := d.ClaimsTo(lt.App); len(claims) != 1 || len(claims[0].Clusters) != 1 {
		t.Errorf("the claims are %+v", claims)
	}
}

func TestAPruningWaitsForTheUsersOfItsUsersUntilThoseAreRemoved(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onA), member("api", 1, onA, "db"), member(lt.App, 1, onA, "api")), 1)
	saved(t, change(d, member(lt.App, 2, onA), pruning("api"), pruning("db")), 2)
	equal(t, "its users", d.Pair("a", "db").Newest().Ties.Awaits, spec.Needs{lt.App: 2})
	saved(t, change(d, pruning(lt.App)), 3)
	equal(t, "how many are left", len(d.Pair("a", "db").Newest().Ties.Awaits), 0)
}
