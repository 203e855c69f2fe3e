package yamlfile_test

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"lodestar/internal/exit"
	"lodestar/internal/units"
	"lodestar/internal/yamlfile"
)

type part struct {
	Name  string     `yaml:"name"`
	Quota units.Size `yaml:"quota"`
}

type sample struct {
	Replicas int               `yaml:"replicas"`
	Required bool              `yaml:"required"`
	Deadline time.Duration     `yaml:"deadline"`
	Env      map[string]string `yaml:"env"`
	Command  []string          `yaml:"command"`
	Parts    []part            `yaml:"parts"`
}

func (s sample) Validate() error {
	for i, part := range s.Parts {
		if part.Quota == 0 {
			return yamlfile.Field(fmt.Sprintf("parts[%d].quota", i), "it is needed")
		}
	}
	return nil
}

const clean = `# a comment
replicas: 2
required: true
deadline: 1h 30m
env: {A: 1.10, B: 010, C: no, D: "null", E: null, F: 2024-01-02}
command:
  - |
    two
    lines
parts:
  - &first {name: a, quota: 4 GiB}
  - <<: *first
    name: b
`

func TestEveryWayOfSavingGivesTheSameResult(t *testing.T) {
	want := sample{
		Replicas: 2, Required: true, Deadline: 90 * time.Minute, Command: []string{"two\nlines\n"},
		Env:   map[string]string{"A": "1.10", "B": "010", "C": "no", "D": "null", "E": "null", "F": "2024-01-02"},
		Parts: []part{{"a", 4 << 30}, {"b", 4 << 30}},
	}
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string]string{
		"clean": clean, "BOM": "\uFEFF" + clean, "CRLF": strings.ReplaceAll(clean, "\n", "\r\n"), "UTF-16": utf16,
		"markers": "%YAML 1.2\n---\n" + clean + "...\n", "trailing marker": clean + "---\n# nothing\n",
	} {
		var got sample
		if _, err := yamlfile.Parse("f.yaml", []byte(text), &got); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestMistakesNameFileLineAndCause(t *testing.T) {
	for text, want := range map[string]string{
		"replicas: 1\nreplcas: 2":               `f.yaml:2: unknown key "replcas"; did you mean "replicas"?`,
		"parts:\n- zebra: 1":                    `f.yaml:2: parts[0]: unknown key "zebra"; the keys here are name, quota`,
		"\n\nreplicas: two":                     `f.yaml:3: replicas: expected a whole number, not "two"`,
		"deadline: 30":                          `f.yaml:1: deadline: "30" is not a duration`,
		"command: ./run":                        `f.yaml:1: command: expected a list`,
		"parts:\n- {quota: 1kB}\n- {name: b}":   `f.yaml:3: parts[1].quota: it is needed`,
		"parts:\n- {quota: 4 gigs}":             `f.yaml:2: parts[0].quota: "4 gigs" is not a size`,
		"replicas: 1\nreplicas: 2":              `f.yaml:2: mapping key "replicas" already defined`,
		"replicas: 1\n---\nreplicas: 2":         `f.yaml:3: a second document`,
		"env:\n  A: caf\xe9":                    `f.yaml:2: this is not UTF-8`,
		"env: &a\n  <<: *a":                     `<< is nested`,
		"command: " + strings.Repeat("[", 9999): `f.yaml:1: more than 500 brackets`,
		"env: {A:\u00a0b}":                      `f.yaml:1: env.A: a no-break space`,
		"replicas:\u00a01\nrequired: true":      `line 1 has a no-break space`,
		"# nothing":                             `f.yaml: the file is empty`,
	} {
		_, err := yamlfile.Parse("f.yaml", []byte(text), new(sample))
		if err == nil || !strings.Contains(err.Error(), want) || exit.CodeOf(err) != exit.BadInput {
			t.Errorf("%.40q: got %v, want %s", text, err, want)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(clean))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := yamlfile.Parse("f.yaml", data, new(sample)); err != nil && exit.CodeOf(err) != exit.BadInput {
			t.Fatalf("%v is not an error of input", err)
		}
	})
}
