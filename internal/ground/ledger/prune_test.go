package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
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

func TestGoingBackRemovesNoAppWhoseRemovalStillWaited(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*lt.Fixture){
		"for its user": func(d *lt.Fixture) { change(d, member("maps", 2, onA), pruning(lt.App)) },
		"for its time": func(d *lt.Fixture) { d.Submit(order(d, "remove at 5")) },
	} {
		for _, cancels := range []bool{false, true} {
			d := lt.New()
			change(d, member(lt.App, 1, onA), member("maps", 1, onA, lt.App))
			remove(d)
			if number := change(d, member(lt.App, 3, onA)).Number; cancels {
				saved(t, d.Submit(lt.Act(api.Cancel, "a")), 4)
			} else {
				undoWhole(t, d, number)
			}
			equal(t, "what it returns to, after a wait "+name, d.Pair("a", lt.App).Shipped()[0].Origin, 1)
			if last := newest(d, "a"); name == "for its user" {
				equal(t, "what the pruning that follows awaits", []any{last.Remove, last.Ties.Awaits}, []any{true, spec.Needs{"maps": 2}})
			} else {
				equal(t, "the newest generation", last.Generation, 4)
			}
		}
	}
}

func TestAPruningWaitsForAUserThatItsGroupMayStillRevert(t *testing.T) {
	t.Parallel()
	d := lt.New()
	change(d, member("db", 21, onA), member("api", 11, onA, "db"), member(lt.App, 1, onA, "api"))
	change(d, member("api", 12, onA), member(lt.App, 2, onA, "api"))
	hearOf(d, having("api", 10, message.Running, message.Running), having("db", 20, message.Running), having(lt.App, 0, message.Running))
	saved(t, change(d, pruning("db")), 3)
	equal(t, "its users", d.Pair("a", "db").Newest().Ties.Awaits, spec.Needs{"api": 3})
}

func TestAPruningOutlastsTheUsersThatArePrunedWithIt(t *testing.T) {
	t.Parallel()
	d := lt.New()
	change(d, member("db", 1, onA), member(lt.App, 1, onA, "db"))
	saved(t, change(d, pruning("db"), pruning(lt.App)), 2)
	equal(t, "those", d.Pair("a", "db").Newest().Ties.Outlasts, []string{lt.App})
}

func TestAnUndoRemovesAnAppWhosePruneRanUnreported(t *testing.T) {
	t.Parallel()
	removes := func(reported bool) bool {
		d := lt.New()
		change(d, member(lt.App, 1, onA), member("maps", 1, onA, lt.App))
		if change(d, member("maps", 2, onA), pruning(lt.App)); reported {
			play(t, d, "is removed")
		}
		undoWhole(t, d, change(d, member(lt.App, 3, onA)).Number)
		return newest(d, "a").Remove
	}
	equal(t, "whether it does once the prune is reported", removes(true), true)
	equal(t, "whether it does before that", removes(false), true)
}

func TestAChainThatWasPrunedAndDeployedAgainIsCancelledFromItsUsersDown(t *testing.T) {
	t.Parallel()
	d := lt.New()
	change(d, member("db", 21, onA), member("api", 11, onA, "db"), member(lt.App, 1, onA, "api"))
	hearOf(d, having("api", 10, message.Running), having("db", 20, message.Running), having(lt.App, 0, message.Running))
	change(d, member(lt.App, 2, onA), pruning("api"), pruning("db"))
	change(d, member("db", 22, onA), member("api", 12, onA, "db"))
	cancel := func(app string) ledger.Result {
		return d.Submit(api.Submission{Action: api.Cancel, App: app, Targets: lt.On("a")})
	}
	refused(t, cancel("db"), api.Conflict, "api needs db on a")
	for _, app := range []string{"api", "db"} {
		saved(t, cancel(app), 4)
		equal(t, "whether "+app+" is pruned again", d.Pair("a", app).Newest().Removes(), true)
	}
}
