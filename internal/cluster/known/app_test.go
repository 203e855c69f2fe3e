package known_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// The model is a plain list of everything that was ever decided. Its answers are
// worked out from the whole list each time.

type kind int

const (
	begins kind = iota
	works
	fails
	holds
	claims
	declines
	spends
	floors
	kinds
)

type fact struct {
	kind       kind
	generation uint64
	attempt    uint64
}

// Even generations have a hook, and every fifth purges.
func hasHook(generation uint64) bool { return generation%2 == 0 && !purges(generation) }
func purges(generation uint64) bool  { return generation%5 == 0 }

func versionOf(generation uint64) *order.Version {
	if purges(generation) {
		return nil
	}
	app := spec.DefaultApp()
	if hasHook(generation) {
		app.Hooks.BeforeRollout = []string{"./migrate"}
	}
	return order.NewVersion(digest.Of(fmt.Append(nil, generation)), app, 0)
}

func (f fact) claim() uint64 { return 10*f.generation + f.attempt }

// value is what someone who knew only this fact would hold.
func (f fact) value() known.App {
	g := f.generation
	if f.kind == floors {
		return known.App{Floor: known.Floor{Generation: g}}
	}
	news := known.App{Begun: known.Begun{Generation: g, Version: versionOf(g), Remove: purges(g)}, Purge: g - g%5}
	switch f.kind {
	case works:
		news.Verdict = known.Verdict{Generation: g, Good: versionOf(g), Proven: g}
		news.Settled = known.Settled{Generation: g, State: message.Running}
	case holds:
		news.Settled = known.Settled{Generation: g, State: message.Failed, Held: true}
		fallthrough
	case fails:
		news.Verdict = known.Verdict{Generation: g, Failed: true, Good: versionOf(1), Proven: 1}
	case claims, declines, spends:
		news.Claims = []known.Claim{{ID: f.claim(), Generation: g, State: known.ClaimState(f.kind - claims)}}
	case begins, floors, kinds:
	}
	return known.App{}.Extend(news)
}

type model []fact

func (m model) newest(chosen ...kind) (generation uint64) {
	for _, f := range m {
		if slices.Contains(chosen, f.kind) {
			generation = max(generation, f.generation)
		}
	}
	return generation
}

func (m model) has(generation uint64, chosen ...kind) bool {
	return slices.ContainsFunc(m, func(f fact) bool { return f.generation == generation && slices.Contains(chosen, f.kind) })
}

func (m model) open() (open []fact) {
	for _, f := range m {
		closed := slices.Contains(m, fact{declines, f.generation, f.attempt}) || slices.Contains(m, fact{spends, f.generation, f.attempt})
		if f.kind == claims && !closed && !slices.Contains(open, f) {
			open = append(open, f)
		}
	}
	return open
}

func (m model) may() known.Starts {
	g := m.newest(begins, works, fails, holds, claims, declines, spends)
	may := known.Starts{Generation: g, Purge: g - g%5}
	if g == 0 || purges(g) || g < m.newest(floors) {
		return may
	}
	good := m.newest(works, fails, holds)
	if m.has(good, fails, holds) {
		good = 1
	}
	if good > may.Purge {
		may.Good = versionOf(good)
	}
	failed, open := m.has(g, fails, holds), m.open()
	hookOver := !hasHook(g) || m.has(g, spends)
	if hookOver && len(open) == 0 && (!failed || m.has(g, holds)) {
		may.Own = versionOf(g)
	}
	if !hookOver && !failed && len(open) == 1 && open[0].generation == g && g > m.newest(floors) {
		may.Hook = open[0].claim()
	}
	return may
}

var facts = rapid.SliceOfN(rapid.Custom(func(t *rapid.T) fact {
	f := fact{kind(rapid.IntRange(0, int(kinds)-1).Draw(t, "kind")), rapid.Uint64Range(1, 8).Draw(t, "generation"), rapid.Uint64Range(1, 2).Draw(t, "attempt")}
	if purges(f.generation) && f.kind != floors || !hasHook(f.generation) && f.kind >= claims && f.kind <= spends {
		f.kind = begins
	}
	return f
}), 0, 12)

// gossip merges the facts in a drawn order, by way of several copies and with repeats.
func gossip(t *rapid.T, all []fact) known.App {
	var copies [3]known.App
	pick := rapid.IntRange(0, len(copies)-1)
	for _, f := range rapid.Permutation(slices.Concat(all, all)).Draw(t, "order") {
		to, from := pick.Draw(t, "to"), pick.Draw(t, "from")
		copies[to] = copies[to].Merge(f.value()).Merge(copies[from])
	}
	return copies[0].Merge(copies[1].Merge(copies[2]))
}

func sameStarts(t *rapid.T, got, want known.Starts) {
	if string(wire.Encode(got)) != string(wire.Encode(want)) {
		t.Fatalf("got %+v, want %+v", got, want)
	}
}

func TestMergeAndMayAgreeWithAListOfAllFacts(t *testing.T) {
	for range 30 {
		rapid.Check(t, func(t *rapid.T) {
			all := facts.Draw(t, "facts")
			value, other := gossip(t, all), gossip(t, all)
			if !value.Equal(other) || string(wire.Encode(value)) != string(wire.Encode(other)) {
				t.Fatalf("two orders gave %+v and %+v", value, other)
			}
			sameStarts(t, value.May(), model(all).may())
		})
	}
}

func TestEqualSeesEveryDifferenceAndSurvivesTheWire(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		x, y := gossip(t, facts.Draw(t, "x")), gossip(t, facts.Draw(t, "y"))
		if same := string(wire.Encode(x)) == string(wire.Encode(y)); x.Equal(y) != same {
			t.Fatalf("%+v and %+v are the same: %v", x, y, same)
		}
		if read, err := wire.Decode[known.App](wire.Encode(x)); err != nil || !read.Equal(x) {
			t.Fatalf("read %+v, %v", read, err)
		}
	})
}

// An old disk can bring back any claim that Tidy dropped.
func TestTidyingChangesNothingThatMayStart(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		all := facts.Draw(t, "facts")
		value := gossip(t, all)
		tidied := value.Tidy()
		for _, f := range all {
			tidied = tidied.Merge(f.value())
			sameStarts(t, tidied.May(), value.May())
		}
	})
}
