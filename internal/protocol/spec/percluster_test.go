package spec

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/protocol/wire"
)

func TestEachClusterGetsItsOwnFilesDevicesAndLabels(t *testing.T) {
	text := `metadata: {name: a}
spec:
  command: [sh]
  env: {WHERE: "$(LODESTAR_LABEL_HOME_PORT) $$(LODESTAR_LABEL_TEXT) $(PORT)"}
  files: {a: {text: common}, b: {text: common}}
  devices: [/dev/ttyUSB0]
  overrides:
  - {clusters: [one], files: {b: {text: own}}, devices: [/dev/ttyS1]}
  - {clusters: [two], devices: []}
`
	for range 2 { // as it was written, and as get prints it
		file, err := ParseApp("a.yaml", []byte(text))
		if err != nil {
			t.Fatal(err)
		}
		app, _ := wire.Decode[App](wire.Encode(file.Spec.App))
		for cluster, want := range map[string]string{"one": "common own [/dev/ttyS1]", "two": "common common []", "three": "common common [/dev/ttyUSB0]"} {
			on := app.For(cluster, map[string]string{"home-port": "Bergen"})
			if got := fmt.Sprintf("%s %s %v", on.Files["a"].Text, on.Files["b"].Text, on.Devices); got != want || on.Env["WHERE"] != "Bergen $(LODESTAR_LABEL_TEXT) $(PORT)" {
				t.Errorf("%s has %s and %q", cluster, got, on.Env)
			}
		}
		for want, labels := range map[string]map[string]string{
			"no label": nil, "2 labels": {"home-port": "a", "home.port": "b"}, "a bracket": {"home-port": "$(PASSWORD)"},
		} {
			if err := CheckOn(app, "one", labels); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%v: %v", labels, err)
			}
		}
		text = file.Text()
	}
}

func TestADeviceInAnOverrideIsAPrivilege(t *testing.T) {
	if app := (App{Overrides: []Override{{Devices: []string{"/dev/sda"}}}}); app.Class() != Privileged {
		t.Error("it needs no permission and no signature")
	}
}

func TestTheLimitOnASpecCountsOnlyOneClustersFiles(t *testing.T) {
	app, large := DefaultApp(), File{Text: strings.Repeat("x", MaxAppSize*2/3)}
	app.Command = []string{"sh"}
	app.Overrides = []Override{{Clusters: []string{"one", "both"}, Files: map[string]File{"a": large}}, {Clusters: []string{"two", "both"}, Files: map[string]File{"b": large}}}
	if all, one, both := app.Validate(), CheckOn(app, "one", nil), CheckOn(app, "both", nil); all != nil || one != nil || both == nil {
		t.Error(all, one, both)
	}
}

func TestEachClustersSecretsAreReadForIt(t *testing.T) {
	dir := t.TempDir()
	read := func(more string) (AppFile, error) {
		for name, text := range map[string]string{"one.key": "first\n", "spare": "second", "all": "common", "a.yaml": "metadata: {name: a}\nspec:\n  command: [sh]\n" + more} {
			if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		return ReadApp(filepath.Join(dir, "a.yaml"))
	}
	file, err := read("  secrets: {KEY: {file: $(LODESTAR_CLUSTER).key}, ALL: {file: all}}\n  overrides: [{labels: {kind: spare}, secrets: {KEY: {file: spare}}}]")
	if err != nil || file.ClusterSecrets == nil {
		t.Fatal(file.ClusterSecrets, err)
	}
	mistakes := file.ReadClusterSecrets(map[string]map[string]string{"one": nil, "two": {"kind": "spare"}, "three": nil, "../" + filepath.Base(dir) + "/one": nil})
	if got := fmt.Sprint(file.ClusterSecrets.On("one", file.Secrets), file.ClusterSecrets.On("two", file.Secrets)); got != "map[ALL:common KEY:first] map[ALL:common KEY:second]" {
		t.Error(got)
	}
	if len(mistakes) != 2 || !strings.Contains(mistakes[0].Error(), "cannot stand in a path") || !strings.HasPrefix(mistakes[1].Error(), "three has no value for spec.secrets.KEY") {
		t.Error(mistakes)
	}
	for more, want := range map[string]string{
		"  files: {a: {text: $(LODESTAR_LABEL_A)}}":                                        "only in env",
		"  env: {KEY: a}\n  overrides: [{clusters: [one], secrets: {KEY: {file: spare}}}]": "under env too",
		"  overrides: [{clusters: [one], secrets: {KEY: {}}}]":                             "expected {file",
		"  overrides: [{clusters: [one], files: {a: {file: absent}}}]":                     "overrides[0].files.a",
	} {
		if _, err := read(more); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", more, err)
		}
	}
	if _, err := ParseApp("a.yaml", []byte("spec: {secrets: {KEY: {file: $(LODESTAR_CLUSTER)}}}")); err == nil {
		t.Error("one value could be typed in for every cluster")
	}
}
