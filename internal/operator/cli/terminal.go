package cli

import (
	"encoding/json"
	"errors"
	"io"
	"slices"
)

// terminal is where a command reads and writes. Results go to out, and
// progress and warnings to err.
type terminal struct {
	in       io.Reader
	out, err io.Writer
	format   format
}

// json reports whether the user asked for -o json.
func (t *terminal) json() bool { return t.format == formatJSON }

// print writes a command's result: value under -o json, and otherwise whatever
// text writes.
func (t *terminal) print(value any, text func(w io.Writer)) error {
	if !t.json() {
		text(t.out)
		return nil
	}
	encoder := json.NewEncoder(t.out)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// format is the value of the -o flag.
type format string

const (
	formatText format = "text"
	formatJSON format = "json"
	// formatWide is text, with every column and no bound on a line's width.
	formatWide format = "wide"
)

func (f *format) String() string { return string(*f) }
func (f *format) Type() string   { return "format" }

func (f *format) Set(value string) error {
	if !slices.Contains([]format{formatText, formatJSON, formatWide}, format(value)) {
		return errors.New("it must be text or json, or wide")
	}
	*f = format(value)
	return nil
}
