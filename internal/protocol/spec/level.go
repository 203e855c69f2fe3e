package spec

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"lodestar/internal/protocol/level"
)

// fields lists CBOR keys by their type.
type fields map[reflect.Type][]string

// upgradeFields are those that an upgrade may have, since a wiped node with the oldest package must read it.
var upgradeFields = fields{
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

// previousFields are the others that a site of level.Previous reads. The lists are closed, so a field
// that is added later cannot be forgotten here: any other key that is set needs level.Top, unless
// the field has the tag level:"any", which says that a site loses nothing by skipping it.
var previousFields = fields{
	reflect.TypeFor[App]():         {"130", "170", "290", "340", "390", "400", "410", "411", "620", "621", "622", "623", "625"},
	reflect.TypeFor[Resources]():   {"430", "431"},
	reflect.TypeFor[Rollout]():     {"300", "301", "302", "320", "430", "590"},
	reflect.TypeFor[Window]():      {"1", "2"},
	reflect.TypeFor[Override]():    {"1", "2", "3", "4", "5", "6", "470", "471", "620", "621"},
	reflect.TypeFor[Metrics]():     {"1", "2"},
	reflect.TypeFor[Box]():         {"1", "2", "3", "4"},
	reflect.TypeFor[Restore]():     {"1", "2", "3"},
	reflect.TypeFor[Derived]():     {"1", "2", "3", "4", "5", "6"},
	reflect.TypeFor[Publication](): {"1", "2", "3"},
	reflect.TypeFor[Logs]():        {"1"},
	reflect.TypeFor[Run]():         {""},
}

// Level is the lowest at which a site runs the app as it is written, and field
// is one that needs it. Ask it of the app as one cluster runs it: see For.
// A new value of an older field needs a case of its own here.
func (a App) Level() (needed level.Level, field string) {
	if !slices.Contains([]Runtime{"", Process, Container, Kubernetes, Self, OnlyFiles}, a.Runtime) {
		return level.Top, "spec.runtime"
	}
	if field := laterField(reflect.ValueOf(a), "spec", upgradeFields, previousFields); field != "" {
		return level.Top, field
	}
	if field := laterField(reflect.ValueOf(a), "spec", upgradeFields); field != "" {
		return level.Previous, field
	}
	if len(OwnVolumes(a)) > 0 {
		return level.Previous, "a volume with no host"
	}
	if a.IsFiles() {
		return level.Previous, "kind"
	}
	return level.Second, ""
}

// laterField is the path of a field that is set, and that none of some lists has.
func laterField(value reflect.Value, path string, known ...fields) (found string) {
	switch value.Kind() {
	case reflect.Pointer:
		return laterField(value.Elem(), path, known...)
	case reflect.Map, reflect.Slice:
		for _, item := range value.Seq2() {
			found = max(found, laterField(item, path, known...))
		}
	case reflect.Struct:
		for field, inner := range value.Fields() {
			key, _, _ := strings.Cut(field.Tag.Get("cbor"), ",")
			if key == "-" || field.Tag.Get("level") == "any" || isEmpty(inner) {
				continue
			}
			name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
			name = path + "." + cmp.Or(strings.Trim(name, "-"), strings.ToLower(field.Name))
			if !slices.ContainsFunc(known, func(list fields) bool { return slices.Contains(list[value.Type()], key) }) {
				return name
			}
			found = cmp.Or(found, laterField(inner, name, known...))
		}
	default:
	}
	return found
}

func isEmpty(value reflect.Value) bool {
	return value.IsZero() || (value.Kind() == reflect.Map || value.Kind() == reflect.Slice) && value.Len() == 0
}
