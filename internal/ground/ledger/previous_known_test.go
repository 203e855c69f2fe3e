package ledger_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// showsBelowLevel3 takes a story that goes wrong by the previous release's rules, and only by those.
func showsBelowLevel3(t *testing.T, what string, goesWrong func(*lt.Fixture) bool) {
	t.Helper()
	if goesWrong(lt.New()) {
		t.Fatalf("at the top level, %s", what)
	}
	knownbug.ShowsIf(t, goesWrong(lt.NewAt(level.Previous)), what)
}

func TestKnownBugBelowLevel3APurgeThatWasOvertakenIsRepeatedOnAnOldDisk(t *testing.T) {
	t.Parallel()
	showsBelowLevel3(t, "a cluster that has lost its record is not told of the purge", func(d *lt.Fixture) bool {
		play(t, d, "deploy 1, runs, remove purge, deploy 2")
		outcomes := []message.Outcome{{Generation: 2, State: message.Superseded}, {Generation: 3, State: message.Running}}
		d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 3, State: message.Running, Purged: 2, Outcomes: outcomes}}})
		d.Do(epochRequest(d, 5, 1))
		return d.Epoch(d.Site("a"), d.Site("a").Offers[0]).Floors[0].Purge != 2
	})
}

func TestKnownBugBelowLevel3AGenerationThatOutranItsPauseStartsAfterALoss(t *testing.T) {
	t.Parallel()
	showsBelowLevel3(t, "the generation that ran is sent again as paused", func(d *lt.Fixture) bool {
		play(t, d, "deploy 1, runs, deploy 2, pause, begins")
		d.Do(epochRequest(d, 5, 1))
		pair := d.Pair("a", lt.App)
		return d.Intent(pair, pair.Newest()).Paused
	})
}

func TestKnownBugBelowLevel3ARefusedPurgeIsAuditedAsOne(t *testing.T) {
	t.Parallel()
	showsBelowLevel3(t, "its entry does not say that it was a purge", func(d *lt.Fixture) bool {
		play(t, d, "deploy 1")
		refused(t, proposedAs(d, api.Caller{Name: "bo"}, order(d, "remove purge")), api.Forbidden, "")
		return !strings.Contains(slices.Collect(d.Audit("", math.MaxUint64))[0].Detail, "deleting its data")
	})
}
