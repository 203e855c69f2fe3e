package cluster

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/platform/knownbug"
)

// openRules are those that the bugs below break.
var openRules = []string{
	"after-loss-and-failure-group-apart", "after-loss-and-failure-rest", "after-loss-rest", "after-loss-start", "ground-deletes-files",
	"ground-history", "ground-prunes-needed", "ground-reuses-undone", "group-apart", "hook-previous", "rest", "return-starts-nothing",
	"return-to-undone", "return-too-far", "revert-to-undone", "same-end",
}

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

func TestKnownBugTheGroundGoesByTheKeepOfTheReleaseThatRuns(t *testing.T) {
	t.Parallel()
	showKnown(t, "deep: staged deploy deliver rollback")
}

func TestKnownBugGoingBackRunsTheRightRelease(t *testing.T) {
	t.Parallel()
	showKnown(t, "deep: deploy deliver rollback last-good", "deep: deploy deliver remove last-good", "wide: deploy deliver rollback broken",
		"wide: hotfix probation words", "hooks: probation")
}

func TestKnownBugAGroupRevertsToOneCommit(t *testing.T) {
	t.Parallel()
	showKnown(t, "pairs: both-cache-probation", "pairs: both-cache-probation deliver both-cache-broken", "pairs: both-cache-probation deliver api")
}
