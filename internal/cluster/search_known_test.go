package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/spec"
)

// These are the simplest of the histories that still go wrong.
var (
	losesItsFiles = []string{
		"files: both deliver rollback-api both-api-broken", "files: both deliver rollback-api both-api-probation",
		"files: both contact cache rollback-api", "files: cache both deliver rollback-api",
	}
	// Each of these ends otherwise with deliver in place of contact.
	dependsOnReports = []string{
		"files: both contact api both-api-broken",
		"pairs: both contact api both-cache-broken", "pairs: both contact cache last-good-api", "pairs: both-api-broken deliver last-good-api contact api",
	}
)

// isNew is for a line of the search's findings.
func isNew(finding string) bool {
	words, _, _ := strings.Cut(finding, ": ")
	return !slices.ContainsFunc(slices.Concat(dependsOnReports, losesItsFiles), func(open string) bool { return strings.HasSuffix(open, ": "+words) })
}

// judgeHistory plays one that is written as "family: words".
func judgeHistory(t *testing.T, history string) error {
	name, words, _ := strings.Cut(history, ": ")
	if r := families[name].play(t, strings.Fields(words), false); len(r.broken) > 0 {
		return fmt.Errorf("%s: %v", history, r.broken)
	}
	return nil
}

func TestHistoriesThatOnceWentBackWrongly(t *testing.T) {
	t.Parallel()
	for _, history := range []string{
		"deep: staged deploy deliver rollback", "deep: deploy deliver rollback last-good", "deep: remove deliver rollback last-good",
		"deep: staged remove deliver rollback", "deep: deploy deliver rollback remove probation", "deep: remove deploy deliver cancel probation",
		"deep: probation contact last-good deploy cancel", "deep: remove paused last-good",
		"wide: deploy deliver rollback broken", "wide: hotfix probation words", "wide: hotfix-probation words last-good",
		"wide: staged hotfix words deliver rollback", "wide: probation contact staged staged cancel",
		"wide: broken deploy deliver rollback-hotfix words", "calendar: freeze-soon deploy deploy rollback", "calendar: freeze deploy deploy lift rollback",
		"pairs: both-cache-probation deliver both-cache-broken", "pairs: both-cache-probation deliver api", "pairs: both-cache-probation both undo",
		"pairs: both-cache-probation api cancel-api", "pairs: both-cache-probation api deliver cancel-api", "pairs: both-api-broken deliver both undo",
		"pairs: both-api-broken both deliver undo", "pairs: both-cache-broken both contact undo", "pairs: both-cache-broken contact both deliver undo",
		"pairs: both-cache-probation contact fail both undo", "pairs: both-cache-probation deliver both-cache-probation deliver undo",
		"deep: probation contact staged deploy deliver rollback", "deep: probation contact deploy deliver cancel",
		"wide: deploy deploy deliver rollback broken", "wide: probation contact deploy deliver rollback deliver fail",
		"pairs: both-cache-probation deliver both contact undo", "pairs: both-api-probation api deliver cancel-api",
		"wide: probation hotfix words rollback", "wide: probation deliver hotfix words rollback", "wide: hotfix-probation deploy words rollback-hotfix words",
		"slow: probation deliver deploy deploy rollback-hotfix words", "hooks: probation", "hooks: staged deploy deliver rollback",
		"deep: deploy deploy deliver last-good rollback", "deep: deploy deploy contact last-good rollback", "pairs: both both-cache-broken contact undo",
		"pairs: both-cache-probation contact api cancel-api fail", "pairs: both-cache-probation contact fail api cancel-api", "pairs: both-api-broken contact api deliver undo",
		"pairs: both-api-probation contact fail api cancel-api",
		"wide: hotfix words deliver rollback broken", "wide: deploy deliver deploy deliver to-1 broken",
	} {
		if err := judgeHistory(t, history); err != nil {
			t.Error(err)
		}
	}
}

func TestAClusterReturnsToAGoodReleaseThatTwoOthersDisplaced(t *testing.T) {
	t.Parallel()
	err := join(t).play(strings.Split("deploy staged, deploy staged hold, deliver, rollback, deploy, leader, deliver, rollback", ", "))
	if err != nil {
		t.Fatal(err)
	}
}

func TestCancellingAnAppIsRefusedIfItsRepeatWouldRunOnWithoutIt(t *testing.T) {
	t.Parallel()
	r := families["pairs"].play(t, strings.Fields("both-api-broken contact api deliver cancel-api"), false)
	equal(t, "the refused command", r.broken["refused"], "cancel-api")
}

func TestKnownBugACommitThatTakesAnAppAlongEndsAsOneThatDoesNot(t *testing.T) {
	t.Parallel()
	for _, history := range dependsOnReports {
		name, _, _ := strings.Cut(history, ": ")
		end := func(words string) string { return families[name].play(t, strings.Fields(words)[1:], false).end }
		knownbug.ShowsIf(t, end(history) != end(strings.ReplaceAll(history, "contact", "deliver")), history)
	}
}

func TestCodeThatWasRolledBackAloneReturnsAfterLostDisks(t *testing.T) {
	t.Parallel()
	for _, alone := range []bool{false, true} {
		s := &stage{served: newServed(t)}
		for _, commit := range [][2]string{{"m1", "old"}, {"m2", "new"}} {
			s.save(filesOf(model, 0, commit[0]), codeFor(commit[1]))
			s.contact()
		}
		submitOn(s.ground, api.Submission{Action: api.Rollback, App: web})
		if !alone {
			submitOn(s.ground, api.Submission{Action: api.Rollback, App: model})
		}
		s.contact()
		equal(t, "the models before the loss", s.models(), "m1 m1 m1")
		s.loseDisks()
		s.contact()
		equal(t, "what runs after it", s.running()+", "+s.models(), "old old old, m1 m1 m1")
	}
}

func TestAFailedCommitKeepsWhatAPartnerThatStaysNeeds(t *testing.T) {
	t.Parallel()
	s, second, third := installedChain(t), chainAt(2), chainAt(3)
	stays := longOnProbation(second[1])
	stays.Spec.Rollout.OnFailure = spec.Hold
	s.save(second[0].intent(), stays, second[2].intent())
	s.contact()
	third[0].flaw = "sick"
	s.commit(third[:]...)
	s.contact()
	equal(t, "the database's last good generation", s.statusOf("db").Good, 2)
}

func TestAnUndoingResumesTheProbationOfItsGroup(t *testing.T) {
	t.Parallel()
	r := families["pairs"].play(t, strings.Fields("both-cache-probation deliver both contact undo"), false)
	equal(t, "the end", r.end, "c2 a2 on probation")
	equal(t, "the broken rules", len(r.broken), 0)
}

func TestAFailedDeployRevertsPastBothGenerationsOfAnUndoneHotfix(t *testing.T) {
	t.Parallel()
	for _, heard := range []string{"deliver", "contact"} {
		equal(t, "what runs", families["wide"].play(t, strings.Fields("hotfix words "+heard+" rollback broken"), false).end, "v1")
	}
}

func TestKnownBugCodeThatIsTwoCommitsBehindReturnsWithItsFiles(t *testing.T) {
	t.Parallel()
	for _, history := range losesItsFiles {
		t.Run(history, func(t *testing.T) { knownbug.Shows(t, func() error { return judgeHistory(t, history) }) })
	}
}
