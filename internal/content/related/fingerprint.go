package related

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/image"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/cores"
)

// spacing is the mean distance between fingerprints, in bytes.
const spacing = 2048

// prints are sorted, and distinct.
type prints []uint64

func (p prints) has(print uint64) bool {
	_, found := slices.BinarySearch(p, print)
	return found
}

func common(a, b prints) (count int) {
	for _, print := range a {
		if b.has(print) {
			count++
		}
	}
	return count
}

// A portion is some of one file's chunks.
type portion struct {
	chunks []release.Chunk
	// whole is the file, if it is large enough to be read through its compression, should it have any.
	whole []release.Chunk
}

// portionsOf is a release's distinct chunks, less those that bases have.
func portionsOf(m *release.Manifest, bases []*release.Manifest) (portions []portion) {
	const leastStream = 256 << 10
	seen := release.ChunksOf(bases...)
	for _, entry := range m.Entries() {
		var p portion
		p.chunks = release.AddNew(seen, entry.Chunks)
		if entry.Size() >= leastStream {
			p.whole = entry.Chunks
		}
		if p.chunks != nil {
			portions = append(portions, p)
		}
	}
	return portions
}

// sample is the fingerprints of a part of a release.
type sample struct {
	prints prints
	// weight is how many of the release's bytes each stands for.
	weight float64
}

// takeSample reads a sixteenth of a release, but from 4 to 32 MiB. Chunks are picked by their hashes.
func takeSample(ctx context.Context, source release.Source, m *release.Manifest) (sample, error) {
	size := float64(max(m.UniqueSize(), 1))
	share := min(1, min(max(size/16, 4<<20), 32<<20)/size)
	var portions []portion
	for _, p := range portionsOf(m, nil) {
		p.chunks = slices.DeleteFunc(p.chunks, func(chunk release.Chunk) bool {
			return float64(binary.BigEndian.Uint32(chunk.Sum[:])) > share*math.MaxUint32
		})
		if len(p.chunks) > 0 {
			portions = append(portions, p)
		}
	}
	found, err := fingerprints(ctx, source, portions)
	return sample{found, spacing / share}, err
}

func fingerprints(ctx context.Context, source release.Source, portions []portion) (all prints, err error) {
	const chunksAtOnce = 256
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(4, cores.Count()))
	var mu sync.Mutex
	scan := func(chunks []release.Chunk, head []byte) {
		group.Go(func() error {
			var s scanner
			err := s.read(&chunkReader{ctx: ctx, source: source, chunks: chunks}, head)
			mu.Lock()
			defer mu.Unlock()
			all = append(all, s.found...)
			return err
		})
	}
	for _, p := range portions {
		var head []byte
		if p.whole != nil {
			if head, err = source.Append(nil, p.whole[0]); err != nil {
				break
			}
		}
		if image.IsCompressed(bytes.NewReader(head)) {
			// It can be read only from its start, so as many chunks are taken from there.
			scan(p.whole[:len(p.chunks)], head)
			continue
		}
		for chunks := range slices.Chunk(p.chunks, chunksAtOnce) {
			scan(chunks, nil)
		}
	}
	err = errors.Join(err, group.Wait())
	slices.Sort(all)
	return slices.Clone(slices.Compact(all)), err
}

// read scans some chunks. If they are a compressed stream, head is its start.
func (s *scanner) read(chunks *chunkReader, head []byte) error {
	const mostExpansion = 16
	if head == nil {
		_, err := io.Copy(s, chunks)
		return err
	}
	limit := mostExpansion * release.Entry{Chunks: chunks.chunks}.Size()
	if text, err := image.Decompress(bytes.NewReader(head), chunks); err == nil {
		defer text.Close()
		_, _ = io.Copy(s, io.LimitReader(text, limit)) // what came before a fault in the stream will do
	}
	return chunks.err
}

type chunkReader struct {
	ctx       context.Context
	source    release.Source
	chunks    []release.Chunk
	buf, rest []byte
	err       error
}

func (r *chunkReader) Read(p []byte) (int, error) {
	if len(r.rest) == 0 {
		if len(r.chunks) == 0 {
			return 0, io.EOF
		}
		r.buf, r.err = r.source.Append(r.buf[:0], r.chunks[0])
		r.err = errors.Join(r.err, r.ctx.Err())
		if r.err != nil {
			return 0, r.err
		}
		r.rest, r.chunks = r.buf, r.chunks[1:]
	}
	n := copy(p, r.rest)
	r.rest = r.rest[n:]
	return n, nil
}

var gear = func() (table [256]uint64) {
	for i := range table {
		table[i] = uint64(digest.Of([]byte{byte(i)}).Short())
	}
	return table
}()

// scanner takes the fingerprints of what is written to it.
type scanner struct {
	hash  uint64
	found []uint64
}

func (s *scanner) Write(data []byte) (int, error) {
	hash := s.hash
	for _, b := range data {
		// Each byte has left the hash after 32 more. A run of one byte gives one fingerprint at most.
		hash = hash<<2 + gear[b]
		if hash < math.MaxUint64/spacing && (s.found == nil || hash != s.found[len(s.found)-1]) {
			s.found = append(s.found, hash)
		}
	}
	s.hash = hash
	return len(data), nil
}
