// Package sorted visits maps in an order that repeats, as protocol logic must.
package sorted

import (
	"cmp"
	"maps"
	"slices"
)

// Values lists a map's values in order of key.
func Values[K cmp.Ordered, V any](m map[K]V) []V {
	values := make([]V, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}
