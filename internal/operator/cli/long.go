package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"lodestar/api"
)

// A list of up to longList lines is printed whole. Of a longer one, only the first shownOfLong are.
const longList, shownOfLong = 100, 20

// isLong reports whether a list of some length is to be cut.
func (t *terminal) isLong(length int) bool { return length > longList && t.format == formatText }

// cut keeps the start of a long list, in the order of first if that is not nil. Call rest after
// printing it: that says how much was left out, on standard error, where no pipe hides it.
func cut[T any](term *terminal, items []T, noun string, first func(a, b T) int) (shown []T, rest func()) {
	if !term.isLong(len(items)) {
		return items, func() {}
	}
	if first != nil {
		items = slices.SortedStableFunc(slices.Values(items), first)
	}
	return items[:shownOfLong], func() { term.leftOut(len(items)-shownOfLong, noun) }
}

func (t *terminal) leftOut(count int, noun string) {
	fmt.Fprintf(t.err, "... and %d more %s; -o wide lists them all.\n", count, noun)
}

// trueFirst orders by a test.
func trueFirst[T any](test func(T) bool) func(a, b T) int {
	return func(a, b T) int {
		switch first := test(a); first {
		case test(b):
			return 0
		case true:
			return -1
		}
		return 1
	}
}

// remarks gathers what is said of many clusters, so that the same words are said once.
type remarks struct {
	formats  []string
	clusters map[string][]string
}

// add takes a sentence in two parts, between which the clusters are named.
func (r *remarks) add(before, cluster, after string) {
	if r.clusters == nil {
		r.clusters = map[string][]string{}
	}
	format := before + "\x00" + after
	if r.clusters[format] == nil {
		r.formats = append(r.formats, format)
	}
	r.clusters[format] = append(r.clusters[format], cluster)
}

func (r *remarks) print(term *terminal, w io.Writer) {
	shown, rest := cut(term, r.formats, "remarks", func(a, b string) int { return len(r.clusters[b]) - len(r.clusters[a]) })
	for _, format := range shown {
		fmt.Fprintln(w, strings.Replace(format, "\x00", term.names(r.clusters[format]), 1))
	}
	rest()
}

// names lists clusters in a sentence or a cell.
func (t *terminal) names(clusters []string) string {
	if t.format == formatWide {
		return strings.Join(clusters, ",")
	}
	return api.Names(clusters, ",")
}
