package span

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const universe = 48

func drawSpans(t *rapid.T, label string) (set Set, members [universe]bool) {
	for range rapid.IntRange(0, 6).Draw(t, label) {
		lo := rapid.IntRange(0, universe-1).Draw(t, "lo")
		hi := rapid.IntRange(lo+1, min(lo+10, universe)).Draw(t, "hi")
		set.Add(lo, hi)
		for i := lo; i < hi; i++ {
			members[i] = true
		}
	}
	return set, members
}

func TestSpansAgreeWithABitmap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, inA := drawSpans(t, "a")
		b, inB := drawSpans(t, "b")
		check := func(name string, set Set, want func(i int) bool) {
			count := 0
			for i := range universe {
				if set.Has(i) != want(i) {
					t.Fatalf("%s of %v and %v is %v, which is wrong at %d", name, a, b, set, i)
				}
				if want(i) {
					count++
				}
			}
			if set.Count() != count || !slices.Equal(set.Runs().Set(), set) {
				t.Fatalf("%s gave %v, which is not in normal form", name, set)
			}
		}
		check("minus", a.Minus(b), func(i int) bool { return inA[i] && !inB[i] })
		check("and", a.And(b), func(i int) bool { return inA[i] && inB[i] })
		check("or", a.Or(b), func(i int) bool { return inA[i] || inB[i] })
		check("add", a, func(i int) bool { return inA[i] })
	})
}
