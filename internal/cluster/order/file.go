package order

import (
	"time"

	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// FileStep is what a machine is asked to do for a fetch.
type FileStep uint8

// The steps. Their numbers are part of the wire format.
const (
	// LookForFile asks when the file was changed.
	LookForFile FileStep = iota + 1
	// TakeSnapshot does nothing if the request has one.
	TakeSnapshot
	ReadPart
	// NoteHanded has the machine remember Handed, for the next leader. It has no answer.
	NoteHanded
	DropSnapshot
)

// ReadFile is one step of a fetch.
type ReadFile struct {
	Request uint64   `cbor:"1,keyasint"`
	App     string   `cbor:"2,keyasint"`
	Path    string   `cbor:"3,keyasint"`
	Step    FileStep `cbor:"4,keyasint"`
	Index   int      `cbor:"5,keyasint,omitempty"`
	// Handed are the parts of which the next hop has taken custody.
	Handed span.Runs `cbor:"6,keyasint,omitempty"`
	// Patience is how long the ground may take to confirm them. Zero is no limit.
	Patience time.Duration `cbor:"7,keyasint,omitempty"`
}

// File answers a ReadFile.
type File struct {
	Request uint64       `cbor:"1,keyasint"`
	File    message.File `cbor:"2,keyasint"`
	Data    []byte       `cbor:"3,keyasint,omitempty"`
	Problem string       `cbor:"4,keyasint,omitempty"`
	Step    FileStep     `cbor:"5,keyasint"`
	Index   int          `cbor:"6,keyasint,omitempty"`
	Handed  span.Runs    `cbor:"7,keyasint,omitempty"`
}
