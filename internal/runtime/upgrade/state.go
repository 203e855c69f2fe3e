// Package upgrade lets a node replace its own program, and go
// back unaided if the new one does not work.
//
// The installed program is never changed. At each start it hands over to the
// newest program that has proved itself. A candidate proves itself as a child
// of the program before it, so going back depends on no new code.
//
// It decides when a node changes its program, and never which generation a site
// runs: that follows any app's rules. Only boot.go, guard.go, hang.go, dir.go and
// serve.go touch the computer, so the simulator runs all the rest.
package upgrade

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/wire"
)

// program is one build of Lodestar. The zero program is the installed one.
type program struct {
	Release digest.Sum `cbor:"1,keyasint,omitzero"`
	// File is relative to the release, and Sum is the hash of its bytes.
	File string     `cbor:"2,keyasint,omitempty"`
	Sum  digest.Sum `cbor:"3,keyasint,omitzero"`
	// Steadies is set if it says when it has lasted, as release 1.0 does not.
	Steadies bool `cbor:"4,keyasint,omitempty"`
}

// name is empty for the installed program.
func (p program) name() string {
	if p.Release.IsZero() {
		return ""
	}
	return p.Release.String()
}

// trial is a program that must prove itself. Its durations are wall time.
type trial struct {
	Program    program       `cbor:"1,keyasint"`
	Generation uint64        `cbor:"2,keyasint"`
	MinHealthy time.Duration `cbor:"3,keyasint"`
	Deadline   time.Duration `cbor:"4,keyasint"`
	// Attempts counts those that were begun. One that a power cut ends has no verdict.
	Attempts int `cbor:"5,keyasint,omitempty"`
	// Level is the site's. A program below it could not read its next intent.
	Level level.Level `cbor:"21,keyasint,omitempty"`
}

// Failure is why a release did not work here. It is tried again under a
// newer generation, or after a rest if the site goes on wanting it.
type Failure struct {
	Release    digest.Sum `cbor:"1,keyasint,omitzero" json:"release"`
	Generation uint64     `cbor:"2,keyasint" json:"generation"`
	Problem    string     `cbor:"3,keyasint" json:"problem"`
	// Output is the end of what the program printed.
	Output []byte `cbor:"4,keyasint,omitempty" json:"output,omitempty"`
	// Repeats counts the failures before it, of the same release and generation.
	Repeats int `cbor:"5,keyasint,omitempty" json:"-"`
}

func (f *Failure) bars(release digest.Sum, generation uint64) bool {
	return f != nil && f.Release == release && f.Generation >= generation
}

// state is read by programs that are years apart, so fields are only added.
type state struct {
	Current  program  `cbor:"1,keyasint,omitzero"`
	Previous program  `cbor:"2,keyasint,omitzero"`
	Trial    *trial   `cbor:"3,keyasint,omitempty"`
	Failure  *Failure `cbor:"4,keyasint,omitempty"`
	// Generation is the one under which Current proved itself.
	Generation uint64 `cbor:"5,keyasint,omitempty"`
	// Starts counts those of Current since one lasted. Spare runs after too many.
	Starts int     `cbor:"6,keyasint,omitempty"`
	Spare  program `cbor:"7,keyasint,omitzero"`
	// Hangs counts those of either program since a start lasted.
	Hangs int `cbor:"8,keyasint,omitempty"`
	// Relapses counts the hangs in a row that came after Current had lasted, but within a day.
	Relapses int `cbor:"9,keyasint,omitempty"`
	// Ran is the wall time for which Current has run since the last of them, over all its starts.
	Ran time.Duration `cbor:"10,keyasint,omitempty"`
}

func (s *state) fail(failure Failure) {
	if s.Failure.bars(failure.Release, failure.Generation) {
		failure.Repeats = s.Failure.Repeats + 1
	}
	s.Failure = &failure
}

// The small files of a Disk.
const (
	stateFile    = "state"
	progressFile = "course"
	instanceFile = "instance"
	startsFile   = "starts"
	fileFormat   = 1
)

// Disk is where a node keeps its programs. Its methods may block.
type Disk interface {
	// Read gives a small file, or fs.ErrNotExist.
	Read(name string) ([]byte, error)
	// Write replaces a small file, whole and durably.
	Write(name string, data []byte) error
	// Hash makes one file of an installed release durable, and returns its hash.
	Hash(release digest.Sum, file string) (digest.Sum, error)
	// Sweep deletes every installed release but some.
	Sweep(keep []digest.Sum) error
}

// envelope wraps each small file of this package.
type envelope struct {
	_      struct{} `cbor:",toarray"`
	Format uint8
	Sum    digest.Sum
	Body   []byte
}

func (e envelope) sum() digest.Sum { return digest.Of(append([]byte{e.Format}, e.Body...)) }

// load gives the zero T for a file that is missing or damaged: the node then
// runs the installed program, and upgrades again.
func load[T any](disk Disk, name string) (value T, err error) {
	data, err := disk.Read(name)
	if errors.Is(err, fs.ErrNotExist) {
		return value, nil
	} else if err != nil {
		return value, err
	}
	outer, err := wire.Decode[envelope](data)
	if err != nil || outer.Sum != outer.sum() {
		return value, nil
	}
	if outer.Format != fileFormat {
		return value, fmt.Errorf("the program's %s file has format %d, and this version of Lodestar reads %d", name, outer.Format, fileFormat)
	}
	return wire.Decode[T](outer.Body)
}

func save(disk Disk, name string, value any) error {
	outer := envelope{Format: fileFormat, Body: wire.Encode(value)}
	outer.Sum = outer.sum()
	return disk.Write(name, wire.Encode(outer))
}
