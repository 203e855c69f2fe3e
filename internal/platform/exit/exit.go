// Package exit maps errors to the command line's exit codes.
package exit

import (
	"errors"
	"fmt"
)

// Code is a process's exit status. The numbers are a public interface.
type Code int

// The exit codes.
const (
	Done     Code = 0
	Error    Code = 1
	BadInput Code = 2 // usage, or a file that a user wrote
	Refused  Code = 3 // quota, permission or a condition
	Failed   Code = 4 // the generation failed
	TimedOut Code = 5
)

// Coder is an error that knows its exit code.
type Coder interface {
	error
	ExitCode() Code
}

type coded struct {
	error
	code Code
}

func (c coded) ExitCode() Code { return c.code }
func (c coded) Unwrap() error  { return c.error }

// Wrap gives err this code. It returns nil for nil.
func (c Code) Wrap(err error) error {
	if err == nil {
		return nil
	}
	return coded{err, c}
}

// Errorf is fmt.Errorf for an error with this code.
func (c Code) Errorf(format string, args ...any) error { return c.Wrap(fmt.Errorf(format, args...)) }

// CodeOf is the code of the outermost Coder in err's chain, or else Error.
func CodeOf(err error) Code {
	if err == nil {
		return Done
	}
	if coder, ok := errors.AsType[Coder](err); ok {
		return coder.ExitCode()
	}
	return Error
}
