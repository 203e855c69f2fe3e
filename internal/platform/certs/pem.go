package certs

import (
	"regexp"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// margin is what a mail program or an editor puts around a line, and the byte order mark of a file that was joined to another.
var margin = regexp.MustCompile(`(?m)^[>\t \x{a0}]+|[\t\r \x{a0}]+$|\x{feff}`)

var (
	blank = regexp.MustCompile(`\n\n+`)
	glued = regexp.MustCompile(`(.)(-----BEGIN )`)
)

// PlainPEM gives the text of a PEM file as it was written, though it has since been saved in UTF-16 or
// with a byte order mark, been indented, quoted or double-spaced, or been joined to one that lacks its last line break.
func PlainPEM(saved []byte) []byte {
	text, _, _ := transform.Bytes(unicode.BOMOverride(transform.Nop), saved) // what is not text holds no block
	text = blank.ReplaceAll(margin.ReplaceAll(text, nil), []byte("\n"))
	return glued.ReplaceAll(text, []byte("$1\n$2"))
}
