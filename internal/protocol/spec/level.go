package spec

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/protocol/level"
)

// firstFields are the CBOR keys that a site of the first level reads. The list
// is closed, so a field that is added later cannot be forgotten here: any other
// key that is set needs the second level, unless the field has the tag
// level:"any", which says that a site loses nothing by skipping it.
var firstFields = map[reflect.Type][]string{
	reflect.TypeFor[App]():       {"1", "2", "3", "4", "5", "6", "7", "8", "9", "10", "11", "12", "13", "14", "15", "20", "21"},
	reflect.TypeFor[Resources](): {"1", "2"},
	reflect.TypeFor[Health]():    {"1", "2"},
	reflect.TypeFor[Rollout]():   {"1", "2", "3", "4"},
	reflect.TypeFor[Hooks]():     {"1", "2", "3"},
}

// Level is the lowest at which a site runs the app as it is written, and field
// is one that needs it. Ask it of the app as one cluster runs it: see For.
func (a App) Level() (needed level.Level, field string) {
	if !slices.Contains([]Runtime{"", Process, Container, Kubernetes, Self}, a.Runtime) {
		return level.Second, "spec.runtime"
	}
	if a.Job {
		return level.Second, "kind"
	}
	if a.Rollout.MaxUnavailable < 0 {
		return level.Second, "spec.rollout.maxUnavailable"
	}
	if field = cmp.Or(laterField(reflect.ValueOf(a), "spec"), a.commandWithReference()); field != "" {
		return level.Second, field
	}
	return level.First, ""
}

// laterField is the path of a field that is set, and that the first level lacks.
func laterField(value reflect.Value, path string) string {
	known, ok := firstFields[value.Type()]
	if !ok {
		return ""
	}
	for field, inner := range value.Fields() {
		key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
		if key == "-" || field.Tag.Get("level") == "any" || isEmpty(inner) {
			continue
		}
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		name = path + "." + cmp.Or(strings.Trim(name, "-"), strings.ToLower(field.Name))
		if !slices.Contains(known, key) {
			return name
		}
		if found := laterField(inner, name); found != "" {
			return found
		}
	}
	return ""
}

func isEmpty(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Map || value.Kind() == reflect.Slice) && value.Len() == 0
}
