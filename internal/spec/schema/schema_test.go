package schema_test

import (
	"testing"

	"lodestar/internal/spec/schema"
)

func TestTheSchemaHasTheKeysThatAFileMayHave(t *testing.T) {
	app := schema.App().Properties.Value("spec").Properties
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
