package spec

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/protocol/level"
)

// previousFields are the CBOR keys that a site of level.Previous reads. The list
// is closed, so a field that is added later cannot be forgotten here: any other
// key that is set needs level.Third, unless the field has the tag level:"any",
// which says that a site loses nothing by skipping it.
var previousFields = map[reflect.Type][]string{
	reflect.TypeFor[App](): {
		"1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12", "13", "14", "15", "20", "21", "65", "66", "67", "68", "69", "80", "81", "82",
	},
	reflect.TypeFor[Resources](): {"1", "2"},
	reflect.TypeFor[Health]():    {"1", "2", "65"},
	reflect.TypeFor[Rollout]():   {"1", "2", "3", "4"},
	reflect.TypeFor[Hooks]():     {"1", "2", "3"},
	reflect.TypeFor[File]():      {"1"},
	reflect.TypeFor[Stop]():      {"1", "2"},
	reflect.TypeFor[Volume]():    {"1", "2", "3"},
}

// Level is the lowest at which a site runs the app as it is written, and field
// is one that needs it. Ask it of the app as one cluster runs it: see For.
// A new value of an older field needs a case of its own here.
func (a App) Level() (needed level.Level, field string) {
	if !slices.Contains([]Runtime{"", Process, Container, Kubernetes, Self}, a.Runtime) {
		return level.Third, "spec.runtime"
	}
	field = laterField(reflect.ValueOf(a), "spec")
	if field != "" {
		return level.Third, field
	}
	return level.Previous, ""
}

// laterField is the path of a field that is set, and that level.Previous lacks.
func laterField(value reflect.Value, path string) (found string) {
	switch value.Kind() {
	case reflect.Pointer:
		return laterField(value.Elem(), path)
	case reflect.Map, reflect.Slice:
		for _, item := range value.Seq2() {
			found = max(found, laterField(item, path))
		}
	case reflect.Struct:
		for field, inner := range value.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if key == "-" || field.Tag.Get("level") == "any" || isEmpty(inner) {
				continue
			}
			name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			name = path + "." + cmp.Or(strings.Trim(name, "-"), strings.ToLower(field.Name))
			if !slices.Contains(previousFields[value.Type()], key) {
				return name
			}
			found = cmp.Or(found, laterField(inner, name))
		}
	default:
	}
	return found
}

func isEmpty(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Map || value.Kind() == reflect.Slice) && value.Len() == 0
}
