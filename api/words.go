package api

import (
	"path"
	"slices"
	"strings"
)

// Words is a filter as people type it, in either case.
type Words []string

// WordsOf splits a filter at spaces and commas.
func WordsOf(filter string) Words {
	return strings.Fields(strings.ReplaceAll(strings.ToLower(filter), ",", " "))
}

// Match reports whether any word is part of a text, or is a pattern, with * or ?, for the whole of it.
func (w Words) Match(text string) bool {
	return slices.ContainsFunc(w, func(word string) bool {
		if strings.ContainsAny(word, "*?") {
			return isWhole(word, text)
		}
		return strings.Contains(strings.ToLower(text), word)
	})
}

// MatchApp goes by an app's name or its team, and takes team=nav for that team alone. No words match every app.
func (w Words) MatchApp(name, team string) bool {
	return len(w) == 0 || slices.ContainsFunc(w, func(word string) bool {
		if wanted, ofTeam := strings.CutPrefix(word, "team="); ofTeam {
			return isWhole(wanted, team)
		}
		return Words{word}.Match(name) || team != "" && Words{word}.Match(team)
	})
}

// literal makes path.Match take only * and ? for more than they are, and lets those pass a slash.
var literal = strings.NewReplacer(`\`, `\\`, `[`, `\[`, "/", "\x00")

func isWhole(pattern, text string) bool {
	matched, _ := path.Match(literal.Replace(pattern), strings.ReplaceAll(strings.ToLower(text), "/", "\x00"))
	return matched
}
