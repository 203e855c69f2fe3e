package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
)

func raise(d *lt.Fixture, caller api.Caller) ledger.Result {
	charter := lt.Charter(level.Top)
	return d.Do(ledger.Command{Caller: &caller, Amend: &ledger.Amendment{Revision: d.Fleet().Revision, Fleet: d.Fleet().Spec, Charter: &charter}})
}

func TestOnlyAFoundingOrAnAdminRaisesTheLedger(t *testing.T) {
	t.Parallel()
	equal(t, "a new fleet", lt.New().Format().Level(), level.Top)
	d := lt.NewAt(level.Previous)
	d.Submit(lt.Deploy(1, "a"))
	d.Do(ledger.Command{Found: &ledger.Founding{Fleet: lt.Fleet(), Charter: lt.Charter(level.Top)}})
	raise(d, api.Caller{Name: "nobody"})
	equal(t, "after a deploy, a second founding and a refusal", d.Format().Level(), level.Previous)
	equal(t, "the refusal", raise(d, lt.Admin).Refusal, nil)
	d.Load(d.State)
	equal(t, "after a restart", d.Format().Level(), level.Top)
}
