package logbook

import (
	"strings"
	"unicode"
)

// Shape is equal for lines that differ only in words with a digit in them, such as times, counts and ids.
func Shape(line string) string {
	var shape strings.Builder
	apart := func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r) }
	for line != "" {
		word := len(line)
		if end := strings.IndexFunc(line, apart); end >= 0 {
			word = max(1, end)
		}
		// A part of an id may happen to have only hexadecimal letters.
		if isHex := word >= 4 && strings.Trim(line[:word], "abcdefABCDEF") == ""; isHex || strings.ContainsAny(line[:word], "0123456789") {
			shape.WriteByte('0')
		} else {
			shape.WriteString(line[:word])
		}
		line = line[word:]
	}
	return shape.String()
}
