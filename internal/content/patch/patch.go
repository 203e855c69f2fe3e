// Package patch turns one release into another in few bytes.
//
// Both releases are seen as trees: files at the top, and below an archive or a
// compressed file its parts. A plan says how to get each node of the target.
// What cannot be copied is fresh, and the fresh pieces are grouped into units,
// each a delta from the old bytes that its pieces name. Units are independent,
// which bounds memory and lets cores share the work.
//
// It reads chunks and writes bytes, and knows nothing of stores, sites or links.
//
// A patch is, with every length a varint:
//
//	version                  one byte
//	target                   the first 8 bytes of its id
//	count, bases             likewise, for each release that it needs
//	size, length, delta      the list of paths and modes; only a size of 0 if it is the first base's, else size plus one
//	length, plan
//	length, delta            for each unit, perhaps with a checksum: see checksum.go
package patch

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/cores"
)

// Version is the newest format. Every package below this one is part of it.
const Version = uint8(version.Newest)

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
	// firstUnit bounds a unit's sources and targets together in version.First.
	firstUnit = 256 << 20
	// maxListing bounds the two lists of files together.
	maxListing = 256 << 20
	// maxSteps bounds the parts and runs in a plan, and maxPlan its bytes.
	maxSteps = 1 << 20
	maxPlan  = 32 << 20
)

// maxUnit bounds a unit's sources and targets together.
func maxUnit(v version.Number) int64 {
	if v < version.Second {
		return firstUnit
	}
	return maxScratch
}

func workers() int { return min(cores.Count(), 8) }

// Header names the releases that a patch joins.
type Header struct {
	Version version.Number
	Target  digest.Short
	// Bases are the releases that must be at hand.
	Bases []digest.Short
}

func (h Header) encode() []byte {
	out := append(binary.BigEndian.AppendUint64([]byte{byte(h.Version)}, uint64(h.Target)), byte(len(h.Bases)))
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
	if fixed[0] < byte(version.First) || fixed[0] > Version {
		return h, fmt.Errorf("%w: it is not a patch, or has format %d where this version of Lodestar reads up to %d", ErrVersion, fixed[0], Version)
	}
	if fixed[9] > maxBases {
		return h, malformed("it names %d bases", fixed[9])
	}
	h = Header{version.Number(fixed[0]), digest.Short(binary.BigEndian.Uint64(fixed[1:])), make([]digest.Short, fixed[9])}
	return h, cutShort(binary.Read(r, binary.BigEndian, h.Bases))
}

// cutShort tells the end of a patch from a failure to read it.
func cutShort(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return malformed("it is cut short")
	}
	return err
}

func writeSection(w io.Writer, section scratch.Blob) error {
	if _, err := w.Write(binary.AppendUvarint(nil, uint64(section.Size()))); err != nil {
		return err
	}
	return scratch.Copy(w, section)
}

func readLength(r *bufio.Reader, most int) (int, error) {
	head, err := r.Peek(binary.MaxVarintLen64)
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
