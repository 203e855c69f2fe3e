package ledger_test

import (
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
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
	cancelled.Submit(lt.Act(api.Cancel, "a"))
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

func TestUndoingTheMendOfFilesThatFailedIsRefusedWhileTheirCodeStays(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 2; version++ {
		change(d, filesMember("model", 10+version, onA), userMember(lt.App, version, onA, "model"))
	}
	change(d, filesMember("model", 13, onA))
	hearOf(d, having("model", 10, message.Running, message.Failed, message.Running), having(lt.App, 0, message.Running, message.Running))
	submissions, _ := d.Undoing(lt.Admin, api.Undo{Change: 3}, "")
	batch := ledger.Batch{Undoes: 3, Submits: []ledger.Submit{{Submission: submissions[0]}, {Submission: submissions[1]}}}
	refused(t, d.Do(ledger.Command{Caller: &lt.Admin, Batch: &batch}), api.Conflict, "roll that back first")
	d.Submit(lt.Act(api.Rollback, "a"))
	undoWhole(t, d, 3)
	equal(t, "the origin", d.Pair("a", "model").Newest().Origin, 1)
}

func TestTheFilesOfRequiredCodeAreSkippedOnlyForOthersOfThatCode(t *testing.T) {
	t.Parallel()
	files, user := filesMember("model", 13, onA), userMember(lt.App, 3, onA, "model")
	waiver := lt.Act(api.Rollback, "a")
	waiver.Abandon = true
	for name, test := range map[string]struct {
		then  func(*lt.Fixture)
		after uint64
	}{
		"a commit of both": {func(d *lt.Fixture) { change(d, files, user) }, 2},
		"and more files":   {func(d *lt.Fixture) { change(d, files, user); change(d, filesMember("model", 14, onA)) }, 2},
		"mended files":     {func(d *lt.Fixture) { change(d, files) }, 0},
		"and a commit":     {func(d *lt.Fixture) { change(d, files); change(d, filesMember("model", 14, onA), user) }, 3},
		"a waiver":         {func(d *lt.Fixture) { d.Submit(waiver); change(d, files) }, 0},
		"a rollback":       {func(d *lt.Fixture) { d.Submit(api.Submission{Action: api.Rollback, App: "model", Targets: lt.On("a")}) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			d, code := lt.New(), userMember(lt.App, 2, onA, "model")
			change(d, filesMember("model", 11, onA), userMember(lt.App, 1, onA, "model"))
			code.Submission.Required = true
			change(d, filesMember("model", 12, onA), code)
			test.then(d)
			pair := d.Pair("a", "model")
			equal(t, "whether later files were saved", pair.Newest().Generation > 2, true)
			equal(t, "what they follow", d.Intent(pair, pair.Newest()).After, test.after)
			if test.after != 0 {
				equal(t, "the first that is sent", pair.Shipped()[0].Generation, test.after)
			}
		})
	}
}

func TestACommitSkipsNothingThatRequiredCodeStillNeeds(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		next  ledger.Submit
		after uint64
	}{"a revert": {member("db", 11, onA), 2}, "a pruning": {pruning("db"), 2}, "an upgrade": {member("db", 13, onA), 0}} {
		d, code := lt.New(), member(lt.App, 2, onA, "db")
		change(d, member("db", 11, onA), member(lt.App, 1, onA))
		code.Submission.Required = true
		change(d, member("db", 12, onA), code)
		saved(t, change(d, test.next, member(lt.App, 3, onA)), 3)
		waiting, _ := d.Step("a", lt.App, 2)
		equal(t, "what "+name+" follows", d.Pair("a", "db").Newest().After, test.after)
		equal(t, "the need after "+name, waiting.Ties.Awaits, spec.Needs{"db": 2})
	}
}

func TestWaitingFilesRememberTheirCodeWhenThatIsPutBack(t *testing.T) {
	t.Parallel()
	d := threeCommits()
	d.Hear("a", message.Report{Held: []digest.Short{lt.Release(12).Short()}})
	change(d, userMember(lt.App, 2, onA, "model"))
	equal(t, "the ties", d.Pair("a", "model").Newest().Ties, message.Ties{Group: spec.Needs{lt.App: 4}, Suits: spec.Needs{lt.App: 3}})
}

func TestTwoFilesThatAreUndoneTogetherEachWaitForTheOther(t *testing.T) {
	t.Parallel()
	d := lt.New()
	change(d, filesMember("model", 11, onA), filesMember("words", 21, onA), userMember(lt.App, 1, onA, "model", "words"))
	change(d, filesMember("model", 12, onA), filesMember("words", 22, onA))
	undoWhole(t, d, 2)
	for one, other := range map[string]string{"model": "words", "words": "model"} {
		equal(t, "whether "+one+" is kept from the other's", d.Pair("a", one).Newest().Ties.Excludes[other].Has(2), true)
	}
}

func TestAnUndoTakesFilesAsFarBackAsTheirCode(t *testing.T) {
	t.Parallel()
	const ran, skipped, failed = message.Running, message.Superseded, message.Failed
	for second, want := range map[message.State]uint64{ran: 2, skipped: 1} { // other users may have those that ran
		d := threeCommits()
		hearOf(d, having("model", 10, ran, second, ran), having(lt.App, 0, ran, failed, ran))
		undoWhole(t, d, 3)
		equal(t, "the origins", []uint64{d.Pair("a", "model").Newest().Origin, newest(d, "a").Origin}, []uint64{want, 1})
	}
}

func TestFilesThatAreSentAgainStayTiedToTheirFailedCode(t *testing.T) {
	t.Parallel()
	d, files := threeCommits(), having("model", 10, message.Running, message.Running, message.Failed)
	files.Outcomes[2].Cause = message.WithGroup
	hearOf(d, files, having(lt.App, 0, message.Running, message.Running, message.Failed))
	change(d, filesMember("model", 13, onA))
	equal(t, "their group", d.Pair("a", "model").Newest().Ties.Group, spec.Needs{lt.App: 4})
}

func TestGoingBackToACommitThatWaitsSendsItsMigration(t *testing.T) {
	t.Parallel()
	d := lt.New()
	for version := 1; version <= 3; version++ {
		job := member("db", 10+version, onA)
		job.Submission.Spec.Job = true
		if change(d, job, member(lt.App, version, onA, "db")); version == 1 {
			hearOf(d, having("db", 10, message.Running), having(lt.App, 0, message.Running))
		}
	}
	undoWhole(t, d, 3)
	equal(t, "the first that is sent", d.Pair("a", "db").Shipped()[0].Generation, 2)
}

func TestAnUndoRemovesWhatItInstalledOnlyAfterItsUsers(t *testing.T) {
	t.Parallel()
	d := lt.New()
	change(d, member(lt.App, 1, onA))
	change(d, member("db", 11, onA), member(lt.App, 2, onA, "db"))
	undoWhole(t, d, 2)
	equal(t, "those", d.Pair("a", "db").Newest().Ties.Outlasts, []string{lt.App})
}

// requiredCommit has a migration and required code wait on two clusters.
func requiredCommit() *lt.Fixture {
	d, code := lt.New(), member(lt.App, 2, onBoth, "db")
	change(d, member("db", 11, onBoth), member(lt.App, 1, onBoth))
	code.Submission.Required = true
	change(d, member("db", 12, onBoth), code)
	return d
}

func TestAMigrationThatHasFailedElsewhereIsNotMadeRequired(t *testing.T) {
	t.Parallel()
	d, db, code := requiredCommit(), member("db", 11, onBoth), member(lt.App, 1, onBoth)
	hearOfDB(d, having("db", 10, message.Running, message.Failed))
	refused(t, change(d, db, code), api.Conflict, "--abandon")
	refused(t, change(d, member("db", 11, onA), member(lt.App, 1, onA)), api.Conflict, "--abandon")
	code.Submission.Abandon = true
	saved(t, change(d, db, code), 3)
	equal(t, "what the revert follows", d.Pair("b", "db").Newest().After, 0)
}

func TestAWaiverOfCodeWaivesWhatWasRequiredForIt(t *testing.T) {
	t.Parallel()
	d, later := requiredCommit(), member(lt.App, 4, onA)
	change(d, member(lt.App, 3, onBoth))
	change(d, member("db", 11, onBoth))
	later.Submission.Abandon = true
	change(d, later)
	equal(t, "what the revert follows", []uint64{d.Pair("a", "db").Newest().After, d.Pair("b", "db").Newest().After}, []uint64{0, 3})
}

func TestNoCodeIsKeptWithoutWhatItNeedsInTurn(t *testing.T) {
	t.Parallel()
	d := lt.New()
	commit := func(version int, required bool) ledger.Result {
		members := []ledger.Submit{member("db", 10+version, onA), member("api", 20+version, onA, "db"), member(lt.App, version, onA, "api")}
		members[2].Submission.Required = required
		return change(d, members...)
	}
	commit(1, false)
	commit(2, true)
	saved(t, commit(1, false), 3)
	follows := func() []uint64 { return []uint64{d.Pair("a", "db").Newest().After, d.Pair("a", "api").Newest().After} }
	equal(t, "what the reverts follow", follows(), []uint64{2, 2})
	waiver := member(lt.App, 4, onA)
	waiver.Submission.Abandon = true
	change(d, waiver)
	equal(t, "after a waiver", follows(), []uint64{0, 0})
}

func TestCodeIsNotPutBackWithoutFilesThatItsClusterHasDeleted(t *testing.T) {
	t.Parallel()
	const ran = message.Running
	d := threeCommits()
	d.Hear("a", message.Report{
		Apps: []message.AppStatus{having("model", 10, ran, ran, ran), having(lt.App, 0, ran, ran, ran)},
		Held: slices.Sorted(slices.Values([]digest.Short{lt.Release(2).Short(), lt.Release(3).Short(), lt.Release(12).Short(), lt.Release(13).Short()})),
	})
	refused(t, change(d, userMember(lt.App, 1, onA, "model")), api.Conflict, "put those back too")
	saved(t, change(d, userMember(lt.App, 2, onA, "model")), 4)
	saved(t, change(d, filesMember("model", 11, onA), userMember(lt.App, 1, onA, "model")), 5)
}
