package ledger_test

import (
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
)

func needing(app string, needs map[string]uint64) api.Submission {
	submission := lt.Deploy(1, "a")
	submission.App, submission.Spec.Needs = app, needs
	return submission
}

func TestAppsMayNotWaitForEachOther(t *testing.T) {
	d := lt.New()
	for _, app := range []string{"web", "db", "cache"} {
		saved(t, d.Submit(needing(app, nil)), 1)
	}
	saved(t, d.Submit(needing("web", map[string]uint64{"db": 2})), 2)
	refused(t, d.Submit(needing("db", map[string]uint64{"web": 2})), api.Conflict, "generation 2 of web waits for this generation of db")

	saved(t, d.Submit(needing("cache", map[string]uint64{"web": 2})), 2)
	refused(t, d.Submit(needing("db", map[string]uint64{"cache": 2})), api.Conflict, "neither could begin")
	saved(t, d.Submit(needing("db", map[string]uint64{"web": 1, "db": 2})), 2)
	saved(t, d.Submit(needing("db", map[string]uint64{"web": 2})), 3)
}

func TestARollbackNamesTheDeployThatItReturnsTo(t *testing.T) {
	d := lt.New()
	play(t, d, "deploy 1, runs, deploy 2, fails, rollback")
	equal(t, "origin", newest(d, "a").Origin, 1)
}
