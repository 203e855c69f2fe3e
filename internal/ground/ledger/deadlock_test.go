package ledger_test

import (
	"errors"
	"testing"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

func TestKnownBugACommitMendsOneOfTwoAppsThatNeedEachOther(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, member("db", 1, onA)), 1)
	saved(t, change(d, member(lt.App, 1, onA, "db"), member("db", 2, onA, lt.App)), 2)
	d.Report("a", 1, message.Failed)
	knownbug.Shows(t, func() error {
		if refusal := change(d, member(lt.App, 2, onA, "db")).Refusal; refusal != nil {
			return refusal
		}
		return nil
	})
}

func TestKnownBugAGroupWithOppositeWavesIsRefused(t *testing.T) {
	t.Parallel()
	first := func(cluster string, submit ledger.Submit) ledger.Submit {
		submit.Submission.Waves = &api.Waves{First: []api.Targets{lt.On(cluster)}}
		return submit
	}
	db, user := member("db", 1, onBoth), member(lt.App, 1, onBoth, "db")
	saved(t, change(lt.New(), first("a", db), first("a", user)), 1)
	knownbug.Shows(t, func() error {
		if change(lt.New(), first("a", db), first("b", user)).Refusal == nil {
			return errors.New("it was saved, and each canary waits for the other")
		}
		return nil
	})
}
