package signing

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

// source says where a hotfix of settings gets a field.
type source string

const (
	file    source = "the new file"
	running source = "the version that runs"
	// either is for a mark that holds if one of the two has it.
	either source = "either"
	// alike must be the same in both, or there is no hotfix.
	alike source = "both"
)

// fields has a row for each field of an app. The unsigned are those that the ground or the cluster sets, or that may differ by cluster.
var fields = []struct {
	from   source
	signed bool
	names  string
}{
	{alike, true, "Runtime Stateful Job"},
	{file, true, `Env Port Discover User Hosts Publish Team Files Stop.Grace Devices Capabilities Schedule Timeout OnSilence Logs Outbox
		Rollout.MaxUnavailable Rollout.MaxSurge Rollout.MinHealthy Rollout.Deadline Rollout.OnFailure Rollout.Probation Rollout.Window Rollout.Hotfix Rollout.SendAhead`},
	{file, false, "Replicas Machines Resources Overrides Sealed Signature Lacks Fix Derived.FillsEnv Derived.BothDays"},
	{running, true, "Command Args WorkingDir Health Hooks Needs Uses Restore Metrics Stop.Signal Rollout.FailIf Volumes"},
	{running, false, "Used Stamp Derived.Foreign Derived.HasClaims"},
	{either, false, "Derived.Adapts Derived.LikeDocker"},
}

// sections are classified by their own fields.
var sections = []string{"Rollout", "Stop", "Derived"}

func fieldOf(app *spec.App, name string) reflect.Value {
	value := reflect.ValueOf(app).Elem()
	for part := range strings.SplitSeq(name, ".") {
		value = value.FieldByName(part)
	}
	return value
}

// fill gives a value something other than zero.
func fill(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString("/a")
	case value.CanInt():
		value.SetInt(7)
	case value.CanUint():
		value.SetUint(7)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		if value.Type() == reflect.TypeFor[[]spec.Volume]() { // one of the app's own; package spec tests the machine's
			value.Index(0).FieldByName("Path").SetString("/a")
		}
	case kind == reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(reflect.ValueOf("a").Convert(value.Type().Key()), reflect.Zero(value.Type().Elem()))
	case kind == reflect.Struct:
		for i := range value.NumField() {
			if value.Field(i).CanSet() {
				fill(value.Field(i))
			}
		}
	}
}

func TestEveryFieldOfAnAppIsClassified(t *testing.T) {
	var listed []string
	for _, row := range fields {
		listed = append(listed, strings.Fields(row.names)...)
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[spec.App]()) {
		names := []string{field.Name}
		if slices.Contains(sections, field.Name) {
			names = nil
			for _, inner := range reflect.VisibleFields(field.Type) {
				names = append(names, field.Name+"."+inner.Name)
			}
		}
		for _, name := range names {
			if !slices.Contains(listed, name) {
				t.Errorf("say in fields where a hotfix gets %s, and whether a signature covers it", name)
			}
		}
	}
}

func TestEachFieldIsSplicedAndSignedAsItsRowSays(t *testing.T) {
	plain := spec.App{Runtime: spec.Container}
	for _, row := range fields {
		for name := range strings.FieldsSeq(row.names) {
			changed := plain
			fill(fieldOf(&changed, name))
			gives := func(settings, old spec.App) bool {
				spliced, fits := settings.Onto(old)
				return fits && reflect.DeepEqual(fieldOf(&spliced, name).Interface(), fieldOf(&changed, name).Interface())
			}
			from := map[[2]bool]source{{true, false}: file, {false, true}: running, {true, true}: either, {false, false}: alike}[[2]bool{gives(changed, plain), gives(plain, changed)}]
			signed := Build{}.sum(changed, nil) != Build{}.sum(plain, nil)
			if from != row.from || signed != row.signed {
				t.Errorf("a hotfix has the %s of %s, and it is signed: %v", name, from, signed)
			}
		}
	}
}
