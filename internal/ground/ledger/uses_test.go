package ledger_test

import (
	"fmt"
	"testing"

	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func filesMember(app string, version int, clusters []string) ledger.Submit {
	files := member(app, version, clusters)
	files.Submission.Spec.Runtime, files.Submission.Spec.Command = spec.OnlyFiles, nil
	return files
}

func userMember(app string, version int, clusters []string, uses ...string) ledger.Submit {
	user := member(app, version, clusters)
	user.Submission.Spec.Uses, user.Described = uses, uses
	return user
}

func TestUsesJoinsAGroupEvenThroughAnAppThatHasNotChanged(t *testing.T) {
	t.Parallel()
	d := lt.New()
	saved(t, change(d, filesMember("model", 11, onBoth), filesMember("words", 21, onBoth), userMember(lt.App, 1, onA, "model", "words")), 1)
	both := spec.Needs{"model": 1, "words": 1}
	equal(t, "the user's ties", newest(d, "a").Ties, message.Ties{Awaits: both, Group: both})
	d.Report("a", 1, message.Running, 1)
	saved(t, change(d, filesMember("model", 12, onBoth), filesMember("words", 22, onBoth)), 2)
	equal(t, "the model's group beside its user", d.Pair("a", "model").Newest().Ties.Group, spec.Needs{"words": 2})
	equal(t, "whether it has none elsewhere", d.Pair("b", "model").Newest().Ties.IsZero(), true)
}

func BenchmarkTwoFilesWithTenUsersOnEverySite(b *testing.B) {
	w, version := lt.NewWide(b), 1000
	for app := range 10 {
		w.Commit(b, ledger.Command{Caller: &lt.Admin, Submit: new(userMember(fmt.Sprintf("app-%02d", app), 500+app, w.Names, "model", "words"))})
	}
	for b.Loop() {
		version += 2
		batch := ledger.Batch{Submits: []ledger.Submit{filesMember("model", version, w.Names), filesMember("words", version+1, w.Names)}}
		w.Commit(b, ledger.Command{Caller: &lt.Admin, Batch: &batch})
	}
}
