// Package patch turns one release into another in few bytes.
//
// Both releases are seen as trees: files at the top, and below an archive or a
// compressed file its parts. A plan says how to get each node of the target.
// What cannot be copied is fresh, and the fresh pieces are grouped into units,
// each a delta from the old bytes that its pieces name. Units are independent,
// which bounds memory and lets cores share the work.
//
// A patch is, with every length a varint:
//
//	version                  one byte
//	target                   the first 8 bytes of its id
//	count, bases             likewise, for each release that it needs
//	size, length, delta      the list of paths and modes; only a size of 0 if it is the first base's, else size plus one
//	length, plan
//	length, delta            for each unit
package patch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"runtime"

	"lodestar/internal/digest"
)

// Version is the format that Make writes, and the newest that Apply reads.
// Every package below this one is part of it.
const Version = 1

var (
	// ErrMalformed is returned for a patch that is damaged, cut short or past a limit.
	ErrMalformed = errors.New("malformed patch")
	// ErrVersion is returned for a patch in a newer format.
	ErrVersion = errors.New("unknown patch format")
	// ErrBase is returned when a patch needs a release that was not given.
	ErrBase = errors.New("the patch was made for another base")
)

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %w", ErrMalformed, fmt.Errorf(format, args...))
}

// Limits that both ends keep to.
const (
	maxBases = 16
	// maxDepth bounds the nesting of containers.
	maxDepth = 8
	// maxExpansion bounds how much larger than a file all that is inflated from it may be.
	maxExpansion = 256
	maxScratch   = 128 << 30
	// maxUnit bounds a unit's sources and targets together.
	maxUnit = 256 << 20
	// maxSteps bounds the parts and runs in a plan, and maxPlan its bytes.
	maxSteps = 1 << 20
	maxPlan  = 32 << 20
)

func workers() int { return min(runtime.GOMAXPROCS(0), 8) }

// Header names the releases that a patch joins.
type Header struct {
	Target digest.Short
	// Bases are the releases that must be at hand.
	Bases []digest.Short
}

func (h Header) encode() []byte {
	out := append(binary.BigEndian.AppendUint64([]byte{Version}, uint64(h.Target)), byte(len(h.Bases)))
	for _, base := range h.Bases {
		out = binary.BigEndian.AppendUint64(out, uint64(base))
	}
	return out
}

// ReadHeader reads the start of a patch, and no more.
func ReadHeader(r io.Reader) (h Header, err error) {
	var fixed [10]byte
	if _, err := io.ReadFull(r, fixed[:]); err != nil {
		return h, cutShort(err)
	}
	if fixed[0] != Version {
		return h, fmt.Errorf("%w: it is not a patch, or has format %d where this version of Lodestar reads %d", ErrVersion, fixed[0], Version)
	}
	if fixed[9] > maxBases {
		return h, malformed("it names %d bases", fixed[9])
	}
	h = Header{digest.Short(binary.BigEndian.Uint64(fixed[1:])), make([]digest.Short, fixed[9])}
	return h, cutShort(binary.Read(r, binary.BigEndian, h.Bases))
}

// cutShort tells the end of a patch from a failure to read it.
func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return malformed("it is cut short")
	}
	return err
}

func writeSection(w io.Writer, section []byte) error {
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(len(section)))); err != nil {
		return err
	}
	_, err := w.Write(section)
	return err
}

func readLength(r *bufio.Reader, most int) (int, error) {
	head, err := r.Peek(binary.MaxVarintLen32)
	length, n := binary.Uvarint(head)
	if n <= 0 && err != nil {
		return 0, cutShort(err)
	} else if n <= 0 || length > uint64(most) {
		return 0, malformed("a length is past the limit of %d", most)
	}
	_, err = r.Discard(n)
	return int(length), err
}

// readSection allocates only as the bytes arrive.
func readSection(r *bufio.Reader, most int) ([]byte, error) {
	length, err := readLength(r, most)
	var section []byte
	for err == nil && len(section) < length {
		grown := make([]byte, min(max(16*len(section), 1<<20), length))
		_, err = io.ReadFull(r, grown[copy(grown, section):])
		section = grown
	}
	return section, cutShort(err)
}
