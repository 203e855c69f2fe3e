package spec_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/protocol/spec"
)

func checkReferences(t *testing.T, keys string) error {
	t.Helper()
	file, err := spec.ParseApp("app.yaml", []byte("metadata: {name: web}\nspec: {artifact: src, command: [./run], "+keys+"}"))
	if err != nil {
		t.Fatal(err)
	}
	return spec.Secrets{"PASSWORD": "x"}.Validate(file.Spec.App)
}

func TestAReferenceToAVariableThatTheAppWillNeverHaveIsRefused(t *testing.T) {
	for keys, want := range map[string]string{
		`env: {URL: "$(LODESTAR_SERVICE_DB)"}`:                                                         "spec.env.URL: the app has no variable LODESTAR_SERVICE_DB; that takes that app under needs",
		`needs: [db], env: {URL: "$(LODESTAR_SERVICE_BD)"}`:                                            "did you mean LODESTAR_SERVICE_DB?",
		`files: {a.conf: {text: "$(LODESTAR_USES_MAPS)"}}`:                                             "spec.files.a.conf",
		`health: {exec: [test, "$(LODESTAR_DAT)"]}`:                                                    "did you mean LODESTAR_DATA?",
		`hooks: {beforeRollout: [cat, "$(LODESTAR_FILES)/a"]}`:                                         "an entry of files",
		`overrides: [{clusters: [a], env: {A: "$(LODESTAR_DEVICE_GPUS)"}}]`:                            "spec.overrides[0].env.A",
		`env: {URL: "$(PASWORD)"}`:                                                                     "did you mean PASSWORD?",
		`env: {URL: ":$(PROT)"}`:                                                                       "did you mean PORT?",
		`discover: [db], uses: [my-maps], env: {A: "$(LODESTAR_SERVICE_DB) $(LODESTAR_USES_MY_MAPS)"}`: "",
		`env: {A: "$(LODESTAR_DEVICE_GPU) $(LODESTAR_DEVICE_CAMERA)"}`:                                 "",
		`env: {LODESTAR_SERVICE_DB: "db:80", A: "$(LODESTAR_SERVICE_DB) $$(LODESTAR_OUTBOX)"}`:         "",
		`env: {PATH: "$(PATH):$(HOME)", HOST: a, A: "$(PASSWORD) $(date) $(port) $(CC) $(MAKEFLAGS)"}`: "",
	} {
		if err := checkReferences(t, keys); (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", keys, err, want)
		}
	}
}

func TestReferencesStandForABoundedAmount(t *testing.T) {
	large := fmt.Sprintf(`A: %s, LODESTAR_SERVICE_B: "%s"`, strings.Repeat("x", 1000), strings.Repeat("$(A)", 100))
	for times, refused := range map[int]bool{4: false, 1000: true} {
		many := strings.Repeat("$(LODESTAR_SERVICE_B)", times)
		for _, keys := range []string{
			`env: {` + large + `}, files: {f: {text: "` + many + `"}}`,
			`env: {` + large + `, C: "` + many + `"}`,
			`env: {` + large + `}, health: {exec: ["` + many + `"]}`,
			`env: {C: "` + many + `"}, overrides: [{clusters: [a], env: {` + large + `}}]`,
		} {
			if err := checkReferences(t, keys); (err != nil) != refused {
				t.Errorf("%d times, in %.20s…%s: %v", times, keys, keys[len(keys)-10:], err)
			}
		}
		// A ground of an earlier release may have saved it.
		env := map[string]string{"LODESTAR_SERVICE_B": strings.Repeat("x", 100_000)}
		if _, err := (spec.App{Files: map[string]spec.File{"f": {Text: many}}}).ExpandFiles(env); (err != nil) != refused {
			t.Errorf("%d times, on a machine: %v", times, err)
		}
		if size := len(spec.ExpandCommand([]string{many}, env)[0]); size > spec.MaxExpansion+len(many) {
			t.Errorf("%d times make a command of %d bytes", times, size)
		}
	}
}

func TestAnAppFileWithTooManyValuesIsRefusedUnparsed(t *testing.T) {
	for _, item := range []string{"a,", "{},", "[[[]]],"} {
		_, err := spec.ParseApp("app.yaml", []byte("spec: {needs: ["+strings.Repeat(item, 200_000)+"]}"))
		if err == nil || !strings.Contains(err.Error(), "more than 100000 lines and entries") {
			t.Errorf("%s: %v", item, err)
		}
	}
}
