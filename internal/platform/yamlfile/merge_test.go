package yamlfile_test

import (
	"reflect"
	"testing"

	"lodestar/internal/platform/yamlfile"
)

func TestAKeyReplacesAMergedOneWhole(t *testing.T) {
	const anchors = "a: &a {env: {A: 1}, replicas: 1}\nb: &b {env: {B: 2}, required: true}\nc: "
	for text, want := range map[string]sample{
		"{<<: *a, env: {C: 3}}":          {Env: map[string]string{"C": "3"}, Replicas: 1},
		"{env: {}, replicas: ~, <<: *a}": {},
		"{<<: [*a, *b]}":                 {Env: map[string]string{"A": "1"}, Replicas: 1, Required: true},
		"{<<: {<<: *a, env: {C: 3}}}":    {Env: map[string]string{"C": "3"}, Replicas: 1},
	} {
		var got map[string]sample
		if _, err := yamlfile.Parse("f.yaml", []byte(anchors+text), &got); err != nil || !reflect.DeepEqual(got["c"], want) {
			t.Errorf("%s: got %+v, %v", text, got["c"], err)
		}
	}
}
