package yamlfile

import (
	"strings"

	"github.com/agnivade/levenshtein"
)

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
