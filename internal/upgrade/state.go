// Package upgrade lets a node replace its own program, and go
// back unaided if the new one does not work.
//
// The installed program is never changed. At each start it hands over to the
// newest program that has proved itself. A candidate proves itself as a child
// of the program before it, so going back depends on no new code.
package upgrade

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"lodestar/internal/digest"
	"lodestar/internal/disk/files"
	"lodestar/internal/wire"
)

// program is one build of Lodestar. The zero program is the installed one.
type program struct {
	Release digest.Sum `cbor:"1,keyasint,omitzero"`
	// File is relative to the release, and Sum is the hash of its bytes.
	File string     `cbor:"2,keyasint,omitempty"`
	Sum  digest.Sum `cbor:"3,keyasint,omitzero"`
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
}

// Failure is why a release did not work here. It is tried again only under a
// newer generation.
type Failure struct {
	Release    digest.Sum `cbor:"1,keyasint,omitzero" json:"release"`
	Generation uint64     `cbor:"2,keyasint" json:"generation"`
	Problem    string     `cbor:"3,keyasint" json:"problem"`
	// Output is the end of what the program printed.
	Output []byte `cbor:"4,keyasint,omitempty" json:"output,omitempty"`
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
}

const (
	stateFile  = "state"
	fileFormat = 1
)

// envelope wraps each small file of this package.
type envelope struct {
	_      struct{} `cbor:",toarray"`
	Format uint8
	Sum    digest.Sum
	Body   []byte
}

// load gives the zero T for a file that is missing or damaged: the node then
// runs the installed program, and upgrades again.
func load[T any](path string) (value T, err error) {
	data, err := os.ReadFile(path)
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
		return value, fmt.Errorf("%s has format %d, and this version of Lodestar reads %d", path, outer.Format, fileFormat)
	}
	return wire.Decode[T](outer.Body)
}

func (e envelope) sum() digest.Sum { return digest.Of(append([]byte{e.Format}, e.Body...)) }

func save(path string, value any) error {
	outer, dir := envelope{Format: fileFormat, Body: wire.Encode(value)}, filepath.Dir(path)
	outer.Sum = outer.sum()
	if err := files.MakeDir(dir); err != nil {
		return err
	}
	if err := renameio.WriteFile(path, wire.Encode(outer), 0o600, renameio.WithTempDir(dir)); err != nil {
		return err
	}
	return files.SyncDir(dir)
}

// syncAndHash makes a program's file durable, and returns its hash.
func syncAndHash(path string) (sum digest.Sum, err error) {
	file, err := os.Open(path)
	if err != nil {
		return sum, err
	}
	defer file.Close()
	hash := sha256.New()
	if _, err := io.Copy(hash, file); err != nil {
		return sum, err
	}
	return digest.Sum(hash.Sum(nil)), errors.Join(file.Sync(), files.SyncDir(filepath.Dir(path)))
}
