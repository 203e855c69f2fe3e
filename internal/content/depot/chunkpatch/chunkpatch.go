// Package chunkpatch is the plain way to send a release: how its manifest
// differs from a base's, and the chunks that the bases lack, compressed.
//
// A patch is one zstd stream, with every number a varint:
//
//	entries, then until there are that many:
//	  n>0 start           n entries of the first base
//	  0 shared len(rest) rest kind mode len(link) link chunks, then until there are that many:
//	    n>0 start         n chunks of the bases, followed by those sent so far
//	    0 size bytes      a new chunk
//
// No hash travels, since the receiver can compute them all.
package chunkpatch

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/release"
)

const window = 8 << 20

// Make writes the patch from bases to target.
func Make(ctx context.Context, w io.Writer, target *release.Manifest, bases []*release.Manifest, source release.Source) error {
	out, err := newWriter(ctx, w, source)
	if err != nil {
		return err
	}
	known, entries := knownChunks(bases), target.Entries()
	positions := make(map[release.Chunk]int, len(known))
	for i, chunk := range slices.Backward(known) {
		positions[chunk] = i
	}
	old, oldAt := baseEntries(bases), 0
	out.number(len(entries))
	for i := 0; i < len(entries) && out.err == nil; {
		entry := entries[i]
		for oldAt < len(old) && old[oldAt].Path < entry.Path {
			oldAt++
		}
		if n := commonRun(old[oldAt:], entries[i:], sameEntry); n > 0 {
			out.number(n, oldAt)
			i += n
			continue
		}
		shared := 0
		if i > 0 {
			shared = commonRun([]byte(entries[i-1].Path), []byte(entry.Path), same)
		}
		out.number(0, shared)
		out.text(entry.Path[shared:])
		out.number(int(entry.Kind), int(entry.Mode))
		out.text(entry.Link)
		out.number(len(entry.Chunks))
		for chunks := entry.Chunks; len(chunks) > 0; {
			n := 1
			if at, ok := positions[chunks[0]]; ok {
				n = commonRun(known[at:], chunks, same)
				out.number(n, at)
			} else {
				out.number(0)
				out.chunk(chunks[0])
				positions[chunks[0]], known = len(known), append(known, chunks[0])
			}
			chunks = chunks[n:]
		}
		i++
	}
	return out.close()
}

// Apply reads a patch from untrusted bytes, and gives its new chunks to sink.
func Apply(ctx context.Context, r io.Reader, bases []*release.Manifest, sink release.Sink) (*release.Manifest, error) {
	in, err := newReader(ctx, r, sink)
	if err != nil {
		return nil, err
	}
	defer in.decoder.Close()
	known, old := knownChunks(bases), baseEntries(bases)
	var entries []release.Entry
	room, previous := release.MaxManifest, ""
	for count := in.number(release.MaxEntries); len(entries) < count && in.err == nil; {
		if n := in.number(len(old)); n > 0 {
			entries = append(entries, old[in.number(len(old)-n):][:n]...)
		} else {
			entry := release.Entry{Path: previous[:in.number(len(previous))] + in.text()}
			entry.Kind, entry.Mode, entry.Link = release.Kind(in.number(255)), uint32(in.number(0o7777)), in.text()
			const chunkCost = 33
			room -= len(entry.Path) + len(entry.Link)
			chunks := in.number(room / chunkCost)
			for room -= chunks * chunkCost; len(entry.Chunks) < chunks && in.err == nil; {
				if n := in.number(len(known)); n > 0 {
					entry.Chunks = append(entry.Chunks, known[in.number(len(known)-n):][:n]...)
				} else {
					known = append(known, in.chunk())
					entry.Chunks = append(entry.Chunks, known[len(known)-1])
				}
			}
			entries = append(entries, entry)
		}
		// Refusing disorder at once stops a run from being repeated without end.
		if last := entries[len(entries)-1].Path; last > previous {
			previous = last
		} else if in.err == nil {
			in.err = ErrMalformed
		}
	}
	if in.err != nil {
		return nil, in.err
	}
	return release.New(entries)
}

// MakeRepair writes a patch that holds only chunks: their count, then each one's size and bytes.
func MakeRepair(ctx context.Context, w io.Writer, chunks []release.Chunk, source release.Source) error {
	out, err := newWriter(ctx, w, source)
	if err != nil {
		return err
	}
	out.number(len(chunks))
	for _, chunk := range chunks {
		out.chunk(chunk)
	}
	return out.close()
}

// ApplyRepair gives the chunks that MakeRepair wrote to sink.
func ApplyRepair(ctx context.Context, r io.Reader, sink release.Sink) error {
	in, err := newReader(ctx, r, sink)
	if err != nil {
		return err
	}
	defer in.decoder.Close()
	for count := in.number(release.MaxManifest); count > 0 && in.err == nil; count-- {
		in.chunk()
	}
	return in.err
}

// ErrMalformed is returned for bytes that no Make wrote.
var ErrMalformed = errors.New("the patch is malformed")

func knownChunks(bases []*release.Manifest) (known []release.Chunk) {
	for _, base := range bases {
		known = append(known, base.Chunks()...)
	}
	return known
}

func baseEntries(bases []*release.Manifest) []release.Entry {
	if len(bases) == 0 {
		return nil
	}
	return bases[0].Entries()
}

func same[T comparable](a, b T) bool { return a == b }

func sameEntry(a, b release.Entry) bool {
	return a.Path == b.Path && a.Kind == b.Kind && a.Mode == b.Mode && a.Link == b.Link && slices.Equal(a.Chunks, b.Chunks)
}

func commonRun[T any](a, b []T, equal func(a, b T) bool) (n int) {
	for n < len(a) && n < len(b) && equal(a[n], b[n]) {
		n++
	}
	return n
}

// writer does nothing after its first error.
type writer struct {
	ctx     context.Context
	encoder *zstd.Encoder
	source  release.Source
	buf     []byte
	err     error
}

func newWriter(ctx context.Context, w io.Writer, source release.Source) (*writer, error) {
	encoder, err := zstd.NewWriter(w, zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithWindowSize(window),
		zstd.WithEncoderCRC(false), zstd.WithLowerEncoderMem(true))
	return &writer{ctx: ctx, encoder: encoder, source: source}, err
}

func (w *writer) write(data []byte) {
	if w.err == nil {
		_, w.err = w.encoder.Write(data)
	}
}

func (w *writer) number(numbers ...int) {
	for _, n := range numbers {
		w.buf = binary.AppendUvarint(w.buf[:0], uint64(n))
		w.write(w.buf)
	}
}

func (w *writer) text(s string) {
	w.number(len(s))
	w.write([]byte(s))
}

func (w *writer) chunk(chunk release.Chunk) {
	w.number(int(chunk.Size))
	if w.err == nil {
		w.buf, w.err = w.source.Append(w.buf[:0], chunk)
		w.err = errors.Join(w.err, w.ctx.Err())
		w.write(w.buf)
	}
}

func (w *writer) close() error { return errors.Join(w.err, w.encoder.Close()) }

// reader returns zeros after its first error.
type reader struct {
	ctx     context.Context
	decoder *zstd.Decoder
	in      *bufio.Reader
	sink    release.Sink
	buf     []byte
	err     error
}

func newReader(ctx context.Context, r io.Reader, sink release.Sink) (*reader, error) {
	decoder, err := zstd.NewReader(r, zstd.WithDecoderMaxWindow(window), zstd.WithDecoderConcurrency(2))
	return &reader{ctx: ctx, decoder: decoder, in: bufio.NewReader(decoder), sink: sink, buf: make([]byte, release.MaxChunk)}, err
}

func (r *reader) number(most int) int {
	if r.err != nil {
		return 0
	}
	n, err := binary.ReadUvarint(r.in)
	if err != nil || most < 0 || n > uint64(most) {
		r.err = errors.Join(ErrMalformed, err)
		return 0
	}
	return int(n)
}

func (r *reader) bytes(most int) []byte {
	data := r.buf[:r.number(most)]
	if _, err := io.ReadFull(r.in, data); err != nil {
		r.err = errors.Join(ErrMalformed, err)
		return nil
	}
	return data
}

func (r *reader) text() string { return string(r.bytes(release.MaxPath)) }

func (r *reader) chunk() release.Chunk {
	data := r.bytes(release.MaxChunk)
	chunk := release.ChunkOf(data)
	if r.err == nil {
		r.err = errors.Join(r.ctx.Err(), r.sink.Put(chunk, data))
	}
	return chunk
}
