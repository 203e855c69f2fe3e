package contact

import (
	"bytes"
	"regexp"
)

var (
	startsWithMark = regexp.MustCompile(`^(?i:` + RepeatMark + `|` + AddsMark + `|#copy\b)`)
	// markedCell runs from a # to the end of its cell or string. It goes on where a number follows, which may be a part of a period.
	markedCell = regexp.MustCompile(`#(?:[^,;"\t\n]|[,;\t][ \t]*\d)*`)
)

// marksIn gives the marks that speak of a whole file, one to a line. A # that begins no mark begins
// a comment. That takes the rest of its line, or only of its cell if it follows another in a file that has cells.
func marksIn(text []byte, hasCells bool) (marks []byte) {
	for line := range bytes.Lines(text) {
		at := bytes.IndexByte(line, '#')
		beginsComment := at >= 0 && (!hasCells || len(bytes.TrimSpace(line[:at])) == 0) && !startsWithMark.Match(line[at:])
		if at < 0 || beginsComment {
			continue
		}
		for _, cell := range markedCell.FindAll(line, -1) {
			for word := range bytes.SplitSeq(cell[1:], []byte("#")) {
				mark := append([]byte("#"), word...)
				if !startsWithMark.Match(mark) {
					break
				}
				marks = append(append(marks, bytes.ToLower(mark)...), '\n')
			}
			if !hasCells {
				break
			}
		}
	}
	return marks
}
