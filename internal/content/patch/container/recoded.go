package container

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/patch/bzip2"
	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/lzma"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/ordered"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/zstd"
	"lodestar/internal/platform/cores"
	"lodestar/internal/platform/urgency"
)

// A Recoded container is compressed streams with other bytes between them.
//
//	text      that of all its streams, with their filters undone
//	recipe    their tokens, coded by package lz; then a field with the recipe of each deflate stream
//	frame     for each stream, a field with the bytes before it, its codec, the size of its text, its filters, and a field with its description
//
// Headers, indexes and checks are among the bytes between. They change only with
// their stream, and then cost little beside it. If the text holds files, it is
// carved: the first part is then the rest, and the skeleton and the files follow the frame.

type codec uint8

const (
	noCodec codec = iota // the frame ends
	storedCodec
	lzmaCodec
	zstdCodec
	deflateCodec
	bzip2Codec
)

const (
	maxFilters     = 3
	maxStreams     = 1 << 19
	maxDescription = 32 << 20
)

// A stream is an entry of a frame.
type stream struct {
	before      scratch.Blob
	codec       codec
	from, to    int // in the text
	filters     []lzma.Filter
	description scratch.Blob
}

func readFrame(frame scratch.Blob) (streams []stream, err error) {
	u := unpacker{source: scratch.Reader(frame)}
	u.in = bufio.NewReader(u.source)
	number := func(most int64) (n int64) {
		if err == nil {
			n, err = readNumber(u.in, most)
		}
		return n
	}
	field := func(most int64) scratch.Blob {
		size := number(min(most, frame.Size()-u.position()-1))
		at := u.position()
		u.seek(at + size)
		return slice(frame, at, at+size)
	}
	for at := 0; u.position() < frame.Size() && err == nil; {
		if len(streams) == maxStreams {
			return nil, lz.Refusal("it has too many streams")
		}
		s := stream{before: field(frame.Size()), codec: codec(number(int64(bzip2Codec))), from: at}
		if s.codec != noCodec {
			at += int(number(1 << 40))
			for range number(maxFilters) {
				s.filters = append(s.filters, lzma.Filter{ID: byte(number(0x7f)), Setting: uint32(number(1<<32 - 1))})
			}
			s.description = field(maxDescription)
		}
		s.to = at
		streams = append(streams, s)
	}
	return streams, err
}

// filter applies the streams' filters to their text, or undoes them.
func filter(store *scratch.Store, text scratch.Blob, streams []stream, undo bool) (scratch.Blob, error) {
	if len(streams) == 0 || int64(streams[len(streams)-1].to) != text.Size() {
		return nil, ErrUnsuitable
	}
	var pieces []scratch.Blob
	done := 0
	for _, s := range streams {
		if len(s.filters) == 0 {
			continue
		}
		piece := scratch.Blob(slice(text, int64(s.from), int64(s.to)))
		for i, f := range s.filters {
			if undo {
				f = s.filters[len(s.filters)-1-i]
			}
			w := store.NewWriter()
			err1 := f.Run(w, scratch.Reader(piece), undo)
			var err2 error
			piece, err2 = w.Blob()
			if err1 != nil || err2 != nil {
				return nil, errors.Join(err1, err2)
			}
		}
		pieces, done = append(pieces, slice(text, int64(done), int64(s.from)), piece), s.to
	}
	if pieces == nil {
		return text, nil
	}
	return scratch.Join(append(pieces, slice(text, int64(done), text.Size()))...), nil
}

// filteredText returns a Recoded container's streams, and their text as it was compressed.
func filteredText(store *scratch.Store, parts []scratch.Blob) (text scratch.Blob, streams []stream, err error) {
	text = parts[TextPart]
	if len(parts) > FramePart+1 {
		if text, err = uncarve(parts[FramePart+1], text, parts[FramePart+2:]); err != nil {
			return nil, nil, err
		}
	}
	if streams, err = readFrame(parts[FramePart]); err != nil {
		return nil, nil, err
	}
	text, err = filter(store, text, streams, false)
	return text, streams, err
}

func (s stream) pack(w io.Writer, trace *lz.Trace, recipe []byte) error {
	if err := scratch.Copy(w, s.before); err != nil || s.codec == noCodec {
		return err
	}
	text := slice(trace.Text, int64(s.from), int64(s.to))
	switch s.codec {
	case storedCodec:
		return scratch.Copy(w, text)
	case deflateCodec:
		return deflate.Pack(w, text, text.Size(), bufio.NewReaderSize(bytes.NewReader(recipe), len(recipe)))
	}
	description, err := readRange(s.description, 0, s.description.Size(), maxDescription)
	if err != nil {
		return err
	} else if s.codec == bzip2Codec {
		return bzip2.Pack(w, text, description)
	}
	pack, player := lzma.Pack, trace.Play(s.from, s.to)
	if s.codec == zstdCodec {
		pack = zstd.Pack
	}
	if err := pack(w, player, description); err != nil {
		return err
	}
	return player.Finish()
}

// cancellable is a Writer that fails once its context has ended.
type cancellable struct {
	ctx context.Context
	w   io.Writer
}

func (c cancellable) Write(p []byte) (int, error) {
	if err := urgency.Yield(c.ctx); err != nil {
		return 0, err
	}
	return c.w.Write(p)
}

// width is how many streams are worked on at once.
func width() int { return min(cores.Count(), 4) }

// packAll writes the streams, several at once. Those that must wait their turn do so in memory, or if large in scratch space.
func packAll(ctx context.Context, w io.Writer, store *scratch.Store, trace *lz.Trace, streams []stream, recipes *bufio.Reader) error {
	const small = 1 << 20
	w = cancellable{ctx, w}
	if len(streams) == 2 && streams[0].codec != deflateCodec && streams[1].codec == noCodec {
		return errors.Join(streams[0].pack(w, trace, nil), streams[1].pack(w, trace, nil))
	}
	queue := ordered.New(width(), func(packed scratch.Blob) error { return scratch.Copy(w, packed) })
	var err error
	for _, s := range streams {
		var recipe []byte
		if s.codec == deflateCodec {
			recipe, err = readField(recipes)
		}
		if err != nil {
			break
		}
		if queue.Go(func() (scratch.Blob, error) {
			if int64(s.to-s.from)+s.before.Size() <= small {
				var packed bytes.Buffer
				err := s.pack(&packed, trace, recipe)
				return bytes.NewReader(packed.Bytes()), err
			}
			packed := store.NewWriter()
			if err := s.pack(cancellable{ctx, packed}, trace, recipe); err != nil {
				return nil, err
			}
			return packed.Blob()
		}) != nil {
			break
		}
	}
	return errors.Join(err, queue.Wait())
}

func (c Closer) closeRecoded(ctx context.Context, w io.Writer, parts []scratch.Blob) error {
	text, streams, err := filteredText(c.Store, parts)
	if err != nil {
		return err
	}
	recipe := buffered(parts[RecipePart])
	trace, err := lz.Decode(ctx, c.Store, recipe, text, c.Tokens)
	if err != nil {
		return err
	}
	return packAll(ctx, w, c.Store, trace, streams, recipe)
}

// comparer is a Writer that fails unless it is given what it reads.
type comparer struct {
	want   io.Reader
	buffer []byte
}

const errDiffers = lz.Refusal("its writer made choices that cannot be made again")

func (c *comparer) Write(p []byte) (int, error) {
	c.buffer = slices.Grow(c.buffer[:0], len(p))[:len(p)]
	n, err := io.ReadFull(c.want, c.buffer)
	if err == nil && !bytes.Equal(p, c.buffer) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errDiffers
	}
	return n, err
}

// yields checks that a function writes just what is wanted.
func yields(want scratch.Blob, write func(io.Writer) error) error {
	counted := &countingWriter{w: &comparer{want: scratch.Reader(want)}}
	if err := write(counted); err != nil || counted.n == want.Size() {
		return err
	}
	return errDiffers
}

// Recode completes the RecipePart that Open gave for a Recoded container, and makes sure that Close will
// restore data. It also returns how much of the text is like nothing in the base.
func (c Closer) Recode(ctx context.Context, data scratch.Blob, parts []scratch.Blob, trace *lz.Trace) (recipe scratch.Blob, novel int, err error) {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(offheap.Guarded(func() error {
		text, streams, err := filteredText(c.Store, parts)
		if err == nil && text != trace.Text {
			err = yields(trace.Text, func(w io.Writer) error { return scratch.Copy(w, text) })
		}
		if err != nil {
			return err
		}
		return yields(data, func(w io.Writer) error { return packAll(ctx, w, c.Store, trace, streams, buffered(parts[RecipePart])) })
	}))
	code := c.Store.NewWriter()
	group.Go(offheap.Guarded(func() (err error) {
		novel, err = lz.Encode(ctx, code, trace, c.Tokens)
		return err
	}))
	if err := group.Wait(); err != nil {
		return nil, 0, classify(err)
	}
	if recipe, err = code.Blob(); err != nil {
		return nil, 0, err
	}
	return scratch.Join(recipe, parts[RecipePart]), novel, nil
}
