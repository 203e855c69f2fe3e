package contact

import (
	"bytes"
	"regexp"
)

var (
	startsWithMark = regexp.MustCompile(`^(?i:` + RepeatMark + `|` + AddsMark + `|#copy\b)`)
	// markedPart runs from a # to the end of its cell or string. A tab ends a cell, unless a mark's value follows it.
	markedPart = regexp.MustCompile(`#(?:[^,;"\t\n]|\t+\d)*`)
)

// marksIn gives the marks that speak of a whole file, one to a line. A # that begins no
// mark begins a comment. That takes the rest of its cell, or of a line that it begins.
func marksIn(text []byte) (marks []byte) {
	for line := range bytes.Lines(text) {
		at := bytes.IndexByte(line, '#')
		if at < 0 || len(bytes.TrimSpace(line[:at])) == 0 && !startsWithMark.Match(line[at:]) {
			continue
		}
		for _, part := range markedPart.FindAll(line, -1) {
			for word := range bytes.SplitSeq(part[1:], []byte("#")) {
				mark := append([]byte("#"), word...)
				if !startsWithMark.Match(mark) {
					break
				}
				marks = append(append(marks, bytes.ToLower(mark)...), '\n')
			}
		}
	}
	return marks
}
