package kube

import (
	"maps"
	"slices"
	"strings"
)

// An apply takes over every field that its manifest names, and the next drops those that it does not.

// Field is one that another manager had set, with its value.
type Field struct {
	// Path has the keys of a set of managed fields. Whoever names the first Named of them has the field,
	// since a list's item goes whole.
	Path  []string `json:"path"`
	Named int      `json:"named"`
	Value any      `json:"value"`
}

// IsIn reports whether a manifest has the field.
func (f Field) IsIn(manifest Object) bool { return valueAt(manifest, f.Path[:f.Named]) != nil }

// IsManaged reports whether anyone has set the field.
func (f Field) IsManaged(live Object) bool { return len(managedAt(live, f.Path)) > 0 }

func valueAt(object Object, path []string) any {
	var value any = map[string]any(object)
	for _, key := range path {
		value = member(value, key)
	}
	return value
}

func managedAt(live Object, path []string) (sets []Object) {
	for _, entry := range live.List("metadata", "managedFields") {
		if set := entry.Map("fieldsV1").Map(path...); set != nil {
			sets = append(sets, set)
		}
	}
	return sets
}

func leaves(set Object, above []string) (paths [][]string) {
	for _, key := range slices.Sorted(maps.Keys(set)) {
		if path := append(slices.Clone(above), key); len(set.Map(key)) > 0 {
			paths = append(paths, leaves(set.Map(key), path)...)
		} else if key != "." {
			paths = append(paths, path)
		}
	}
	return paths
}

// Borrowed lists the fields of others that the apply of a manifest will take, beside those that
// were applied for a label's present value. It leaves out replicas, which are not to be dropped even for a moment.
func Borrowed(manifest, live Object, label string) (fields []Field) {
	ours := appliedWith(live, label)
	for _, entry := range live.List("metadata", "managedFields") {
		if ours == nil || entry.Text("manager") == FieldManager || entry.Text("subresource") != "" {
			continue
		}
		for _, path := range leaves(entry.Map("fieldsV1"), nil) {
			f := Field{path, len(path), valueAt(live, path)}
			for i, key := range slices.Backward(path) {
				if strings.HasPrefix(key, "k:") && ours.Map(path[:i+1]...) == nil {
					f.Named = i + 1
				}
			}
			isFilled := slices.ContainsFunc(managedAt(live, path), func(set Object) bool { return len(set) > 0 }) // it was set empty
			if f.Value != nil && f.IsIn(manifest) && ours.Map(path...) == nil && !isFilled && !slices.Equal(path, []string{"f:spec", "f:replicas"}) {
				fields = append(fields, f)
			}
		}
	}
	return fields
}

// WithOnly is a manifest that sets some fields of a live object, and cannot make another of its name.
func WithOnly(live Object, fields []Field) Object {
	manifest := Object{"apiVersion": live["apiVersion"], "kind": live["kind"]}
	for _, key := range []string{"name", "namespace", "uid"} {
		manifest.Set(live.Text("metadata", key), "metadata", key)
	}
	for _, f := range fields {
		with(map[string]any(manifest), f.Path, f.Value)
	}
	return manifest
}

// with puts a value at a path within another, and makes the way to it.
func with(outer any, path []string, value any) any {
	if len(path) == 0 {
		return value
	}
	kind, name, _ := strings.Cut(path[0], ":")
	inner := member(outer, path[0])
	if kind == "f" {
		fields, _ := outer.(map[string]any)
		if fields == nil {
			fields = map[string]any{}
		}
		fields[name] = with(inner, path[1:], value)
		return fields
	}
	items, _ := outer.([]any)
	if inner != nil {
		with(inner, path[1:], value)
		return items
	}
	_ = Decode([]byte(name), &inner) // the item's keys, which member has read before
	return append(items, with(inner, path[1:], value))
}
