package schema

import (
	"maps"
	"path"
	"strings"
	"testing"

	"github.com/invopop/jsonschema"
)

func TestTheSchemaHasTheKeysThatAFileMayHave(t *testing.T) {
	app := App().Properties.Value("spec").Properties
	for _, key := range []string{"artifact", "required", "secrets", "command", "rollout", "overrides"} {
		if app.Value(key) == nil {
			t.Errorf("spec.%s is missing", key)
		}
	}
	for _, key := range []string{"App", "Sealed"} {
		if app.Value(key) != nil {
			t.Errorf("spec.%s is no key of a file", key)
		}
	}
	if replicas := app.Value("replicas").AnyOf; len(replicas) != 2 || replicas[1].Const != "all" {
		t.Errorf("replicas is %+v", replicas)
	}
}

// A key needs no description if it only groups others, or lies under one that has a description.
func TestEveryKeyIsDescribed(t *testing.T) {
	for _, file := range []*jsonschema.Schema{App(), Fleet(), Node()} {
		covered := map[string]bool{}
		for name, key := range Keys(file) {
			covered[name] = key.Description != "" || covered[strings.TrimSuffix(name, path.Ext(name))]
			if !covered[name] && len(maps.Collect(Keys(key))) == 0 {
				t.Errorf("%s: %s has no description", file.Title, name)
			}
		}
	}
}

func TestEveryDescriptionHasAKey(t *testing.T) {
	for file, descriptions := range map[*jsonschema.Schema]map[string]string{App(): appKeys, Fleet(): fleetKeys, Node(): nodeKeys} {
		keys := maps.Collect(Keys(file))
		for name := range descriptions {
			if keys[name] == nil {
				t.Errorf("%s has no key %s", file.Title, name)
			}
		}
	}
}
