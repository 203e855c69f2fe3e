// Package delta codes some files as their difference from others, in memory.
//
// A delta is:
//
//	flags, table bits        one byte each
//	length, stored bytes     if flagged: literals that bypass the models, perhaps as a zstd frame
//	arithmetic code          the segments, corrections to the moves that they imply, then the bytes
package delta

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/patch/exe"
	"lodestar/internal/patch/mix"
)

// ErrMalformed is returned for a delta that no encoder wrote.
var ErrMalformed = errors.New("malformed delta")

// Unit is the files that one delta works on.
type Unit struct {
	// Data holds the sources, then the targets, end to end.
	Data []byte
	// Sources and Targets are the files' sizes.
	Sources, Targets []int
}

const (
	flagExecutables = 1 << iota // both sides were normalized, and addresses are predicted
	flagStored
	flagZstd
	flagIndexSource // the models may copy from anywhere in the source
	primingShift    = iota
)

func (u Unit) targetAt() (at int) {
	for _, size := range u.Sources {
		at += size
	}
	return at
}

// files yields each file's position and bytes, the first being at start.
func (u Unit) files(start int, sizes []int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		at := start
		for _, size := range sizes {
			if !yield(at, u.Data[at:at+size:at+size]) {
				return
			}
			at += size
		}
	}
}

func (u Unit) regions(start int, sizes []int) (regions regionList) {
	for at, file := range u.files(start, sizes) {
		for _, r := range exe.Regions(file) {
			r.Start, r.End = r.Start+at, r.End+at
			regions = append(regions, r)
		}
	}
	return regions
}

// Overhead estimates the memory that Decode needs beside the unit and the delta.
func Overhead(delta []byte, sourceSize int) int {
	if len(delta) < 2 {
		return 0
	}
	size := 3 << min(delta[1], mix.MaxTableBits) / 2
	if delta[0]&flagExecutables != 0 {
		size += sourceSize
	}
	if delta[0]&flagIndexSource != 0 {
		size += min(8*sourceSize, 32<<20)
	}
	return size
}

// Decode fills in u's targets. It may change the sources. Its memory and time
// are bounded by the size of u, whatever the delta.
func Decode(u Unit, delta []byte) error {
	if len(delta) < 2 || delta[1] < mix.MinTableBits || delta[1] > mix.MaxTableBits {
		return ErrMalformed
	}
	flags, tableBits, delta := delta[0], int(delta[1]), delta[2:]
	targetAt := u.targetAt()
	var stored []byte
	if flags&flagStored != 0 {
		size, n := binary.Uvarint(delta)
		if n <= 0 || size > uint64(len(delta)-n) {
			return ErrMalformed
		}
		stored, delta = delta[n:n+int(size)], delta[n+int(size):]
	}
	b := newBody(u, mix.NewDecoder(tableBits, delta), flags, tableBits)
	b.stored = bytes.NewReader(stored)
	if flags&flagZstd != 0 {
		z, err := zstd.NewReader(b.stored, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(zstdWindow))
		if err != nil {
			return err
		}
		defer z.Close()
		b.stored = z
	}
	var references *exe.References
	if flags&flagExecutables != 0 {
		for _, file := range u.files(0, u.Sources) {
			exe.Normalize(file)
		}
		references = exe.Scan(u.Data[:targetAt], u.Sources)
	}
	if err := b.code(nil, references, exe.Corrections{}); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if flags&flagExecutables != 0 {
		for _, file := range u.files(targetAt, u.Targets) {
			exe.Restore(file)
		}
	}
	return nil
}
