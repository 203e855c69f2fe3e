package kube

import (
	"reflect"
	"slices"
	"strings"
)

// The API server does not record who removed an item from a list. So the app notes
// those that its own writes drop, and any other that has gone was removed by someone else.

// WithDroppedItems adds to a set the lists and items that a live object loses when a manifest is written.
// would is the dry run's result. It does not show what goes with an item that is shared until Own.
func WithDroppedItems(set, live, manifest, would Object) Object {
	dropped, applied := Object{}, Object{}
	for _, field := range AppliedFields(live) {
		applied.Set(map[string]any{}, field...)
	}
	for _, field := range leaves(managedByAnyone(live), nil) {
		inDroppedItem := false
		for depth, key := range field {
			part := field[:depth+1]
			_, isList := part.In(live).([]any)
			isItem, goes := !strings.HasPrefix(key, "f:"), inDroppedItem || part.In(would) == nil
			if (isItem || isList) && goes {
				dropped.Set(map[string]any(union(dropped.Map(part...), nil)), part...)
			}
			if isItem && applied.Map(part...) != nil && part.In(manifest) == nil {
				inDroppedItem = true
			}
		}
	}
	delete(dropped, "f:status")
	return union(set, dropped)
}

// WithoutAbsentItems returns a set without the items that a live object lacks, though it was meant to have some field of theirs.
func WithoutAbsentItems(set, live Object, meant func(Field) bool) Object {
	var filter func(set Object, above Field) Object
	filter = func(set Object, above Field) Object {
		kept := Object{}
		for key := range set {
			field, inner := append(slices.Clone(above), key), set.Map(key)
			isAbsentItem := key != "." && !strings.HasPrefix(key, "f:") && field.In(live) == nil
			if isAbsentItem && (meant(field) || slices.ContainsFunc(leaves(inner, field), meant)) {
				continue
			}
			if rest := filter(inner, field); len(rest) > 0 || len(inner) == 0 { // an empty one would stand for all within it
				kept[key] = map[string]any(rest)
			}
		}
		return kept
	}
	return filter(set, nil)
}

// withoutRemovedItems takes out of an earlier value, which it edits, the items that others have removed since.
// known has the fields that anyone manages now, and those that the app has applied or dropped.
func withoutRemovedItems(earlier, live any, known Object, inItem bool) any {
	if isOneField := known != nil && len(known) == 0; isOneField {
		return earlier
	}
	switch earlier := earlier.(type) {
	case map[string]any:
		if live == nil { // if it comes back, it does so whole
			return earlier
		}
		for name, value := range earlier {
			earlier[name] = withoutRemovedItems(value, member(live, "f:"+name), known.Map("f:"+name), inItem)
		}
	case []any:
		if known != nil || inItem { // the server itself drops lists that do not fit a new type
			return remainingItems(earlier, live, known)
		}
	}
	return earlier
}

func remainingItems(earlier []any, live any, known Object) []any {
	keys, remaining := map[int]string{}, []any{}
	for key := range known {
		keys[indexOf(earlier, key)] = key
	}
	present, _ := live.([]any)
	for at, item := range earlier {
		if key, isKnown := keys[at]; isKnown {
			remaining = append(remaining, withoutRemovedItems(item, member(live, key), known.Map(key), true))
		} else if slices.ContainsFunc(present, func(other any) bool { return reflect.DeepEqual(item, other) }) {
			remaining = append(remaining, item)
		}
	}
	return remaining
}
