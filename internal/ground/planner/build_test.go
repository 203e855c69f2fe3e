package planner

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/protocol/message"
)

// queue sets a demand for an app of its own, each of whose patches takes some seconds to build.
func (r *rig) queue(app, held, intents string, seconds int64) {
	d := r.demand(10, held, intents)
	d.App = app
	for k := range d.Intents {
		d.Intents[k].Size, d.Intents[k].Work = 1000*mb, depot.Work{Changed: seconds * mb, Guess: seconds * mb}
	}
	r.planner.Set(d)
	r.Run(time.Millisecond)
}

func (r *rig) fillBuilders() {
	for i := range 6 {
		r.queue(fmt.Sprint("large", i), fmt.Sprint("x", i), fmt.Sprintf("y%d:routine", i), 100)
	}
}

func TestAQueuedBuildInheritsPriority(t *testing.T) {
	for _, intents := range []string{"b:urgent", "b:routine c:urgent"} {
		r := newRig(t, nil)
		r.fillBuilders()
		r.queue("app", "a", "b:routine", 30)
		r.queue("app", "a", intents, 30)
		if r.Run(61 * time.Second); len(r.built) != len(strings.Fields(intents)) || !slices.Contains(r.built, "a>b") {
			t.Errorf("%s: built %v", intents, r.built)
		}
	}
}

func TestShortBuildsGoFirstAndUnwantedOnesNotAtAll(t *testing.T) {
	r := newRig(t, nil)
	r.fillBuilders()
	r.queue("short", "a", "b:routine", 5)
	r.queue("brief", "c", "d:routine", 1)
	r.queue("undone", "e", "f:routine", 5)
	r.queue("undone", "e", "f:routine e:routine", 5)
	r.Run(time.Hour)
	if r.built[0] != "c>d" || r.built[3] != "a>b" || slices.Contains(r.built, "e>f") || len(r.built) != 8 {
		t.Fatalf("built %v", r.built)
	}
}

func TestEffortFollowsTheLink(t *testing.T) {
	const slow, fast = 10_000, 100_000_000
	for _, c := range []struct {
		name          string
		opens, closes time.Duration
		rate          int64
		want, later   string
	}{
		{"a distant window", 6 * time.Hour, 7 * time.Hour, fast, "a>b", "a>b"},
		{"a slow link", 0, 100 * time.Hour, slow, "a>b", "a>b"},
		// Nothing leaves in this rig, so each hurried patch is found to have missed its window.
		{"a fast link", 0, 100 * time.Hour, fast, "hurried:a>b", "a>b"},
		{"a window that is about to close", 0, time.Minute, fast / 10, "hurried:a>b", "a>b"},
		{"one that would not hold the larger patch", 0, time.Minute, slow * 100, "a>b", "a>b"},
	} {
		t.Run(c.name, func(t *testing.T) {
			window := func(opens, closes time.Duration) contact.Contact {
				return contact.Contact{From: 1, To: 10, Start: epoch.Add(opens), End: epoch.Add(closes), Rate: c.rate}
			}
			r := newRig(t, nil, window(c.opens, c.closes), window(200*time.Hour, 201*time.Hour))
			r.queue("app", "a", "b:routine", 100)
			if r.Run(101 * time.Second); len(r.built) == 0 || r.built[0] != c.want {
				t.Fatalf("built %v, not %s", r.built, c.want)
			}
			if r.Run(time.Hour); r.shipped(10) != "routine ["+c.later+"]" {
				t.Fatalf("later shipped %s", r.shipped(10))
			}
		})
	}
}

// pile is a demand for versions 1 to newest, of which the ledger lists the last 20 and keeps the last 10.
func (r *rig) pile(newest int) Demand {
	d := r.demand(10, "v0", "")
	r.deploy(10, r.release(fmt.Sprint("v", newest)))
	for version := max(1, newest-19); version <= newest; version++ {
		release := r.release(fmt.Sprint("v", version))
		d.Intents = append(d.Intents, Intent{
			Release: release, Priority: 1, Saved: epoch.Add(time.Duration(version) * time.Hour), Open: true, Needed: version == newest,
			AfterGap: version == newest-19, Size: 100 * mb,
		})
		if version <= newest-10 {
			d.Gone = append(d.Gone, release)
		}
	}
	return d
}

func TestAPileThatHasLeftTheGroundIsFolded(t *testing.T) {
	sizes := map[string]int64{}
	r := newRig(t, sizes)
	r.planner.lookUp = allSent
	for version := 1; version <= 300; version++ {
		sizes[fmt.Sprintf("v%d>v%d", version-1, version)] = mb
		shipped := r.ship(r.pile(version))
		if steps := strings.Count(shipped, ">"); steps > 50 || !strings.HasPrefix(shipped, "routine [v0>") || !strings.HasSuffix(shipped, fmt.Sprintf(">v%d]", version)) {
			t.Fatalf("at version %d, shipped %s", version, shipped)
		}
	}
	if len(r.built) > 310 || len(r.planner.byKey) > 130 {
		t.Fatalf("%d patches were built, and %d are kept", len(r.built), len(r.planner.byKey))
	}

	// A replica that starts afresh goes on from what there is. It may try a merge.
	before, built := r.shipped(10), len(r.built)
	delete(r.planner.clusters, 10)
	if after := r.ship(r.pile(300)); len(r.built) > built+1 || !strings.HasSuffix(after, ">v300]") {
		t.Fatalf("shipped %s and then %s, after building %v", before, after, r.built[built:])
	}
}

func TestAPileWithNoPatchesTakesFewBuilds(t *testing.T) {
	r := newRig(t, nil)
	if shipped := r.ship(r.pile(900)); shipped != "routine [v0>v900]" || len(r.built) > 12 {
		t.Fatalf("shipped %s, after building %v", shipped, r.built)
	}
}

func TestNoPatchStartsFromAReleaseThatARepeatedDeployFrees(t *testing.T) {
	r := newRig(t, nil)
	r.ship(r.demand(10, "a", "b:routine"))
	d := r.demand(10, "b a", "c:routine")
	if d.Keep = d.Keep[1:]; r.ship(d) != "routine [a>c]" {
		t.Fatalf("shipped %s", r.shipped(10))
	}
}

func TestMergedPatchesTakeBoundedRoom(t *testing.T) {
	r, intents := newRig(t, nil), ""
	for name := 'b'; name <= 'z'; name++ {
		intents += fmt.Sprintf(" %c:routine", name)
		r.planner.Set(r.demand(10, "a", intents))
		r.Run(5 * time.Second)
	}
	if merged := r.planner.keys(func(e *edge) bool { return e.Merged }); len(merged) > idleMerged+2 || r.shipped(10) != "routine [a>z]" {
		t.Fatalf("%d merged patches are kept, and %s is shipped", len(merged), r.shipped(10))
	}
}

func TestAForecastAlsoHasTheBytesOfAPatchThatIsHurriedAfterAll(t *testing.T) {
	r := newRig(t, map[string]int64{"a>b": 20 * mb},
		contact.Contact{From: 1, To: 10, Start: epoch.Add(time.Hour), End: epoch.Add(time.Hour + time.Minute), Rate: 10 * mb},
		contact.Contact{From: 1, To: 10, Start: epoch.Add(200 * time.Hour), End: epoch.Add(201 * time.Hour), Rate: 10 * mb})
	r.Run(time.Second)
	forecast := r.planner.Quote([]custody.Guess{{Cluster: 10, App: "app", Priority: message.Routine, Release: r.release("b"), Bytes: 20 * mb, Changed: 100 * mb}})[0]
	// The window is about to close when the patch is begun.
	r.Run(time.Hour)
	d := r.demand(10, "a", "b:routine")
	d.Intents[1].Size, d.Intents[1].Work = 100*mb, depot.Work{Changed: 100 * mb, Guess: 20 * mb}
	r.planner.Set(d)
	for len(r.built) == 0 {
		r.Run(time.Second)
	}
	if made, _ := r.planner.PatchSize(r.release("a"), r.release("b")); forecast.Bytes != 20*mb || made != 40*mb || forecast.Hurried != made {
		t.Errorf("%d were forecast, or %d if hurried, and %d made", forecast.Bytes, forecast.Hurried, made)
	}
}

func TestAForecastHasTheBytesOfTheEffortThatThePatchIsThenMadeAt(t *testing.T) {
	for rate, want := range map[int64]int64{10_000: 20 * mb, 100_000_000: 40 * mb} {
		r := newRig(t, map[string]int64{"a>b": 20 * mb}, contact.Contact{From: 1, To: 10, Start: epoch, End: epoch.Add(100 * time.Hour), Rate: rate})
		r.Run(time.Second)
		forecast := r.planner.Quote([]custody.Guess{{Cluster: 10, App: "app", Priority: message.Routine, Release: r.release("b"), Bytes: 20 * mb, Changed: 100 * mb}})
		d := r.demand(10, "a", "b:routine")
		d.Intents[1].Size, d.Intents[1].Work = 100*mb, depot.Work{Changed: 100 * mb, Guess: 20 * mb}
		r.planner.Set(d)
		for len(r.built) == 0 {
			r.Run(time.Second)
		}
		if made, _ := r.planner.PatchSize(r.release("a"), r.release("b")); forecast[0].Bytes != want || made != want {
			t.Errorf("at %d bytes a second, %d were forecast and %d made", rate, forecast[0].Bytes, made)
		}
	}
}
