// Package deflate turns a deflate stream into its plain text and a recipe,
// and those back into the same bits.
//
// A recipe names a known compressor, and lists where the stream departs from
// what that compressor would write. For zlib and Go at any level it is a few
// bytes per block. For other writers it is larger, but depends only on nearby
// text, so the recipes of two similar streams are similar.
//
// A recipe is a series of segments. Each starts with the size of its text plus
// one (0 for all that is left), doubled, plus one if it carries on goSpeed's
// table. Then come the size of its description, and that description.
package deflate

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"lodestar/internal/content/patch/ordered"
	"lodestar/internal/platform/cores"
)

var (
	// ErrStream is returned for what is not a deflate stream, or not one that can be rebuilt.
	ErrStream = errors.New("not a deflate stream that can be rebuilt")
	// ErrRecipe is returned for a recipe that Unpack did not write.
	ErrRecipe = errors.New("malformed deflate recipe")
)

// A segment ends with the first block that reaches either limit.
const (
	segmentSize   = 1 << 20
	segmentBlocks = 1 << 12
	maxSegment    = segmentSize + maxBlock + maxMatch
)

// width is how many segments of one stream are worked on at once.
func width() int { return min(cores.Count(), 8) }

// inHand bounds the text, over all streams, that is being described or rebuilt.
// Each byte of it takes about five of memory.
var inHand = semaphore.NewWeighted(maxSegment)

func reserve(size int) (release func()) {
	_ = inHand.Acquire(context.Background(), int64(size)) // it fails only when cancelled
	return func() { inHand.Release(int64(size)) }
}

var inflaters = sync.Pool{New: func() any { return &inflater{bitReader: bitReader{buffer: make([]byte, 32<<10)}} }}

// Unpack inflates the stream at the start of r, and returns its length. With a
// nil recipe it only inflates, which is much faster. A text longer than limit is an ErrStream.
func Unpack(plain, recipe io.Writer, r io.Reader, limit int64) (int64, error) {
	f := inflaters.Get().(*inflater)
	defer inflaters.Put(f)
	f.bitReader, f.text, f.tokens = bitReader{source: r, buffer: f.buffer}, f.text[:0], nil
	queue := ordered.New(width(), func(description []byte) error {
		_, err := recipe.Write(description)
		return err
	})
	err := f.unpack(plain, limit, recipe != nil, queue)
	if f.err != nil && !errors.Is(f.err, io.EOF) {
		err = f.err
	}
	return f.position() / 8, errors.Join(err, queue.Wait())
}

func (f *inflater) unpack(plain io.Writer, limit int64, describe bool, queue *ordered.Queue[[]byte]) error {
	var skip int64
	var recent func() []token
	var speed *speedTable
	for final := false; !final; {
		s := segment{text: text{start: len(f.text), skip: skip, recent: recent}, phase: uint(f.position() % 8)}
		if describe {
			f.tokens = []token{}
		}
		for !final && len(f.text)-s.start < segmentSize && len(s.blocks) < segmentBlocks {
			b, ok := f.next()
			if !ok || skip+int64(len(f.text)) > limit {
				return ErrStream
			}
			s.blocks, final = append(s.blocks, b), b.final
		}
		if _, err := plain.Write(f.text[s.start:]); err != nil {
			return err
		}
		if describe {
			release := reserve(len(f.text) - s.start)
			s.data = slices.Clone(f.text)
			size := 2 * (len(s.data) - s.start + 1)
			if final {
				size = 0
			}
			// Only goSpeed writes blocks of this size, unless they are stored.
			if first := s.blocks[0]; first.size == maxStored && first.kind != storedBlock || speed != nil {
				size++
				if speed == nil {
					speed = new(speedTable)
				}
				speed.follow(&s.text)
			}
			last := s.lastTokens()
			recent = func() []token { return last }
			if err := queue.Go(func() ([]byte, error) {
				defer release()
				description := s.describe()
				return append(binary.AppendUvarint(binary.AppendUvarint(nil, uint64(size)), uint64(len(description))), description...), nil
			}); err != nil {
				return err
			}
		}
		drop := max(len(f.text)-windowSize, 0)
		f.text, skip = f.text[:copy(f.text, f.text[drop:])], skip+int64(drop)
	}
	return nil
}

// Pack writes the stream that Unpack took apart. It reads size bytes of plain
// text, and from recipe no more than Unpack wrote.
func Pack(w io.Writer, plain io.Reader, size int64, recipe *bufio.Reader) error {
	// Two segments may share a byte, so the last byte is held back.
	var held []byte
	queue := ordered.New(width(), func(p packed) error {
		if len(p.data) == 0 {
			return ErrRecipe
		}
		if p.phase != 0 && len(held) > 0 {
			p.data[0] |= held[0]
		} else if _, err := w.Write(held); err != nil {
			return err
		}
		held = p.data[len(p.data)-1:]
		_, err := w.Write(p.data[:len(p.data)-1])
		return err
	})
	if err := errors.Join(readSegments(plain, size, recipe, queue), queue.Wait()); err != nil {
		return err
	}
	_, err := w.Write(held)
	return err
}

func readSegments(plain io.Reader, left int64, recipe *bufio.Reader, queue *ordered.Queue[packed]) error {
	var previous text
	var recent func() []token
	var speed *speedTable
	for final := false; !final; {
		n, err1 := binary.ReadUvarint(recipe)
		length, err2 := binary.ReadUvarint(recipe)
		size := n/2 - 1
		final = n/2 == 0
		if final {
			size = uint64(left)
		}
		if err1 != nil || err2 != nil || size > min(maxSegment, uint64(left)) || length > 3*size+segmentBlocks*512 {
			return ErrRecipe
		}
		description := make([]byte, length)
		if _, err := io.ReadFull(recipe, description); err != nil {
			return errors.Join(ErrRecipe, err)
		}
		release := reserve(int(size))
		drop := max(len(previous.data)-windowSize, 0)
		t := text{start: len(previous.data) - drop, skip: previous.skip + int64(drop), recent: recent}
		t.data = make([]byte, t.start+int(size))
		copy(t.data, previous.data[drop:])
		if _, err := io.ReadFull(plain, t.data[t.start:]); err != nil {
			release()
			return err
		}
		if n%2 != 0 {
			if speed == nil {
				speed = new(speedTable)
			}
			speed.follow(&t)
		}
		last := make(chan []token, 1)
		recent = func() []token { return <-last }
		if err := queue.Go(func() (packed, error) {
			defer release()
			return rebuild(t, description, last)
		}); err != nil {
			return err
		}
		previous, left = t, left-int64(size)
	}
	return nil
}
