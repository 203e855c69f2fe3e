package ledger_test

import (
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
)

func TestACommitMendsOneOfTwoAppsThatNeedEachOther(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onA)), 1)
	saved(t, change(d, member(lt.App, 1, onA, "db"), member("db", 2, onA, lt.App)), 2)
	d.Report("a", 1, message.Failed)
	saved(t, change(d, member(lt.App, 2, onA, "db")), 3)
}

func TestAGroupWithOppositeWavesIsRefused(t *testing.T) {
	t.Parallel()
	first := func(cluster string, submit ledger.Submit) ledger.Submit {
		submit.Submission.Waves = &api.Waves{First: []api.Targets{lt.On(cluster)}}
		return submit
	}
	db, user := member("db", 1, onBoth), member(lt.App, 1, onBoth, "db")
	saved(t, change(lt.New(), first("a", db), first("a", user)), 1)
	refused(t, change(lt.New(), first("a", db), first("b", user)), api.Invalid, "opposite orders")
}
