package contact

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileSize bounds a plan file. It holds about half a million contacts.
const MaxFileSize = 64 << 20

// ParseError is a mistake in a plan file.
type ParseError struct {
	File  string
	Line  int // from 1; 0 if no one line is at fault
	Cause error
}

func (e *ParseError) Error() string {
	if e.Line == 0 {
		return fmt.Sprintf("%s: %v", e.File, e.Cause)
	}
	return fmt.Sprintf("%s:%d: %v", e.File, e.Line, e.Cause)
}

func (e *ParseError) Unwrap() error { return e.Cause }

// located is a contact and the line that declared it.
type located struct {
	Contact
	line int
}

// Parse reads a plan file, in ION's text form or as HDTN's JSON. Relative times
// count from epoch. Every error is a *ParseError that carries name.
func Parse(name string, data []byte, epoch time.Time) (*Plan, error) {
	plan, err := parse(data, epoch)
	if err != nil {
		err.File = name
		return nil, err
	}
	return plan, nil
}

func parse(data []byte, epoch time.Time) (*Plan, *ParseError) {
	if len(data) > MaxFileSize {
		return nil, &ParseError{Cause: fmt.Errorf("a plan file may hold at most %d MiB", MaxFileSize>>20)}
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, &ParseError{Cause: err}
	}
	read := readION
	if bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		read = readHDTN
	}
	contacts, metered, mistake := read(text, epoch)
	if mistake != nil {
		return nil, mistake
	}
	if len(contacts) == 0 {
		return nil, &ParseError{Cause: errors.New("the plan has no contacts")}
	}

	s := Schedule{Metered: metered}
	for _, c := range contacts {
		s.Contacts = append(s.Contacts, c.Contact)
	}
	plan, err := NewPlan(s)
	if err != nil {
		return nil, &ParseError{Line: lineOf(err, contacts), Cause: err}
	}
	return plan, nil
}

func lineOf(err error, contacts []located) (line int) {
	if invalid, ok := errors.AsType[*invalidContact](err); ok {
		for _, c := range contacts {
			if c.normal() == invalid.contact {
				line = c.line
			}
		}
	}
	return line
}

// secondsAfter adds seconds to a time. Files say "always" with a huge number,
// so the result stops at Forever.
func secondsAfter(t time.Time, seconds float64) time.Time {
	if seconds >= Forever.Sub(t).Seconds() {
		return Forever
	}
	return t.Add(time.Duration(seconds * float64(time.Second)).Round(time.Millisecond))
}

// delayOf converts seconds, leaving one that is out of range for NewPlan to refuse.
func delayOf(seconds float64) time.Duration {
	return time.Duration(min(seconds, 2*MaxDelay.Seconds()) * float64(time.Second)).Round(time.Millisecond)
}
