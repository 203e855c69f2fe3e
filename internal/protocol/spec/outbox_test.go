package spec_test

import (
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

func TestAnOutboxNeedsSoundTermsAndTheTopLevel(t *testing.T) {
	t.Parallel()
	parse := func(keys string) (spec.AppFile, error) {
		return spec.ParseApp("app.yaml", []byte("metadata: {name: a}\nspec: {artifact: f, command: [run], "+keys+"}"))
	}
	for keys, want := range map[string]string{
		"outbox: {Dumps: {}}":                            "lower-case",
		"outbox: {../up: {}}":                            "lower-case",
		"outbox: {dumps: {keep: -1}}":                    "keep",
		"outbox: {dumps: {keep: 10001}}":                 "keep",
		"outbox: {dumps: {within: 1s}}":                  "within",
		"outbox: {dumps: {priority: urgent}}":            "routine or bulk",
		"outbox: {dumps: {}}, env: {LODESTAR_OUTBOX: /}": "sets this variable",
	} {
		if _, err := parse(keys); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", keys, err)
		}
	}
	file, err := parse("outbox: {dumps: , science: {priority: bulk, limit: 200GB, within: 7d}}")
	if needed, _ := file.Spec.Level(); err != nil || needed != level.Previous || len(file.Spec.Outbox) != 2 || file.Spec.Outbox["science"].Room() != 200e9 {
		t.Errorf("%+v needs level %v: %v", file.Spec.Outbox, needed, err)
	}
}
