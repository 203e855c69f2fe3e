package yamlfile_test

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"reflect"
	"strings"
	"testing"

	"lodestar/internal/platform/tooltest"
	"lodestar/internal/platform/yamlfile"
)

const manifests = `apiVersion: a.example/v1
kind: Widget
metadata: {name: scalars, labels: {a: b}}
booleans: [y, N, yes, No, ON, off, oFF, True, false, "yes", !!str no, !!bool on, ! on]
numbers: [0644, 0o644, 089, 0x1F, 0b101, 1_000, +1, -0, 1.10, 1.0, 1e3, .5, 9007199254740993, !!float 1, 1:30]
others: [~, null, Null, "", 2027-01-05, 2027-01-05T10:00:00Z, !!binary aGk=, =, -, "it\'s", "a"]# a note
keys: {on: a, 010: b, 1.10: c, 2027-01-05: d, "off": e, twice: 1, twice: 2}
--- # the second
apiVersion: a.example/v1
kind: Widget
metadata: {name: merges, labels: {a: b}}
first: &first {a: 1, b: 1}
second: &second {b: 2, c: 2}
alias: *first
below: {<<: *first, a: 3}
above: {a: 3, <<: *first}
list: {<<: [*first, *second]}
both:
  <<: *first
  <<: *second
quoted: {"<<": *first}
---
apiVersion: a.example/v1
kind: Widget
metadata: {name: text, labels: {a: b}}
tab: a	b
folded: >-
  a
  b

  c
kept: |+
  a

last: |
  ---
  no line end`

func TestAManifestMeansWhatItDoesToKubectl(t *testing.T) {
	kubectl := exec.CommandContext(t.Context(), tooltest.Path(t, "kubectl"), "label", "--local", "--overwrite", "-f", "-", "-o", "json", "a=b")
	kubectl.Env = []string{"HOME=" + t.TempDir()}
	kubectl.Stdin, kubectl.Stderr = strings.NewReader(manifests), os.Stderr
	printed, err := kubectl.Output()
	if err != nil {
		t.Fatal(err)
	}
	documents, err := yamlfile.AsJSON([]byte(manifests))
	if err != nil {
		t.Fatal(err)
	}
	got, want := objectsIn(t, bytes.Join(documents, nil)), objectsIn(t, printed)
	if len(want) != 3 || !reflect.DeepEqual(got, want) {
		t.Errorf("got\n%q\nbut kubectl reads\n%q", got, want)
	}
}

func objectsIn(t *testing.T, stream []byte) (objects []any) {
	decoder := json.NewDecoder(bytes.NewReader(stream))
	for decoder.UseNumber(); decoder.More(); {
		var object any
		if err := decoder.Decode(&object); err != nil {
			t.Fatal(err)
		}
		objects = append(objects, object)
	}
	return objects
}

func TestJSONKeepsTheSpacesAroundWhatYAMLTakesForALineBreak(t *testing.T) {
	const want = "a b \u2028 c \u2029 d"
	var got struct{ Text string }
	if err := yamlfile.DecodeAsJSON([]byte(`{"text": "`+want+`"}`), &got); err != nil || got.Text != want {
		t.Errorf("got %q: %v", got.Text, err)
	}
}
