package contact

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileSize bounds a plan file. It holds about a million contacts.
const MaxFileSize = 128 << 20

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

// Parse reads a plan file: ION's text form, HDTN's JSON, or CSV. Relative times
// count from epoch. Every error is a *ParseError that carries name.
func Parse(name string, data []byte, epoch time.Time) (*Plan, error) {
	file, err := ParseFor(nil, name, data, epoch)
	return file.Plan, err
}

// File is what a plan file says.
type File struct {
	*Plan
	// Relative is set if any of its times counts from the epoch.
	Relative bool
}

// origin is the time that relative ones count from. It notes whether any has.
type origin struct {
	at   time.Time
	used bool
}

func (o *origin) plus(seconds float64) time.Time {
	at := secondsAfter(o.at, seconds)
	o.used = o.used || at.Before(Forever)
	return at
}

// ParseFor is Parse for a fleet, whose sites a CSV file may name.
func ParseFor(sites map[string]Node, name string, data []byte, epoch time.Time) (File, error) {
	from := &origin{at: epoch}
	plan, err := parse(sites, name, data, from)
	if err != nil {
		err.File = name
		return File{}, err
	}
	return File{plan, from.used}, nil
}

func parse(sites map[string]Node, name string, data []byte, epoch *origin) (*Plan, *ParseError) {
	if len(data) > MaxFileSize {
		return nil, &ParseError{Cause: fmt.Errorf("a plan file may hold at most %d MiB", MaxFileSize>>20)}
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	if err != nil {
		return nil, &ParseError{Cause: err}
	}
	if bytes.ContainsRune(text, '\r') {
		text = bytes.ReplaceAll(bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), []byte("\r"), []byte("\n"))
	}
	var contacts []located
	var metered []Link
	var mistake *ParseError
	hasCells := true
	switch t, isTable, err := findTable(text); {
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")):
		contacts, metered, mistake = readHDTN(text, epoch)
	case err != nil:
		mistake = &ParseError{Line: t.line, Cause: err}
	case isTable:
		contacts, metered, mistake = t.read(epoch, sites)
	case strings.EqualFold(path.Ext(name), ".csv"):
		mistake = &ParseError{Cause: fmt.Errorf("no header names the columns; begin with %s", strings.Join(columnNames[:meteredColumn], ","))}
	default:
		contacts, metered, mistake = readION(text, epoch)
		hasCells = false
	}
	if mistake != nil {
		return nil, mistake
	}
	marks := marksIn(text, hasCells)
	adds := hasAddsMark(marks)
	if len(contacts) == 0 && !adds {
		return nil, &ParseError{Cause: ErrNoContacts}
	}

	period, err := readPeriod(marks)
	if err != nil {
		return nil, &ParseError{Cause: err}
	}
	s := Schedule{Period: period, Metered: metered, Contacts: make([]Contact, 0, len(contacts))}
	for _, c := range contacts {
		s.Contacts = append(s.Contacts, c.Contact)
	}
	plan, err := planOf(s)
	if err != nil {
		return nil, &ParseError{Line: lineOf(err, contacts), Cause: err}
	}
	plan.adds = adds
	if plan.copied, err = readCopy(marks); err != nil {
		return nil, &ParseError{Cause: err}
	}
	return plan, nil
}

// withoutRepeats keeps the first of the contacts that are the same in every way.
func withoutRepeats(contacts []located) []located {
	// Few contacts start before the last of their link has ended, and only those can be repeats.
	ends, doubtful := map[Link]time.Time{}, map[Link]bool{}
	for _, c := range contacts {
		if c.Start.Before(ends[c.Link()]) {
			doubtful[c.Link()] = true
		}
		ends[c.Link()] = c.End
	}
	if len(doubtful) == 0 {
		return contacts
	}
	seen := map[Contact]bool{}
	return slices.DeleteFunc(contacts, func(c located) bool {
		if !doubtful[c.Link()] {
			return false
		}
		repeat := seen[c.normal()]
		seen[c.normal()] = true
		return repeat
	})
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

// ErrNoContacts refuses an empty file. A fleet that has bearers may do without contacts.
var ErrNoContacts = errors.New("the plan has no contacts")
