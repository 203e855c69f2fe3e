package order

import "strings"

// longestProblem leaves room in one message for those of many slots.
const longestProblem = 4 << 10

// Brief makes any text fit to send and to store. An error may quote an app's
// output, or the name of a file, and so have any length and any bytes.
func Brief(text string) string { return Truncate(strings.ToValidUTF8(text, "?"), longestProblem) }

// Truncate cuts a text in its middle: an error begins with what failed, and ends with why.
func Truncate(text string, limit int) string {
	const gap = " … "
	if len(text) > limit {
		half := (limit - len(gap)) / 2
		text = text[:half] + gap + text[len(text)-half:]
	}
	return strings.ToValidUTF8(text, "")
}
