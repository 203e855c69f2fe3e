package yamlfile

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/agnivade/levenshtein"
)

// maxNesting bounds open brackets, which cost the parser quadratic time.
const maxNesting = 500

// checkText refuses what the parser would mangle or be slow on.
func checkText(text string) error {
	number, depth := 0, 0
	for line := range strings.Lines(text) {
		number++
		if !utf8.ValidString(line) || strings.ContainsRune(line, 0) {
			return &Error{Line: number, Cause: "this is not UTF-8 text; save the file as UTF-8"}
		}
		for _, char := range line {
			switch char {
			case '[', '{':
				depth++
			case ']', '}':
				depth = max(0, depth-1)
			}
			if depth > maxNesting {
				return &Error{Line: number, Cause: fmt.Sprintf("more than %d brackets are open", maxNesting)}
			}
		}
	}
	return nil
}

// noBreakSpace comes with text copied from a web page. It looks like a space, and is none to YAML.
const noBreakSpace = "\u00a0"

// noBreakHint adds to a syntax error, which the parser may place on another line.
func noBreakHint(text string) string {
	before, _, found := strings.Cut(text, noBreakSpace)
	if !found {
		return ""
	}
	return fmt.Sprintf("; line %d has a no-break space, which YAML does not take for a space", strings.Count(before, "\n")+1)
}

// Nearest is the choice that word is most likely a misspelling of.
func Nearest(word string, choices []string) (nearest string, ok bool) {
	const longest = 100
	if len(word) > longest {
		return "", false
	}
	best := max(2, len(word)/3) + 1
	for _, choice := range choices {
		if distance := levenshtein.ComputeDistance(strings.ToLower(word), strings.ToLower(choice)); distance < best {
			nearest, best, ok = choice, distance, true
		}
	}
	return nearest, ok
}
