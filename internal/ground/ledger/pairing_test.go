package ledger_test

import (
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// threeCommits each change a model and its user.
func threeCommits() *lt.Fixture {
	d := lt.New()
	for version := 1; version <= 3; version++ {
		change(d, filesMember("model", 10+version, onA), userMember(lt.App, version, onA, "model"))
	}
	return d
}

// having is an app whose generations have had these outcomes. Its versions follow base.
func having(app string, base int, states ...message.State) message.AppStatus {
	status := message.AppStatus{App: app}
	for i, state := range states {
		status.Generation, status.State = uint64(i+1), state
		if status.Outcomes = append(status.Outcomes, message.Outcome{Generation: status.Generation, State: state}); state == message.Running {
			status.Release = lt.Release(base + i + 1).Short()
		}
	}
	return status
}

func hearOf(d *lt.Fixture, apps ...message.AppStatus) { d.Hear("a", message.Report{Apps: apps}) }

func undoWhole(t *testing.T, d *lt.Fixture, number uint64) {
	submissions, _ := d.Undoing(lt.Admin, api.Undo{Change: number}, "")
	batch := ledger.Batch{Undoes: number}
	for _, submission := range submissions {
		batch.Submits = append(batch.Submits, ledger.Submit{Submission: submission})
	}
	saved(t, d.Do(ledger.Command{Caller: &lt.Admin, Batch: &batch}), number+1)
}

func TestAnUndoLeadsToOneCommitsCodeAndFiles(t *testing.T) {
	t.Parallel()
	const ran, skipped, failed = message.Running, message.Superseded, message.Failed
	for second, want := range map[[2]message.State]uint64{{ran, ran}: 2, {skipped, skipped}: 2, {failed, skipped}: 1} {
		d := threeCommits()
		hearOf(d, having("model", 10, ran, second[0], ran), having(lt.App, 0, ran, second[1], ran))
		undoWhole(t, d, 3)
		files := d.Pair("a", "model").Newest()
		equal(t, "the origins", []uint64{files.Origin, newest(d, "a").Origin}, []uint64{want, want})
		for code := uint64(1); code <= 4; code++ {
			equal(t, "whether some code is kept from the files", files.Ties.Excludes[lt.App].Has(code), code != want && code < 4)
		}
	}
	d := threeCommits()
	hearOf(d, having("model", 10, ran, skipped, ran), having(lt.App, 0, ran, skipped, ran))
	d.Submit(lt.Act(api.Rollback, "a"))
	equal(t, "the origin of the code alone", newest(d, "a").Origin, 1)
}

func TestGoingBackToACommitThatWaitsKeepsItsGroup(t *testing.T) {
	t.Parallel()
	undone, cancelled := threeCommits(), threeCommits()
	undoWhole(t, undone, 3)
	cancelled.Submit(api.Submission{Action: api.Cancel, App: "model", Targets: lt.On("a")})
	for _, d := range []*lt.Fixture{undone, cancelled} {
		pair := d.Pair("a", "model")
		sent := d.Intent(pair, pair.Newest()).Ties
		equal(t, "the group", sent.Rejoins, spec.Needs{lt.App: 2})
		equal(t, "how many release 3.0 would wait for", len(sent.Group), 0)
	}
}

func TestTheNextCommitTakesThePlaceOfAMemberOnProbation(t *testing.T) {
	t.Parallel()
	for onProbation, want := range map[bool]uint64{true: 1, false: 0} {
		d, db := lt.New(), having("db", 10, message.Running)
		change(d, member("db", 11, onA), member(lt.App, 1, onA, "db"))
		if onProbation {
			db.Outcomes[0].OnProbation, db.Unproven, db.Probation.Left = true, true, 60
		}
		hearOf(d, db, having(lt.App, 0, message.Running))
		change(d, member("db", 12, onA))
		equal(t, "its partner", d.Pair("a", "db").Newest().Ties.Group[lt.App], want)
	}
}

func TestOlderCodeUnderAHigherNumberEndsNoWait(t *testing.T) {
	t.Parallel()
	rollback := api.Submission{Action: api.Rollback, App: "db", Targets: lt.On("a")}
	lastGood := rollback
	lastGood.LastGood = true
	for _, older := range []api.Submission{member("db", 11, onA).Submission, rollback, lastGood} {
		d := failedMigration(having("db", 10, message.Running, message.Failed))
		saved(t, d.SubmitAs(lt.Admin, older, 1, 1), 3)
		d.SubmitAs(lt.Admin, member(lt.App, 3, onA, "db").Submission, 1, 1)
		equal(t, "the need", newest(d, "a").Ties.Awaits, spec.Needs{"db": 2})
	}
}

func TestAReleaseThatItsClusterHasDeletedIsStillOld(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 4; version++ {
		d.Submit(lt.Deploy(version, "a"))
		d.Report("a", uint64(version), message.Running, version)
	}
	d.Submit(lt.Deploy(1, "a"))
	equal(t, "whether it meets a need for 4", d.Pair("a", lt.App).Newest().Meets(4), false)
}

func TestFilesThatFailTogetherAreBothSentAgain(t *testing.T) {
	t.Parallel()
	d := lt.New()
	change(d, filesMember("model", 11, onA), filesMember("words", 21, onA), userMember(lt.App, 1, onA, "model", "words"))
	change(d, filesMember("model", 12, onA), filesMember("words", 22, onA))
	change(d, filesMember("model", 13, onA))
	hearOf(d, having("model", 10, message.Running, message.Failed), having(lt.App, 0, message.Running), having("words", 20, message.Running, message.Failed))
	words := d.Pair("a", "words").Newest()
	equal(t, "the words", []any{words.Generation, words.Release}, []any{uint64(3), lt.Release(22)})
	hearOf(d, having("model", 10, message.Running, message.Failed, message.Failed), having(lt.App, 0, message.Running), having("words", 20, message.Running, message.Failed))
	equal(t, "the model, once it has failed with those", d.Latest("model"), 3)
}

func TestFilesNeedNoWindowToChangeWithAUserThatHasOne(t *testing.T) {
	t.Parallel()
	user := userMember(lt.App, 1, onA, "model")
	user.Submission.Spec.Rollout.Window = spec.Window{Cron: "0 0 * * *", For: spec.Duration(6 * time.Hour)}
	saved(t, change(lt.New(), filesMember("model", 11, onA), user), 1)
}

func TestACancellationGoesBackPastNoInheritedHold(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for _, line := range []string{"deploy 1", "deploy 2 hold", "deploy 3", "deploy 4 at 5"} {
		d.Submit(order(d, line))
	}
	hearOf(d, having(lt.App, 0, message.Running, message.Failed, message.Failed))
	refused(t, d.Submit(order(d, "cancel")), api.Conflict, "holds generation 3")
}

func TestUndoingAMendLeavesTheCodeThatStaysOnItsOwnFiles(t *testing.T) {
	t.Parallel()
	d, files := lt.New(), having("model", 10, message.Running, message.Failed, message.Running)
	for version := 1; version <= 2; version++ {
		change(d, filesMember("model", 10+version, onA), userMember(lt.App, version, onA, "model"))
	}
	change(d, filesMember("model", 13, onA))
	files.Outcomes[1].Cause = message.WithGroup
	hearOf(d, files, having(lt.App, 0, message.Running, message.Running))
	undoWhole(t, d, 3)
	equal(t, "the origin", d.Pair("a", "model").Newest().Origin, 2)
}
