package cluster

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/message"
)

// openRules are those that the bugs below break.
var openRules = []string{"after-loss-and-failure-group-apart", "group-apart"}

// judgeHistory plays one that is written as "family: words".
func judgeHistory(t *testing.T, history string) error {
	name, words, _ := strings.Cut(history, ": ")
	if r := families[name].play(t, strings.Fields(words), false); len(r.broken) > 0 {
		return fmt.Errorf("%s: %v", history, r.broken)
	}
	return nil
}

func showKnown(t *testing.T, histories ...string) {
	for _, history := range histories {
		t.Run(history, func(t *testing.T) { knownbug.Shows(t, func() error { return judgeHistory(t, history) }) })
	}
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
		"slow: probation deliver deploy deploy rollback-hotfix words", "hooks: probation", "hooks: staged deploy deliver rollback",
	} {
		if err := judgeHistory(t, history); err != nil {
			t.Error(err)
		}
	}
}

func TestKnownBugARollbackPassesNoDeployThatTheClusterSkipped(t *testing.T) {
	t.Parallel()
	showKnown(t, "deep: deploy deploy deliver last-good rollback")
}

func TestKnownBugAClusterReturnsToAGoodReleaseThatTwoOthersDisplaced(t *testing.T) {
	t.Parallel()
	j := join(t)
	err := j.play(strings.Split("deploy staged, deploy staged hold, deliver, rollback, deploy, leader, deliver, rollback", ", "))
	if err != nil && j.status().Cause != message.Untried {
		t.Fatal(err)
	}
	knownbug.Shows(t, func() error { return err })
}

func TestKnownBugAGroupRevertsToOneCommit(t *testing.T) {
	t.Parallel()
	showKnown(t, "pairs: both-cache-probation", "pairs: both-cache-probation deliver both-cache-broken", "pairs: both-cache-probation deliver api")
}
