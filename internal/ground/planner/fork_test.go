package planner

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

// In these, a runs, b and c are upgrades, f is a fix to a, and g is the same fix to c.
func forkSizes() map[string]int64 {
	return map[string]int64{"a>b": 20 * mb, "b>c": 10 * mb, "a>c": 30 * mb, "a>f": mb, "b>f": 21 * mb, "c>f": 31 * mb, "c>g": mb, "f>g": 30 * mb, "a>g": 31 * mb, "b>g": 11 * mb}
}

// measured is a demand whose intents have their Work against the last new release, as the ledger's do.
func (r *rig) measured(cluster contact.Node, held, intents string) Demand {
	d := r.demand(cluster, held, intents)
	before := d.Intents[0].Release
	for k := 1; k < len(d.Intents); k++ {
		var size int64
		if release := d.Intents[k].Release; !slices.Contains(d.Held, release) && release != before {
			size, before = r.size(before, release), release
		}
		d.Intents[k].Generation, d.Intents[k].Size, d.Intents[k].Work = uint64(k), 100*mb, depot.Work{Changed: size, Guess: size}
	}
	return d
}

// atRelay has some patches leave the ground.
func (r *rig) atRelay(names ...string) {
	r.planner.lookUp = func(_ contact.Node, patch message.Patch) custody.Progress {
		if slices.Contains(names, r.names[patch.ID.Short()]) {
			return custody.Progress{Lacking: patch.Size}
		}
		return custody.Progress{Lacking: patch.Size, Unsent: patch.Size}
	}
}

// keepsShipping fails if any plan in some time leaves out one of some patches.
func (r *rig) keepsShipping(t *testing.T, span time.Duration, names ...string) {
	t.Helper()
	for range span / (50 * time.Millisecond) {
		r.planner.Finish(10)
		for _, name := range names {
			if !strings.Contains(r.shipped(10), name) {
				t.Fatalf("%s was recalled: shipped %q, after building %v", name, r.shipped(10), r.built)
			}
		}
		r.Run(50 * time.Millisecond)
	}
}

func TestAFixIsPatchedFromTheReleaseThatItWasBuiltOn(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*rig)
		want    string
	}{
		"the upgrades have not left":   {func(*rig) {}, "urgent [a>f]"},
		"they may have arrived":        {func(r *rig) { r.atRelay("a>b", "b>c") }, "urgent [a>f]"},
		"they only added files":        {func(r *rig) { r.sizes["b>f"], r.sizes["c>f"], r.sizes["a>f"] = 100, 100, 100 }, "urgent [a>f]"},
		"every chunk is new":           {func(r *rig) { r.leastChanged = 100 * mb; r.atRelay("a>b", "b>c") }, "urgent [a>f]"},
		"its base is on its way":       {func(r *rig) { r.sizes["a>f"], r.sizes["b>f"] = 21*mb, mb; r.atRelay("a>b") }, "urgent [a>b] urgent [b>f]"},
		"the ground has lost its base": {func(r *rig) { r.failOn = "a>f"; r.atRelay("a>b", "b>c") }, "urgent [a>b] urgent [b>c] urgent [c>f]"},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, forkSizes())
			r.ship(r.measured(10, "a", "b:routine c:routine"))
			c.prepare(r)
			if got := r.ship(r.measured(10, "a", "b:routine c:routine f:urgent")); got != c.want {
				t.Fatalf("shipped %q, not %q", got, c.want)
			}
		})
	}
}

func TestAFixWhoseBaseMayHaveBeenDeletedGoesBothWays(t *testing.T) {
	for intents, want := range map[string]string{
		"f:urgent":           "urgent [a>f] urgent [a>b] urgent [b>c] urgent [c>f]",
		"f:urgent g:routine": "urgent [a>f] urgent [a>b] urgent [b>c] urgent [c>g]",
	} {
		r := newRig(t, forkSizes())
		r.sizes["Z>a"] = mb
		r.ship(r.measured(10, "Z", "a:routine b:routine c:routine"))
		r.atRelay("Z>a", "a>b", "b>c")
		// The report caught a in passing.
		d := r.measured(10, "a", "b:routine c:routine "+intents)
		d.Keep = nil
		for range 2 {
			if got := r.ship(d); got != want {
				t.Errorf("%s: shipped %q, not %q", intents, got, want)
			}
		}
	}
}

func TestAHotfixTravelsAloneAndRecallsNothingOfTheUpgrade(t *testing.T) {
	for intents, want := range map[string]string{
		"a:urgent c:routine": "routine [a>b b>c]",
		"a:urgent g:routine": "routine [a>b b>c c>g]",
		"f:urgent g:routine": "urgent [a>f] routine [a>b b>c c>g]",
	} {
		// The usual patches may be built before it is known that they are of no use.
		for _, comparing := range []time.Duration{0, 2 * time.Minute} {
			r := newRig(t, forkSizes())
			r.ship(r.measured(10, "a", "b:routine c:routine"))
			r.atRelay("a>b")
			r.comparing = comparing
			d := r.measured(10, "a", "b:routine c:routine "+intents)
			r.planner.Set(d)
			if r.keepsShipping(t, 6*time.Minute, "a>b", "b>c"); r.shipped(10) != want {
				t.Errorf("%s: shipped %q, not %q", intents, r.shipped(10), want)
			}
			r.planner.Set(afterTheFixRan(d))
			r.keepsShipping(t, 6*time.Minute, "a>b", "b>c")

			delete(r.planner.clusters, 10)
			r.planner.Set(afterTheFixRan(d))
			r.keepsShipping(t, 6*time.Minute, "a>b", "b>c")
		}
	}
}

// afterTheFixRan is the demand once the last intent but one has been reported running.
func afterTheFixRan(d Demand) Demand {
	d.Intents = slices.Clone(d.Intents[len(d.Intents)-2:])
	d.Intents[0].Open, d.Passed = false, d.Intents[0].Generation
	d.Held = slices.Compact(append(slices.Clone(d.Held), d.Intents[0].Release))
	return d
}

func TestAHotfixThatRunsBeforeTheNextPatchIsMadeRecallsNothing(t *testing.T) {
	for _, fix := range []string{"a", "f"} {
		r := newRig(t, forkSizes())
		r.ship(r.measured(10, "a", "b:routine c:routine"))
		r.atRelay("a>b")
		r.planner.Set(afterTheFixRan(r.measured(10, "a", "b:routine c:routine "+fix+":urgent g:routine")))
		if r.keepsShipping(t, 5*time.Minute, "a>b", "b>c"); !strings.HasSuffix(r.shipped(10), "c>g]") {
			t.Errorf("shipped %q", r.shipped(10))
		}
	}
}

func TestReleasesAreComparedOnceForAllClusters(t *testing.T) {
	r := newRig(t, forkSizes())
	if r.ship(r.measured(10, "Z a", "b:routine")); r.compared > 0 {
		t.Errorf("a routine deploy to a cluster at rest took %d comparisons", r.compared)
	}
	r.ship(r.measured(10, "a", "b:routine f:urgent"))
	before := r.compared
	if got := r.ship(r.measured(11, "a", "b:routine f:urgent")); got != "urgent [a>f]" || r.compared != before {
		t.Errorf("shipped %q after %d more comparisons", got, r.compared-before)
	}
}

// The ledger measures a fix against the running release, and its second generation against the upgrade.
func TestTwoHotfixesWhoseWorkLooksSmallNeitherRecallNorHastenTheUpgrade(t *testing.T) {
	r := newRig(t, map[string]int64{
		"a>c": 20 * mb, "a>f": 100, "c>f": 100, "c>g": 100, "f>g": 20 * mb, "a>g": 20 * mb,
		"f>h": 100, "g>h": 100, "a>h": 200, "g>i": 100, "h>i": 20 * mb, "f>i": 20 * mb, "a>i": 20 * mb,
	})
	r.ship(r.measured(10, "a", "c:bulk"))
	r.atRelay("a>c")
	r.comparing = 5 * time.Second
	for _, c := range [][3]string{
		{"a", "c:bulk f:urgent g:bulk", "urgent [a>f] bulk [a>c c>g]"},
		{"a f", "g:bulk h:urgent i:bulk", "urgent [f>h] bulk [a>c c>g g>i]"},
	} {
		d := r.demand(10, c[0], c[1])
		for k := range d.Intents {
			d.Intents[k].Size, d.Intents[k].Work, d.Intents[k].Hotfix = 20*mb, depot.Work{Changed: 100, Guess: 100}, d.Intents[k].Open && d.Intents[k].Priority == message.Urgent
		}
		r.planner.Set(d)
		for range 60 {
			r.keepsShipping(t, time.Second, "bulk [a>c")
		}
		if r.shipped(10) != c[2] {
			t.Fatalf("shipped %q, not %q", r.shipped(10), c[2])
		}
	}
}

func TestANewClusterIsNotSentAnOldInstallAndEveryPatchSince(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": mb, "b>c": mb})
	r.ship(r.demand(11, "", "a:routine b:routine c:routine"))
	if got := r.ship(r.demand(10, "", "c:routine")); got != "routine [>c]" {
		t.Errorf("shipped %q", got)
	}
}
