package yamlfile

import (
	"encoding/json"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v4"
)

// mends are the forms that the parser refuses, though they have one meaning,
// kubectl or an earlier Lodestar reads them, and so users' files have them.
// Each applies only where the parser stopped, so none changes a valid file.
var mends = []struct {
	complaint string
	before    int // the characters of the form that come before that place
	form      *regexp.Regexp
	mended    func(form string) string
}{
	{noToken, 0, regexp.MustCompile(`^-[,\]}]`), func(form string) string { return `"-"` + form[1:] }},
	{"without preceding whitespace", 0, regexp.MustCompile(`^#`), func(string) string { return " #" }},
	{"unknown escape", 0, regexp.MustCompile(`^\\'`), func(string) string { return "'" }},
	{"incompatible YAML", 0, regexp.MustCompile(`^%YAML +1\.2`), func(string) string { return "%YAML 1.1" }},
	// JSON writes a character beyond 16 bits as two escapes.
	{"invalid Unicode", len(`\u`), regexp.MustCompile(`^(?i)\\ud[89ab][0-9a-f]{2}\\ud[c-f][0-9a-f]{2}`), func(form string) (char string) {
		_ = json.Unmarshal([]byte(`"`+form+`"`), &char) // the form is valid JSON
		return char
	}},
}

// mend rewrites the text where the parser stopped, if it has one of those forms.
func mend(text string, syntax *yaml.LoadError) (_ string, ok bool) {
	for _, m := range mends {
		if !strings.Contains(syntax.Message, m.complaint) {
			continue
		}
		chars := []rune(text)
		at := min(max(0, syntax.Mark.Index-m.before), len(chars))
		head, tail := string(chars[:at]), string(chars[at:])
		if form := m.form.FindString(tail); form != "" {
			return head + m.mended(form) + tail[len(form):], true
		}
	}
	return text, false
}

// mendFlow reads {port:80} as {port: 80}. To YAML it is a key without a value.
func mendFlow(mapping *yaml.Node) {
	for key, value := range entries(mapping) {
		name, rest, found := strings.Cut(key.Value, ":")
		if !found || mapping.Style&yaml.FlowStyle == 0 || !isPlain(key) || !isAbsent(value) {
			continue
		}
		if tops, err := parse(rest); err == nil && len(tops) == 1 {
			key.Value, *value = name, *tops[0]
			value.Line = key.Line
		}
	}
}
