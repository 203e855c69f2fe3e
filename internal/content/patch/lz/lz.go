// Package lz codes the choices that an LZ77 compressor made, for a reader that
// has the text already.
//
// A compressed stream is a series of tokens: literals, and matches that copy
// earlier text. Given the text, few tokens are plausible at any place, and if
// an earlier release held like text, its stream most likely shows which. So the
// tokens take a few hundredths of the stream's size, whoever wrote it.
//
// A [Recorder] takes down a [Trace] while a stream is decoded, [Encode] and
// [Decode] carry it across, and a [Player] feeds it to what writes the stream again.
//
// What its decoder does is part of the patch format, and may change only under a new version.Number.
package lz

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// A Refusal tells a user why a stream cannot be rebuilt from its tokens.
type Refusal string

func (r Refusal) Error() string { return string(r) }

// ErrExpansion is returned for more text than a limit allows.
const ErrExpansion = Refusal("it expands too far")

// ErrRecipe is returned for coded tokens, or a description of a stream, that no encoder wrote.
var ErrRecipe = errors.New("malformed recipe for a compressed stream")

// Dialect says what tokens a span may hold.
type Dialect uint8

// The dialects.
const (
	Stored Dialect = iota // literals only
	LZMA
	Zstd
	dialects
)

// Limits on a trace.
const (
	// MaxSpan bounds the text of a span that is not Stored.
	MaxSpan     = 2 << 20
	MaxDistance = 1<<32 - 1
	maxMatch    = 128 << 10
	maxSpans    = 1 << 19
)

// A Span is a stretch of text that no match straddles: an LZMA2 chunk, or a zstd block.
type Span struct {
	End int
	// A match reaches back no further than Floor, and is not expected to reach further than Window.
	Floor   int
	Window  uint32
	Dialect Dialect
	// Reset says that the span starts with its dialect's first Repeats.
	Reset bool
}

// A Match copies earlier text. What no match covers is literals.
type Match struct {
	At       int
	Distance uint32
	Length   int32
	// Repeat is 0 if the distance is spelt out, and otherwise its place, from 1, among those that Repeats offers.
	Repeat uint8
}

// End is the position after a match.
func (m Match) End() int { return m.At + int(m.Length) }

// Repeats holds the latest distances, which a stream can name briefly.
type Repeats [4]uint32

// FirstRepeats returns what a dialect starts with.
func FirstRepeats(d Dialect) Repeats {
	if d == Zstd {
		return Repeats{1, 4, 8}
	}
	return Repeats{1, 1, 1, 1}
}

// Offered returns the distances that a match may name, with 0 for none.
func (r Repeats) Offered(d Dialect, afterLiteral bool) Repeats {
	if d == Zstd && !afterLiteral {
		return Repeats{r[1], r[2], r[0] - 1}
	}
	return r
}

// Use brings a match's distance to the front.
func (r *Repeats) Use(d Dialect, afterLiteral bool, distance uint32, repeat uint8) {
	place := int(repeat) - 1
	switch {
	case d != Zstd:
		place &= 3
	case repeat == 0:
		place = 2
	case !afterLiteral:
		place = min(place+1, 2)
	}
	for ; place > 0; place-- {
		r[place] = r[place-1]
	}
	r[0] = distance
}

var le = binary.LittleEndian

// common counts the bytes that a and b start with alike, up to limit. Both are at least that long.
func common(a, b []byte, limit int) (n int) {
	for ; n+8 <= limit; n += 8 {
		if differ := le.Uint64(a[n:]) ^ le.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < limit && a[n] == b[n] {
		n++
	}
	return n
}
