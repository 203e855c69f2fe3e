package kube

import (
	"reflect"
	"slices"
)

// The API server forgets who had a field once an apply has dropped it. So whoever is
// to restore such fields has to keep a set of all that were ever applied.

// EverApplied adds to such a set what FieldManager has now applied for the present value of a label.
func EverApplied(before, live Object, label string) Object {
	return union(before, appliedWith(live, label))
}

func union(x, y Object) Object {
	both := Object{}
	for _, set := range []Object{x, y} {
		for key := range set {
			both[key] = map[string]any(union(x.Map(key), y.Map(key)))
		}
	}
	return both
}

// returnable picks from a set the fields that an earlier copy has, and that nobody else has taken since.
// A list comes back whole, so it must have no item that the copy lacks.
func returnable(set Object, theirs []Object, live, earlier any) Object {
	picked := Object{}
	items, _ := live.([]any)
	before, _ := earlier.([]any)
	for _, item := range items {
		if !slices.ContainsFunc(before, func(was any) bool { return reflect.DeepEqual(item, was) }) {
			return picked
		}
	}
	for key := range set {
		was, inner, within := member(earlier, key), set.Map(key), inside(theirs, key)
		if len(inner) > 0 {
			inner = returnable(inner, within, member(live, key), was)
			if len(inner) > 0 {
				picked[key] = map[string]any(inner)
			}
		} else if was != nil && len(within) == 0 {
			picked[key] = map[string]any{}
		}
	}
	return picked
}

// inside lists what some sets of managed fields have under a key.
func inside(sets []Object, key string) (within []Object) {
	for _, set := range sets {
		if set.Map(key) != nil {
			within = append(within, set.Map(key))
		}
	}
	return within
}
