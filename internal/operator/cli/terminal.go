package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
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
	return t.printJSON(value, "  ")
}

// printJSON writes a value, on one line if there is no indent. It also escapes
// what JSON allows raw, but a terminal would act on.
func (t *terminal) printJSON(value any, indent string) error {
	var encoded, escaped strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", indent)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	for _, r := range encoded.String() {
		if r != '\n' && drivesTerminal(r) {
			fmt.Fprintf(&escaped, `\u%04x`, r)
		} else {
			escaped.WriteRune(r)
		}
	}
	_, err := io.WriteString(t.out, escaped.String())
	return err
}

// output remembers that a write failed, since few of those who print look.
type output struct {
	io.Writer
	failure atomic.Pointer[error]
}

func (o *output) Write(data []byte) (int, error) {
	n, err := o.Writer.Write(data)
	if err != nil {
		o.failure.Store(&err)
	}
	return n, err
}

// lost is an error if any of the output was not written.
func (o *output) lost() error {
	if failure := o.failure.Load(); failure != nil {
		return fmt.Errorf("the command was carried out, but its output is lost: %w", *failure)
	}
	return nil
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
