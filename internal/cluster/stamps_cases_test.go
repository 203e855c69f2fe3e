package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/cluster/known"
	"lodestar/internal/ground/ledger"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

func (s served) rollBack(app string, to uint64) {
	back := lt.Act(api.Rollback, "a")
	back.App, back.To = app, to
	s.do(ledger.Command{Submit: &ledger.Submit{Submission: back}})
}

func (s served) byHand(member message.Intent) *api.Error {
	deploy := lt.Deploy(0, "a")
	deploy.App, deploy.Release, deploy.Spec = member.App, member.Release, member.Spec
	return s.ground.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: 1}}}).Refusal
}

// afterCommits has run some, each of a model and of the code that is named after it.
func afterCommits(t *testing.T, releases ...string) served {
	s := newServed(t)
	for _, release := range releases {
		s.save(filesOf(model, 0, release), codeFor(release))
		s.contact()
	}
	return s
}

func TestOldCodeThatRunsGetsItsOwnFilesAgainOnceThoseAreLost(t *testing.T) {
	t.Parallel()
	s := afterCommits(t, "m1", "m2")
	s.save(codeFor("m1"))
	s.contact()
	equal(t, "its Files", s.models(), "m1 m1 m1")
	s.loseAllDisks()
	s.contact()
	equal(t, "what runs", s.running()+", "+s.models(), "m1 m1 m1, m1 m1 m1")
}

func TestOldCodeGetsNoFilesOfALaterCommitThatAnEarlierReleaseBegan(t *testing.T) {
	t.Parallel()
	s := afterCommits(t, "m1", "m2", "m3")
	files := s.leader().apps[model].Record
	files.Pairing, files.Good.Spec.Stamp, files.Prior.Spec.Stamp = known.Pairing{}, spec.Stamp{}, spec.Stamp{}
	s.rollBack(web, 1)
	s.contact()
	equal(t, "what runs", s.running()+", "+s.models(), "m3 m3 m3, m3 m3 m3")
	s.rollBack(model, 1)
	s.contact()
	equal(t, "what runs once both have gone back", s.running()+", "+s.models(), "m1 m1 m1, m1 m1 m1")
}

func TestRequiredCodeWhoseFilesWereNeverSentGetsNoOthers(t *testing.T) {
	t.Parallel()
	s := newServed(t)
	s.save(filesOf(model, 0, "m1"), codeFor("m1"))
	s.contact()
	required := codeFor("second")
	required.Required = true
	s.save(filesOf(model, 0, "m2"), required)
	s.save(filesOf(model, 0, "m3"), codeFor("m3"))
	for _, pair := range s.ground.Site("a").Pairs() {
		for _, step := range pair.Shipped() {
			sent := s.ground.Intent(pair, *step)
			sent.Spec.Stamp = spec.Stamp{}
			if sent.App == model { // release 3.0 did not make those required
				sent.After = 0
				if sent.Generation == 2 {
					continue
				}
			}
			s.send(sent)
			s.build(step.Release)
		}
	}
	s.Run(2 * time.Hour)
	mixed := slices.ContainsFunc(s.starts, func(p *program) bool { return p.Generation == 2 && p.Spec.Used[model] != releaseOf("m2") })
	equal(t, "whether it ran on another commit's", mixed, false)
	contains(t, s.status().Note, "generation 2 waits for the files")
}

func TestOldCodeGetsNoFilesThatWereDeployedForLaterCode(t *testing.T) {
	t.Parallel()
	s := afterCommits(t, "m1", "m2")
	equal(t, "the refusal", s.byHand(filesOf(model, 0, "m3")), nil)
	s.contact()
	s.rollBack(web, 0)
	s.contact()
	equal(t, "what runs", s.running()+", "+s.models(), "m1 m1 m1, m1 m1 m1")
}

func TestEarlierCodeIsDeployedAloneOnlyWhereItsLastFilesAreHeld(t *testing.T) {
	t.Parallel()
	for _, held := range []bool{false, true} {
		s := afterCommits(t, "m1")
		s.save(filesOf(model, 0, "m2"), named("other", codeFor("other")))
		if held {
			s.contact()
		}
		s.save(filesOf(model, 0, "m3"), codeFor("m3"))
		refusal := s.byHand(codeFor("m1"))
		equal(t, "whether it is saved", refusal == nil, held)
		if !held {
			contains(t, refusal.Message, "put those back too")
			s.save(filesOf(model, 0, "m2"), codeFor("m1"))
		}
		s.contact()
		equal(t, "what runs", s.running()+", "+s.models(), "m1 m1 m1, m2 m2 m2")
	}
}

func TestEarlierCodeIsNotRefusedInATrialThatCannotSeeItsFiles(t *testing.T) {
	t.Parallel()
	s := afterCommits(t, "m1")
	s.save(filesOf(model, 0, "m2"), named("other", codeFor("other")))
	s.save(filesOf(model, 0, "m3"), codeFor("m3"))
	code, deploy := codeFor("m1"), lt.Deploy(0, "a")
	deploy.App, deploy.Release, deploy.Spec = code.App, code.Release, code.Spec
	for with, refused := range map[string]bool{model: false, "other": true} {
		_, refusal := s.ground.Draft(lt.Admin, ledger.Submit{Submission: deploy, Measure: ledger.Measure{Size: 1}, With: []string{with}}, 0)
		equal(t, "whether it is refused in a change with "+with, refusal != nil, refused)
	}
}

func TestFilesThatFollowAWaitingCommitAreTriedOnlyByItsCode(t *testing.T) {
	t.Parallel()
	for _, sound := range []bool{true, false} {
		s := afterCommits(t, "m1")
		s.save(filesOf(model, 0, "m2"), codeFor("new", map[bool]string{true: "APP=sound", false: "APP=sick"}[sound]))
		equal(t, "the refusal", s.byHand(filesOf(model, 0, "m3")), nil)
		s.contact()
		if !sound {
			equal(t, "what runs after the failure", s.running()+", "+s.models(), "m1 m1 m1, m1 m1 m1")
			equal(t, "whether the Files are stuck", s.statusOf(model).Stuck, true)
			contains(t, s.statusOf(model).Note, "deploy it again")
			equal(t, "the second refusal", s.byHand(filesOf(model, 0, "m3")), nil)
			s.contact()
		}
		equal(t, "the models", s.models(), "m3 m3 m3")
		equal(t, "their state", s.statusOf(model).State, message.Running)
	}
}

func TestFilesThatReturnToTheirLastGoodReleaseWaitForNoLaterCode(t *testing.T) {
	t.Parallel()
	s, code, back := afterCommits(t, "m1"), codeFor("m2"), lt.Act(api.Rollback, "a")
	code.Spec.Rollout.Probation = spec.Duration(10 * time.Hour)
	s.save(filesOf(model, 0, "m2"), code)
	s.contact()
	back.App, back.LastGood = model, true
	s.do(ledger.Command{Submit: &ledger.Submit{Submission: back}})
	s.contact()
	equal(t, "the Files' state", s.statusOf(model).State, message.Running)
	equal(t, "the mismatch", s.mismatch(), nil)
	contains(t, s.status().Note, "it keeps release")
}

func TestUnstampedCodeReturnsToNoFilesThatFollowedALaterCommit(t *testing.T) {
	t.Parallel()
	s := withModel(t, intent(1, "m1"))
	s.deployAll(commit(intent(2, "m2")))
	s.Run(time.Hour)
	s.deploy(filesOf(model, 3, "m3"))
	s.Run(time.Hour)
	s.deploy(returnTo(3, using(intent(1, "m1"), model)))
	s.Run(time.Hour)
	mixed := slices.ContainsFunc(s.starts, func(p *program) bool { return p.Release == releaseOf("m1") && p.Spec.Used[model] != releaseOf("m1") })
	equal(t, "whether it started on later Files", mixed, false)
}

func TestFilesAreCancelledOnlyAfterTheCodeOfTheirCommit(t *testing.T) {
	t.Parallel()
	for _, required := range []bool{false, true} {
		s, code := afterCommits(t, "m1"), codeFor("m2")
		cancel := func(app string) *api.Error {
			back := lt.Act(api.Cancel, "a")
			back.App = app
			return s.ground.Do(ledger.Command{Caller: &lt.Admin, Submit: &ledger.Submit{Submission: back}}).Refusal
		}
		code.Required = required
		s.save(filesOf(model, 0, "m2"), code)
		for _, pair := range s.ground.Site("a").Pairs() {
			s.send(s.ground.IntentToSend(pair, pair.Newest()))
			s.build(pair.Newest().Release)
		}
		s.Run(time.Hour)
		equal(t, "the refusal of later Files", s.byHand(filesOf(model, 0, "m3")), nil)
		equal(t, "the refusal of their cancellation", cancel(model), nil)
		s.save(filesOf(model, 0, "m4"), codeFor("m4"))
		contains(t, fmt.Sprint(cancel(model)), "leave web on files from before its code")
		equal(t, "the refusal for the code", cancel(web), nil)
		equal(t, "the refusal for the Files, after that", cancel(model), nil)
		s.contact()
		equal(t, "what runs", s.running()+", "+s.models(), "m2 m2 m2, m2 m2 m2")
	}
}
