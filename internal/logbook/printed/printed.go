// Package printed is an app's output as a runtime hands it over. Every shim links it, and so it imports next to nothing.
package printed

import (
	"slices"
	"time"
)

// Place is how far one log has been read.
type Place struct {
	_ struct{} `cbor:",toarray"`
	// File tells a file from any other that has had its name.
	File   uint64
	Offset int64
}

// Output is what an app's latest start, and the one before, have printed after some places.
type Output struct {
	// Logs are the oldest first.
	Logs []Log
	// Next is where the lines that are whole end.
	Next []Place
	// Missed is set if some was overwritten before it was read.
	Missed bool
}

// Unfinished reports whether a line may go on.
func (o Output) Unfinished() bool {
	return slices.ContainsFunc(o.Logs, func(l Log) bool { return l.Whole < len(l.Text) })
}

// Log is the output of one start.
type Log struct {
	// Text[From:] is new. What comes before lets a mask find a secret that began there.
	// Text[Whole:] is a line that may go on.
	Text        []byte
	From, Whole int
	// Stamps are in order. Age is that of the last write, which stands for a line before the first stamp.
	Stamps []Stamp
	Age    time.Duration
}

// Stamp says how long ago the bytes from an offset until the next stamp's were written, in fleet time.
type Stamp struct {
	Offset int
	Age    time.Duration
}
