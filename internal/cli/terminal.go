package cli

import (
	"encoding/json"
	"errors"
	"io"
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
)

func (f *format) String() string { return string(*f) }
func (f *format) Type() string   { return "format" }

func (f *format) Set(value string) error {
	if format(value) != formatText && format(value) != formatJSON {
		return errors.New("it must be text or json")
	}
	*f = format(value)
	return nil
}
