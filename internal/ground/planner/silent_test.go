package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

func TestASilentClustersNextPatchStartsWhereTheShippedOnesEnd(t *testing.T) {
	r := newRig(t, nil)
	r.planner.lookUp = allSent
	// b ends a batch. c is shipped for a window that could not wait for the end of its own.
	batch := func(intents string, until time.Time) Demand {
		d := r.demand(10, "a", intents)
		for i := range d.Intents {
			d.Intents[i].Generation = uint64(r.names[d.Intents[i].Release.Short()][0])
		}
		d.Batched, d.Until, d.Passed = true, until, 'a'
		return d
	}
	r.ship(batch("b:routine", time.Time{}))
	r.ship(batch("b:routine c:routine", time.Time{}))
	if shipped := r.ship(batch("b:routine", epoch.Add(time.Hour))); !strings.HasSuffix(shipped, "b>c]") {
		t.Fatalf("while d waited for the end of the batch, shipped %s", shipped)
	}
	if shipped := r.ship(batch("b:routine e:routine", time.Time{})); !strings.HasSuffix(shipped, "c>e]") {
		t.Fatalf("shipped %s", shipped)
	}

	delete(r.planner.clusters, 10)
	restarted := batch("b:routine e:routine f:routine", time.Time{})
	restarted.Skipped, restarted.Intents = restarted.Intents[2:3:3], slices.Delete(slices.Clone(restarted.Intents), 2, 3)
	if shipped := r.ship(restarted); !strings.HasSuffix(shipped, "e>f]") {
		t.Fatalf("after a restart, shipped %s", shipped)
	}
}

func TestAReleaseThatAFoldHasLeftOutIsNoBaseUntilItIsReportedAgain(t *testing.T) {
	sizes := map[string]int64{}
	r := newRig(t, sizes)
	r.planner.lookUp = allSent
	// The last report shows v0, by then a passing step of what had been shipped.
	r.ship(r.demand(10, "old", "v0:routine"))
	r.ship(r.demand(10, "old", "v0:routine v1:routine"))
	left := false
	for version := 1; version <= 150; version++ {
		sizes[fmt.Sprintf("v%d>v%d", version-1, version)], sizes[fmt.Sprintf("v0>v%d", version)] = mb, mb
		demand := r.pile(version)
		demand.Keep = nil
		shipped := r.ship(demand)
		if left && strings.Contains(shipped, "[v0>") || !strings.HasSuffix(shipped, fmt.Sprintf(">v%d]", version)) {
			t.Fatalf("at version %d, shipped %s", version, shipped)
		}
		left = left || !strings.Contains(shipped, "[v0>")
	}
	if !left {
		t.Fatal("no fold left v0 out")
	}
}

// This is a restored ground's lot, since a backup has no patches.
func TestAPileOfRequiredReleasesWithNoPatchesTakesAsManyPlansHoweverHighItIs(t *testing.T) {
	lookUpsEach := func(count int) int {
		r, lookUps := newRig(t, nil), 0
		r.planner.lookUp = func(_ contact.Node, patch message.Patch) custody.Progress {
			lookUps++
			return custody.Progress{Lacking: patch.Size, Unsent: patch.Size}
		}
		demand := r.demand(10, "v0", "")
		for version := 1; version <= count; version++ {
			saved := epoch.Add(time.Duration(version) * time.Second)
			demand.Intents = append(demand.Intents, Intent{Release: r.release(fmt.Sprint("v", version)), Priority: message.Routine, Saved: saved, Open: true, Needed: true})
		}
		if shipped := r.ship(demand); strings.Count(shipped, ">") != count || len(r.built) != count {
			t.Fatalf("of %d patches, %d were built and %d shipped", count, len(r.built), strings.Count(shipped, ">"))
		}
		return lookUps / count
	}
	if low, high := lookUpsEach(200), lookUpsEach(800); high > low*5/4 {
		t.Errorf("each of 200 patches was looked up %d times, and each of 800 %d times", low, high)
	}
}

// rewrites ships a silent cluster a release that is rewritten again and again, and calls between before each.
func rewrites(t *testing.T, between func(r *rig, next string)) *rig {
	r, intents := newRig(t, nil), ""
	for _, name := range strings.Fields("b c d e") {
		between(r, name)
		intents += " " + name + ":routine"
		d := r.measured(10, "a", intents)
		d.Batched = name != "b"
		r.ship(d)
	}
	return r
}

func TestASilentClustersMergedPatchIsReplacedUntilItLeaves(t *testing.T) {
	if got := rewrites(t, func(*rig, string) {}).shipped(10); got != "routine [a>e]" {
		t.Errorf("though nothing had left, shipped %s", got)
	}
	r := rewrites(t, func(r *rig, next string) {
		if next == "d" {
			r.atRelay("a>c")
		}
	})
	if got := r.shipped(10); got != "routine [a>c] routine [c>e]" || slices.Contains(r.built, "a>d") {
		t.Errorf("after a>c had left, shipped %s and built %v", got, r.built)
	}
}

func TestADoubtedPatchMayHaveTakenTheClusterPastItsBase(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 2 * mb, "b>c": 20 * mb, "a>c": 22 * mb, "c>d": 20 * mb, "b>d": 20 * mb, "a>d": 42 * mb})
	r.ship(r.demand(10, "a", "b:routine c:routine"))
	r.planner.lookUp = func(_ contact.Node, patch message.Patch) custody.Progress {
		switch r.names[patch.ID.Short()] {
		case "a>b":
			return custody.Progress{Lacking: patch.Size}
		case "b>c":
			return custody.Progress{Lacking: patch.Size, Unsent: patch.Size, Doubted: patch.Size}
		}
		return custody.Progress{Lacking: patch.Size, Unsent: patch.Size}
	}
	if got := r.ship(r.demand(10, "a", "b:routine c:routine d:routine")); got != "routine [a>b] routine [b>c] routine [c>d]" {
		t.Fatalf("shipped %q", got)
	}
}
