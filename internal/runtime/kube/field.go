package kube

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Field is a path in a set of managed fields. Each key names a field (f:image),
// or an item of a list by some of its fields (k:{"name":"web"}) or by its value (v:"a").
type Field []string

func (f Field) String() string {
	var text strings.Builder
	for _, key := range f {
		if name, isField := strings.CutPrefix(key, "f:"); isField {
			text.WriteString("." + name)
		} else {
			text.WriteString("[" + strings.NewReplacer(`":`, "=", `"`, "", "{", "", "}", "").Replace(key[len("k:"):]) + "]")
		}
	}
	return strings.TrimPrefix(text.String(), ".")
}

// In is the field's value in an object, or nil.
func (f Field) In(object Object) any {
	var value any = map[string]any(object)
	for _, key := range f {
		value = member(value, key)
	}
	return value
}

// Set gives the field a value in an object, and makes the way to it.
func (f Field) Set(object Object, value any) { f.put(map[string]any(object), value) }

// Unset takes a named field out of an object, and reports whether it was there. An item of a list stays.
func (f Field) Unset(object Object) bool {
	name, isField := strings.CutPrefix(f[len(f)-1], "f:")
	fields, _ := f[:len(f)-1].In(object).(map[string]any)
	if !isField || fields[name] == nil {
		return false
	}
	delete(fields, name)
	return true
}

func (f Field) put(into, value any) any {
	if len(f) == 0 {
		return value
	}
	if name, isField := strings.CutPrefix(f[0], "f:"); isField {
		fields, _ := into.(map[string]any)
		if fields == nil {
			fields = map[string]any{}
		}
		fields[name] = f[1:].put(fields[name], value)
		return fields
	}
	items, _ := into.([]any)
	at := indexOf(items, f[0])
	if at < 0 {
		at, items = len(items), append(items, identity(f[0]))
	}
	items[at] = f[1:].put(items[at], value)
	return items
}

// member is the part of a value that one key names, or nil.
func member(value any, key string) any {
	if name, isField := strings.CutPrefix(key, "f:"); isField {
		fields, _ := value.(map[string]any)
		return fields[name]
	}
	items, _ := value.([]any)
	if at := indexOf(items, key); at >= 0 {
		return items[at]
	}
	return nil
}

// identity is what a key says of its item.
func identity(key string) (item any) {
	_, text, _ := strings.Cut(key, ":")
	_ = Decode([]byte(text), &item) // one that is no JSON names no item
	return item
}

func indexOf(items []any, key string) int {
	wanted := identity(key)
	keys, isKeyed := wanted.(map[string]any)
	return slices.IndexFunc(items, func(item any) bool {
		for field, want := range keys {
			if !reflect.DeepEqual(member(item, "f:"+field), want) {
				return false
			}
		}
		return isKeyed || reflect.DeepEqual(item, wanted)
	})
}

// leaves lists the fields of a set that have none within them.
func leaves(set Object, above Field) (fields []Field) {
	for _, key := range slices.Sorted(maps.Keys(set)) {
		field := append(slices.Clone(above), key)
		if inner := set.Map(key); len(inner) > 0 {
			fields = append(fields, leaves(inner, field)...)
		} else if key != "." {
			fields = append(fields, field)
		}
	}
	return fields
}

// AppliedFields lists what FieldManager has applied, and nobody has changed since.
func AppliedFields(live Object) []Field {
	entries := live.List("metadata", "managedFields")
	if at := slices.IndexFunc(entries, isApplied); at >= 0 {
		return leaves(entries[at].Map("fieldsV1"), nil)
	}
	return nil
}

// OthersFields lists the values that managers other than Lodestar's have set, outside the status.
// A map that one of them made empty is no value of theirs once anyone has filled it.
func OthersFields(live Object) []Field {
	var theirs Object
	for _, set := range othersFields(live) {
		theirs = union(theirs, set)
	}
	delete(theirs, "f:status")
	if len(theirs) == 0 {
		return nil
	}
	all := managedByAnyone(live)
	return slices.DeleteFunc(leaves(theirs, nil), func(field Field) bool { return len(all.Map(field...)) > 0 || field.In(live) == nil })
}

func managedByAnyone(live Object) (all Object) {
	for _, entry := range live.List("metadata", "managedFields") {
		all = union(all, entry.Map("fieldsV1"))
	}
	return all
}
