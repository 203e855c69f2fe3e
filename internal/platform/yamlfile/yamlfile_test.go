package yamlfile_test

import (
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"lodestar/internal/platform/exit"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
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
		"replicas: 1\nreplcas: 2":                               `f.yaml:2: unknown key "replcas"; did you mean "replicas"?`,
		"parts:\n- zebra: 1":                                    `f.yaml:2: parts[0]: unknown key "zebra"; the keys here are name, quota`,
		"\n\nreplicas: two":                                     `f.yaml:3: replicas: expected a whole number, not "two"`,
		"deadline: 30":                                          `f.yaml:1: deadline: "30" is not a duration`,
		"command: ./run":                                        `f.yaml:1: command: expected a list`,
		"parts:\n- {quota: 1kB}\n- {name: b}":                   `f.yaml:3: parts[1].quota: it is needed`,
		"parts:\n- {quota: 4 gigs}":                             `f.yaml:2: parts[0].quota: "4 gigs" is not a size`,
		"replicas: 1\nreplicas: 2":                              `f.yaml:2: mapping key "replicas" already defined`,
		"replicas: 1\n---\nreplicas: 2":                         `f.yaml:3: a second document`,
		"env:\n  A: caf\xe9":                                    `f.yaml:2: this is not UTF-8`,
		"env: &a\n  <<: *a":                                     `<< is nested`,
		"command: " + strings.Repeat("[", 9999):                 `f.yaml:1: exceeded max depth of 500`,
		"env: {A:\u00a0b}":                                      `f.yaml:1: env.A: a no-break space`,
		"replicas:\u00a01\nrequired: true":                      `line 1 has a no-break space`,
		"env:\n  A: \"a\u0085b\"":                               `f.yaml:2: it has a control character`,
		"env: {A: {{name}}}":                                    `f.yaml:1: env.A: expected a single value`,
		"command: [a,\n  b\nreplicas: 1":                        `that begins on line 1`,
		"env:\n\tA: b":                                          `f.yaml:2: a tab indents this line`,
		"command: [é, @b]":                                      `f.yaml:1: '@' cannot begin`,
		"command: [rm, *.log]":                                  `f.yaml:1: this * refers to nothing`,
		"command: [ls, *]":                                      `f.yaml:1: this * refers to nothing`,
		"env:\n  A: !important":                                 `f.yaml:2: env.A: YAML drops a word`,
		"env:\n  A: &pass":                                      `f.yaml:2: env.A: YAML drops a word`,
		"command:\n- ! grep a b":                                `f.yaml:2: command[0]: YAML drops a word`,
		"command: [-, -, -, -]\n#" + strings.Repeat("x", 7<<20): `f.yaml:1: '-' cannot begin`,
		"# nothing":                                             `f.yaml: the file is empty`,
	} {
		_, err := yamlfile.Parse("f.yaml", []byte(text), new(sample))
		if err == nil || !strings.Contains(err.Error(), want) || exit.CodeOf(err) != exit.BadInput {
			t.Errorf("%.40q: got %v, want %s", text, err, want)
		}
	}
}

func TestTextIsReadAsItWasTyped(t *testing.T) {
	for text, want := range map[string][]string{
		"command: [cat, -, é, -]":                 {"cat", "-", "é", "-"},
		"command: [curl, http://a:80/?b=c, :80]":  {"curl", "http://a:80/?b=c", ":80"},
		`command: ["it\'s", "\\'", "a\/b"]# note`: {"it's", `\'`, "a/b"},
		`{"command": ["\ud83d\ude00"]}`:           {"😀"},
		"command:\n- a\tb":                        {"a\tb"},
		"command:\n- >-\n  a\n  b\n\n  c":         {"a b\nc"},
	} {
		var got sample
		if _, err := yamlfile.Parse("f.yaml", []byte(text), &got); err != nil || !reflect.DeepEqual(got.Command, want) {
			t.Errorf("%q: got %q, %v", text, got.Command, err)
		}
	}
	var got sample
	_, err := yamlfile.Parse("f.yaml", []byte(`{replicas:2, env: {A:"1", B:b:c, C}}`), &got)
	if want := (sample{Replicas: 2, Env: map[string]string{"A": "1", "B": "b:c", "C": ""}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("without spaces after colons: got %+v, %v", got, err)
	}
}

func TestWhatIsWrittenReadsBackTheSameByEitherRules(t *testing.T) {
	texts := []string{"", "yes", "n", "Off", "010", "1.10", "1e3", "null", "~", "2027-01-05", "1:30", "<<", "- a", "a: b", " a", "a\n", "\n a\n\n", "a\tb", "\x1b\u0085\u2028\u00a0", "\u00a0a", "\ufeff", "😀"}
	given := map[string]any{"command": texts, "replicas": 1 << 62, "env": map[string]string{"y": "", "<<": "", "1": ""}}
	asJSON, _ := json.Marshal(given)
	written, err := yamlfile.FromJSON(asJSON)
	if err != nil {
		t.Fatal(err)
	}
	var got sample
	if _, err := yamlfile.Parse("f.yaml", written, &got); err != nil || !reflect.DeepEqual(got, sample{Replicas: 1 << 62, Command: texts, Env: given["env"].(map[string]string)}) {
		t.Errorf("%s\ngave %+v, %v", written, got, err)
	}
	if again, err := yamlfile.AsJSON(written); err != nil || string(again[0]) != string(asJSON) {
		t.Errorf("%s\ngave %s, %v", written, again, err)
	}
}

func TestAliasesCannotExpandWithoutBound(t *testing.T) {
	bomb := "a0: &a0 [x, x]\n"
	for i := range 40 {
		bomb += fmt.Sprintf("a%d: &a%[1]d [*a%d, *a%[2]d]\n", i+1, i)
	}
	long := "command: [&a " + strings.Repeat("x", 1<<16) + strings.Repeat(", *a", 200) + "]\n"
	if _, err := yamlfile.Parse("f.yaml", []byte(strings.Replace(long, "]", strings.Repeat(", *a", 200)+"]", 1)), new(sample)); err == nil {
		t.Error("a long text was copied without bound")
	}
	for text, want := range map[string]string{bomb: "stand for more than", long + "---\n" + long: "stand for more than", "a: &a [*a]": "500 deep"} {
		if _, err := yamlfile.AsJSON([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.20q: got %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(clean))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = yamlfile.AsJSON(data)
		if _, err := yamlfile.Parse("f.yaml", data, new(sample)); err != nil && exit.CodeOf(err) != exit.BadInput {
			t.Fatalf("%v is not an error of input", err)
		}
	})
}
