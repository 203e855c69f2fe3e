package spec

import "testing"

func TestAnOverrideMayReplaceAValueByNothing(t *testing.T) {
	const app = "metadata: {name: a}\nspec:\n  command: [sh]\n  machines: {gpu: big}\n  resources: {gpu: 1}\n  overrides:\n  - clusters: [small]\n    "
	for override, want := range map[string][2]int{
		"resources: {gpu: 0}": {0, 1}, "resources: {}": {0, 1}, "machines: {}": {1, 0}, "resources: {gpu: 2}": {2, 1}, "resources:": {1, 1}, "replicas: 2": {1, 1},
	} {
		text := app + override
		for range 2 { // as it was written, and as get prints it
			file, err := ParseApp("a.yaml", []byte(text))
			if got := file.Spec.For("small", nil); err != nil || [2]int{got.Resources.GPU, len(got.Machines)} != want {
				t.Errorf("%s\ngives %+v on %v: %v", text, got.Resources, got.Machines, err)
			}
			text = file.Text()
		}
	}
}
