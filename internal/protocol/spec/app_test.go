package spec_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

const leastApp = "metadata: {name: web}\nspec:\n  artifact: web.tar\n  command: [./web]\n"

const fullApp = leastApp + `  env: {VERSION: 1.10, MODE: no}
  replicas: all
  health: {http: /healthz}
  required: true
  rollout: {maxUnavailable: 2, minHealthy: 0s, deadline: 1m 30s, onFailure: hold}
  hooks: {beforeRollout: [./migrate, --yes], onUnknown: continue}
  port: 8080
  stop: {signal: int, grace: 2m}
  files: {conf.d/a.conf: {text: "port $(PORT)"}}
  volumes: [{host: /mnt/archive/, readOnly: true}]
  devices: [/dev/ttyS0]
  capabilities: [cap_net_raw]
  machines: {gpu: true}
  resources: {memory: 512 MiB, cpu: 1.5}
  needs: {db: 4}
  discover: [web, db]
  overrides:
    - {labels: {region: mars}, replicas: 2, env: {MODE: far}}
    - {clusters: [mars-02], resources: {memory: 1GiB}, env: {MODE: farther}}
`

func readApp(t *testing.T, text string, files ...string) (spec.AppFile, error) {
	dir := t.TempDir()
	files = append(files, "app.yaml", text)
	for i := 0; i < len(files); i += 2 {
		if err := os.WriteFile(filepath.Join(dir, files[i]), []byte(files[i+1]), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return spec.ReadApp(filepath.Join(dir, "app.yaml"))
}

func TestAppDefaults(t *testing.T) {
	file, err := readApp(t, leastApp+"  rollout: {deadline: 1m}\n")
	want := spec.DefaultApp()
	want.Command, want.Rollout.Deadline = []string{"./web"}, spec.Duration(time.Minute)
	if err != nil || !reflect.DeepEqual(file.Spec.App, want) || !filepath.IsAbs(file.Spec.Artifact) {
		t.Errorf("got %+v, %v", file, err)
	}
}

func TestAppSurvivesJSONAndTheWire(t *testing.T) {
	file, err := readApp(t, "\ufeff"+strings.ReplaceAll(fullApp, "\n", "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	app := file.Spec.App
	if app.Env["VERSION"] != "1.10" || app.Replicas != spec.All || app.Rollout.MinHealthy != 0 || app.Resources.Memory != 512<<20 || !file.Spec.Required {
		t.Errorf("got %+v", app)
	}
	var viaJSON spec.App
	text, jsonErr := json.Marshal(app)
	viaWire, wireErr := wire.Decode[spec.App](wire.Encode(app))
	if err := errors.Join(jsonErr, wireErr, json.Unmarshal(text, &viaJSON)); err != nil || !reflect.DeepEqual(viaJSON, app) || !reflect.DeepEqual(viaWire, app) {
		t.Errorf("%v\n%+v\n%+v", err, viaJSON, viaWire)
	}
}

func TestOverridesApplyInOrder(t *testing.T) {
	file, err := readApp(t, fullApp)
	if err != nil {
		t.Fatal(err)
	}
	app := file.Spec.App
	far := app.For("mars-02", map[string]string{"region": "mars"})
	if far.Replicas != 2 || far.Env["MODE"] != "farther" || far.Env["VERSION"] != "1.10" || !reflect.DeepEqual(far.Resources, spec.Resources{Memory: 1 << 30}) || far.Overrides != nil {
		t.Errorf("mars-02 gets %+v", far)
	}
	if near := app.For("moon-01", map[string]string{"region": "moon"}); near.Replicas != spec.All || near.Env["MODE"] != "no" {
		t.Errorf("moon-01 gets %+v", near)
	}
}

func TestAppMistakesNameTheirLineAndCause(t *testing.T) {
	for line, want := range map[string]string{
		"replica: 2":                                     `did you mean "replicas"`,
		"replicas: 0":                                    "from 1 up, or all",
		"runtime: containr":                              `did you mean "container"`,
		"health: {http: healthz}":                        "a path such as",
		"health: {http: /a%zz}":                          "a path such as",
		"health: {http: /, exec: [true]}":                "one of http, tcp and exec",
		"env: {PORT: 80}":                                "sets this variable itself",
		"env: {A=B: c}":                                  "a variable's name",
		"rollout: {deadline: 300}":                       "not a duration",
		"rollout: {maxUnavailable: 0}":                   "at least 1",
		"hooks: {beforeRollout: ./migrate}":              "a list such as",
		"rollout: {maxUnavailable: 101%}":                "up to 100%",
		"rollout: {maxUnavailable: 0%}":                  "at least 1",
		"rollout: {maxUnavailable: -5}":                  "such as 25%",
		"stop: {signal: SIGNOPE}":                        "expected a signal",
		"stop: {grace: 2h}":                              "up to 1h",
		"files: {../x: {text: a}}":                       "expected a name",
		"files: {/etc/x: {text: a}}":                     "only a container",
		"files: {a: {text: a}, a/b: {text: b}}":          "which is a file",
		"files: {a: {file: absent}}":                     "no such file",
		"files: {a: {file: app.yaml, text: a}}":          "not both",
		"volumes: [{host: data}]":                        "an absolute path",
		"volumes: [{host: /mnt/a, path: /a}]":            "only a container",
		"devices: [ttyS0]":                               "such as /dev/",
		"capabilities: [NET_RAWW]":                       `did you mean "NET_RAW"`,
		"user: root":                                     "only a container",
		"port: 70000":                                    "1 to 65535",
		"resources: {memory: 512}":                       "such as 512MiB",
		"needs: {web: 1}":                                "cannot wait for itself",
		"discover: [../x]":                               "needs a name",
		"overrides: [{replicas: 2}]":                     "which clusters",
		"overrides: [{clusters: [a], env: {PORT: 1}}]":   "overrides[0].env.PORT",
		"secrets: {KEY: hunter2}":                        "spec.secrets.KEY",
		"secrets: {KEY: {env: LODESTAR_TEST_NEVER_SET}}": "is not set",
		"secrets: {KEY: {file: absent}}":                 "no such file",
	} {
		_, err := readApp(t, leastApp+"  "+line+"\n")
		if err == nil || !strings.Contains(err.Error(), "app.yaml:5:") || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v, want line 5 and %q", line, err, want)
		}
		if coded, ok := errors.AsType[*yamlfile.Error](err); !ok || coded.ExitCode() != exit.BadInput {
			t.Errorf("%s: %v is not bad input", line, err)
		}
	}
	if _, err := readApp(t, leastApp+"  env: {A: "+strings.Repeat("x", spec.MaxAppSize)+"}\n"); err == nil {
		t.Error("a spec over the limit was read")
	}
}

func TestAKubernetesAppSaysTheRestInItsManifests(t *testing.T) {
	const least = "metadata: {name: web}\nspec:\n  runtime: kubernetes\n"
	if _, err := readApp(t, least); err != nil {
		t.Error(err)
	}
	for _, line := range []string{"command: [a]", "replicas: all", "health: {http: /}", "hooks: {beforeRollout: [a]}", "resources: {cpu: 1}", "overrides: [{clusters: [a], replicas: 2}]"} {
		if _, err := readApp(t, least+"  "+line+"\n"); err == nil || !strings.Contains(err.Error(), "app.yaml:4:") || !strings.Contains(err.Error(), "in its manifests") {
			t.Errorf("%s: got %v", line, err)
		}
	}
}

func TestSecretsAreReadAndBoundToTheirApp(t *testing.T) {
	t.Setenv("FROM_ENV", "one")
	file, err := readApp(t, leastApp+"  secrets: {A: {env: FROM_ENV}, B: {file: key}}\n", "key", "\ufefftwo \r\n")
	if want := (spec.Secrets{"A": "one", "B": "two "}); err != nil || !reflect.DeepEqual(file.Secrets, want) {
		t.Fatalf("got %q, %v", file.Secrets, err)
	}
	app := file.Spec.App
	app.Sealed, err = file.Secrets.Seal("web", func(label string, secret []byte) ([]byte, error) { return append([]byte(label), secret...), nil })
	if err != nil {
		t.Fatal(err)
	}
	unseal := func(label string, sealed []byte) ([]byte, error) {
		if secret, ok := bytes.CutPrefix(sealed, []byte(label)); ok {
			return secret, nil
		}
		return nil, errors.New("wrong label")
	}
	if opened, err := app.Unseal("web", unseal); err != nil || !reflect.DeepEqual(opened, file.Secrets) {
		t.Errorf("got %q, %v", opened, err)
	}
	if _, err := app.Unseal("other", unseal); err == nil {
		t.Error("another app opened them")
	}
}

func FuzzAppFile(f *testing.F) {
	f.Add([]byte(fullApp))
	f.Fuzz(func(t *testing.T, data []byte) {
		file := spec.AppFile{APIVersion: "lodestar/v1", Kind: "App"}
		file.Spec.App = spec.DefaultApp()
		if _, err := yamlfile.Parse("app.yaml", data, &file); err != nil {
			return
		}
		carried, err := wire.Decode[spec.App](wire.Encode(file.Spec.App))
		if err := errors.Join(err, carried.Validate()); err != nil {
			t.Errorf("a valid app does not survive the wire: %v", err)
		}
	})
}
