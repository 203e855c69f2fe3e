package kube

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Own makes FieldManager the only manager of the fields that it has applied. A
// field that it shares, as with whoever first made the object, stays when a
// release drops it. Autoscalers and status writers keep theirs. Without fromOthers, so do
// all but Lodestar's other managers. There is no write if nothing would change.
func Own(live Object, fromOthers bool) []Write {
	entries := live.Clone().List("metadata", "managedFields")
	at := slices.IndexFunc(entries, isApplied)
	if at < 0 {
		return nil
	}
	ours := entries[at].Map("fieldsV1")
	for key, leaf := range ours.Map("f:stringData") { // those keys are stored in data
		ours.Set(leaf, "f:data", key)
	}
	delete(ours, "f:stringData")
	for i, entry := range entries {
		yields := fromOthers || entry.Text("manager") == FieldManager || entry.Text("manager") == ScaleManager
		if i != at && yields && entry.Text("subresource") == "" {
			subtract(entry.Map("fieldsV1"), ours)
		}
	}
	if reflect.DeepEqual(entries, live.List("metadata", "managedFields")) {
		return nil
	}
	return []Write{Patch(live, entries, "metadata", "managedFields")}
}

func isApplied(entry Object) bool {
	return entry.Text("manager") == FieldManager && entry.Text("operation") == "Apply"
}

// Disown gives what FieldManager has applied to another manager, if someone has
// since changed the label that says for whom. The next apply then leaves those fields.
func Disown(live Object, label string) []Write {
	if !slices.ContainsFunc(live.List("metadata", "managedFields"), isApplied) || appliedWith(live, label) != nil {
		return nil
	}
	return []Write{Patch(live, disowned(live, label), "metadata", "managedFields")}
}

func formerManager(live Object, label string) string {
	return FieldManager + "-before-" + live.Text("metadata", "labels", label)
}

// disowned are the managed fields of an object that FieldManager has applied, with another in its place.
func disowned(live Object, label string) []Object {
	entries := live.Clone().List("metadata", "managedFields")
	entries[slices.IndexFunc(entries, isApplied)]["manager"] = formerManager(live, label)
	return entries
}

// subtract takes one set of managed fields from another. In such a set, a field
// is {}, or has "." beside the fields within it.
func subtract(theirs, ours Object) {
	for key := range theirs {
		inner, shared := theirs.Map(key), ours.Map(key)
		if shared == nil {
			continue
		}
		if len(inner) == 0 && len(shared) > 0 && shared["."] == nil {
			continue
		}
		if len(shared) == 0 {
			delete(inner, ".")
		}
		subtract(inner, shared)
		if len(inner) == 0 {
			delete(theirs, key)
		}
	}
}

// Managers names all who have set a field.
func Managers(live Object, path ...string) (names []string) {
	for _, entry := range live.List("metadata", "managedFields") {
		set := entry.Map("fieldsV1")
		for _, name := range path {
			set = set.Map("f:" + name)
		}
		if set != nil {
			names = append(names, entry.Text("manager"))
		}
	}
	return names
}

// IsAsMade reports whether Lodestar made an object, and nobody has written to it since.
func IsAsMade(live Object) bool {
	return len(othersFields(live)) == 0 && !slices.ContainsFunc(live.List("metadata", "managedFields"), func(entry Object) bool {
		return entry.Text("time") > live.Text("metadata", "creationTimestamp") // in UTC, so they sort as text
	})
}

// LastWritten is the server's time of the last write by any manager of a field. Such times sort as text.
func LastWritten(live Object, field Field) (last string) {
	for _, entry := range live.List("metadata", "managedFields") {
		if entry.Get(append([]string{"fieldsV1"}, field...)...) != nil {
			last = max(last, entry.Text("time"))
		}
	}
	return last
}

// OthersLabelled reports whether someone else has set a label too. Own ends that.
func OthersLabelled(live Object, label string) bool {
	return slices.ContainsFunc(othersFields(live), func(set Object) bool { return set.Get("f:metadata", "f:labels", "f:"+label) != nil })
}

// OthersWrote reports whether another manager has put keys in a ConfigMap or a Secret.
func OthersWrote(live Object) bool {
	for _, entry := range live.List("metadata", "managedFields") {
		for _, field := range []string{"f:data", "f:binaryData"} {
			for key := range entry.Map("fieldsV1", field) {
				if entry.Text("manager") != FieldManager && strings.HasPrefix(key, "f:") {
					return true
				}
			}
		}
	}
	return false
}

// Restore gives the fields that FieldManager has applied the values that an earlier copy has,
// and disowns them. It leaves what others have written elsewhere.
// It does the same for those that were ever applied, unless someone else has set them since.
// There is no write if the last apply was for another value of the label.
func Restore(live, earlier, ever Object, label string) ([]Write, error) {
	ours := appliedWith(live, label)
	if ours == nil {
		return nil, nil
	}
	if was := earlier.Ref().APIVersion; was != live.Ref().APIVersion {
		return nil, fmt.Errorf("its copy is of %s, whose fields may differ", was)
	}
	theirs := othersFields(live)
	undone := union(ours, returnable(ever, theirs, map[string]any(live), map[string]any(earlier)))
	wanted := withOthersItems(earlier, live, ours)
	withoutRemovedItems(map[string]any(wanted), map[string]any(live), union(managedByAnyone(live), ever), false)
	patch := undoing(undone, theirs, live, wanted, false)
	patch.Set(live.Text("metadata", "resourceVersion"), "metadata", "resourceVersion")
	patch.Set(disowned(live, label), "metadata", "managedFields")
	return []Write{{Merging, live.Ref(), formerManager(live, label), patch}}, nil
}

// withOthersItems adds to an earlier copy what others have set in its lists, since a merge patch replaces a list whole.
// It leaves out their changes to what only the app brought, such as a container's image: that would not stand alone.
func withOthersItems(earlier, live, ours Object) Object {
	merged := earlier.Clone()
	for _, field := range OthersFields(live) {
		inList, inOurs := false, false
		for depth := 1; depth < len(field); depth++ {
			above := field[:depth]
			_, isList := above.In(live).([]any)
			broughtByApp := ours.Map(above...) != nil && above.In(earlier) == nil
			inOurs = inOurs || inList && !isList && broughtByApp
			inList = inList || isList
		}
		if inList && !inOurs && ours.Map(field...) == nil {
			field.Set(merged, field.In(live))
		}
	}
	return merged
}

// appliedWith gives the fields that FieldManager has applied, if a label is still among them.
func appliedWith(live Object, label string) Object {
	for _, entry := range live.List("metadata", "managedFields") {
		if isApplied(entry) && entry.Get("fieldsV1", "f:metadata", "f:labels", "f:"+label) != nil {
			return entry.Map("fieldsV1")
		}
	}
	return nil
}

// othersFields lists the sets of fields that managers other than Lodestar's have.
func othersFields(live Object) (sets []Object) {
	for _, entry := range live.List("metadata", "managedFields") {
		if !strings.HasPrefix(entry.Text("manager"), FieldManager) {
			sets = append(sets, entry.Map("fieldsV1"))
		}
	}
	return sets
}

// undoing is the merge patch for a set of managed fields, beside which others have theirs.
func undoing(ours Object, theirs []Object, live, earlier Object, inSpec bool) Object {
	patch := Object{}
	// A change of type also drops what did not fit it.
	if inSpec && ours["f:type"] != nil && live.Text("type") != earlier.Text("type") {
		for name, was := range earlier {
			if live[name] == nil {
				patch[name] = was
			}
		}
	}
	for key := range ours {
		within := slices.DeleteFunc(inside(theirs, key), func(set Object) bool { return len(set) == 0 })
		name, isField := strings.CutPrefix(key, "f:")
		switch inner := ours.Map(key); {
		case !isField:
		case len(inner) == 0 && len(within) > 0: // it was applied empty, for others to fill
		case live.Map(name) == nil && earlier.Map(name) == nil:
			patch[name] = earlier[name]
		case len(inner) == 0: // all of this map is one field
			patch[name] = replacing(live[name], earlier[name])
		case earlier[name] == nil && inSpec && len(within) == 0: // the rest of it are defaults
			patch[name] = nil
		default:
			patch[name] = map[string]any(undoing(inner, within, live.Map(name), earlier.Map(name), inSpec || name == "spec"))
		}
	}
	return patch
}

// Overwrite makes some keys of a live spec exactly a manifest's, whoever set what was there.
// The manifest's plain values go too, since they may decide what those keys can hold.
func Overwrite(live, manifest Object, keys []string) Write {
	spec := Object{}
	maps.Copy(spec, manifest.Map("spec"))
	maps.DeleteFunc(spec, func(key string, value any) bool {
		return value == nil || manifest.Map("spec", key) != nil || manifest.List("spec", key) != nil
	})
	for _, key := range keys {
		spec[key] = replacing(live.Get("spec", key), manifest.Get("spec", key))
	}
	return Patch(live, spec, "spec")
}

// replacing is the merge patch that turns one value into another.
func replacing(from, to any) any {
	before, _ := from.(map[string]any)
	after, isMap := to.(map[string]any)
	if !isMap {
		return to
	}
	patch := maps.Clone(after)
	for name, value := range before {
		patch[name] = replacing(value, after[name])
	}
	return patch
}
