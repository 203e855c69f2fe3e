// Package yamlfile reads the YAML files that users write, and writes those that
// they read. No other package touches a YAML library.
//
// Every error names the file, the line and the cause. Unknown keys are
// refused. A scalar is read by the type that receives it, so text stays text:
// 1.10, 010 and no reach a string unchanged. Only AsJSON, which reads
// Kubernetes's files, follows other rules.
package yamlfile

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"

	"go.yaml.in/yaml/v4"

	"lodestar/internal/platform/exit"
)

// MaxSize bounds a file.
const MaxSize = 8 << 20

// Error is a mistake in a file.
type Error struct {
	File string
	Line int // 0 if unknown
	// Path names a field, as in "clusters[2].quota". It may be empty.
	Path  string
	Cause string
}

func (e *Error) Error() string {
	text := e.Cause
	if e.Path != "" {
		text = e.Path + ": " + text
	}
	switch {
	case e.Line > 0 && e.File == "":
		return fmt.Sprintf("line %d: %s", e.Line, text)
	case e.Line > 0:
		return fmt.Sprintf("%s:%d: %s", e.File, e.Line, text)
	case e.File != "":
		return e.File + ": " + text
	}
	return text
}

// ExitCode marks the error as one of input.
func (e *Error) ExitCode() exit.Code { return exit.BadInput }

// Field is an error about one field, for a Validate method to return. Read,
// Parse and Locate add the file and the field's line.
func Field(path, format string, args ...any) error {
	return &Error{Path: path, Cause: fmt.Sprintf(format, args...)}
}

// File remembers the line of each field of a file that was read.
type File struct {
	name  string
	lines map[string]int
}

// Locate points an error from Field at that field's line, or at its nearest
// parent's if it is missing. Other errors get only the file's name.
func (f *File) Locate(err error) error {
	if err == nil {
		return nil
	}
	located := Error{Cause: err.Error()}
	if field, ok := errors.AsType[*Error](err); ok {
		located = *field
	}
	located.File = f.name
	for path := located.Path; located.Line == 0 && path != ""; path = path[:max(0, strings.LastIndexAny(path, ".["))] {
		located.Line = f.lines[path]
	}
	if located.Path != "" {
		located.Line = max(1, located.Line)
	}
	return &located
}

// Small is a target whose file never needs many values, and is refused unparsed if it may have more.
type Small interface{ MostValues() int }

// Read is Parse for a file on disk.
func Read(path string, target any) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, exit.BadInput.Wrap(err)
	}
	defer file.Close()
	data, err := io.ReadAll(io.LimitReader(file, MaxSize+1))
	if err != nil {
		return nil, exit.BadInput.Wrap(err)
	}
	return Parse(path, data, target)
}

// Parse decodes one document into what target points at, by its fields' yaml
// tags. Fields that the document leaves out or null keep their values, so set
// defaults first. Scalars may go to a time.Duration or an
// encoding.TextUnmarshaler. If target has a method Validate() error, Parse
// calls it last, and a CheckVersion() error before that.
func Parse(name string, data []byte, target any) (*File, error) {
	file := &File{name: name, lines: map[string]int{}}
	body, err := parseDocument(data, target)
	if err == nil {
		decoder := decoder{aliases: aliasesOf(data), lines: file.lines}
		err = decoder.decode(body, reflect.ValueOf(target).Elem(), "")
	}
	if versioned, ok := target.(interface{ CheckVersion() error }); ok {
		// A newer version is the likely cause of any key that is not known.
		err = cmp.Or(versioned.CheckVersion(), err)
	}
	if validator, ok := target.(interface{ Validate() error }); ok && err == nil {
		err = validator.Validate()
	}
	return file, file.Locate(err)
}

// parseDocument gives the one document that is not empty.
func parseDocument(data []byte, target any) (*yaml.Node, error) {
	if len(data) > MaxSize {
		return nil, fmt.Errorf("the file is larger than %d MiB", MaxSize>>20)
	}
	text, err := Text(data)
	if err != nil {
		return nil, err
	}
	if small, ok := target.(Small); ok {
		if err := checkValues(text, small.MostValues()); err != nil {
			return nil, err
		}
	}
	tops, err := documents(text)
	if err != nil {
		return nil, err
	}
	var body *yaml.Node
	for _, document := range tops {
		switch {
		case isAbsent(document):
		case body != nil:
			return nil, &Error{Line: document.Line, Cause: "a second document begins here, and a file may hold only one"}
		default:
			body = document
		}
	}
	if body == nil {
		return nil, errors.New("the file is empty")
	}
	return body, nil
}
