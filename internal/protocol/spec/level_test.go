package spec

import (
	"reflect"
	"testing"

	"lodestar/internal/protocol/level"
)

// A default that level 2 lacks would have every upgrade refused.
func TestTheDefaultAppCanBeAnUpgrade(t *testing.T) {
	if needed, field := DefaultApp().Level(); needed != level.Second {
		t.Errorf("%s needs level %v", field, needed)
	}
}

func TestAFieldThatThePreviousLevelLacksIsNamed(t *testing.T) {
	type later struct {
		Port   int      `cbor:"1,keyasint"  yaml:"port"`
		Volume []string `cbor:"65,keyasint" yaml:"volume"`
		Note   string   `cbor:"66,keyasint" yaml:"note"   level:"any"`
	}
	known := fields{reflect.TypeFor[later](): {"1"}}
	for want, value := range map[string]later{"": {Port: 1, Volume: []string{}, Note: "n"}, "spec.volume": {Volume: []string{"data"}}} {
		if got := laterField(reflect.ValueOf([]*later{nil, &value}), "spec", known); got != want {
			t.Errorf("%+v: got %q, want %q", value, got, want)
		}
	}
}

func TestEachRuntimeOfThePreviousReleaseNeedsNoLaterLevel(t *testing.T) {
	for runtime, want := range map[Runtime]level.Level{Process: level.Second, Container: level.Second, Kubernetes: level.Second, OnlyFiles: level.Previous, "later": level.Top} {
		app := DefaultApp()
		app.Runtime = runtime
		if needed, _ := app.Level(); needed != want {
			t.Errorf("%s needs level %v, and not %v", runtime, needed, want)
		}
	}
}
