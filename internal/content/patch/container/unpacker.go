package container

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"lodestar/internal/content/patch/bzip2"
	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/lzma"
	"lodestar/internal/content/patch/scratch"
	"lodestar/internal/content/patch/zstd"
)

// unpacker reads a file from front to back, and takes down its streams.
type unpacker struct {
	Opener
	data scratch.Blob
	in   *bufio.Reader
	// source is what in reads. The bytes before framed are accounted for.
	source *io.SectionReader
	framed int64

	text           *lz.Recorder
	frame, recipes *scratch.Writer
}

func (o Opener) newUnpacker(data scratch.Blob, from, to int64) *unpacker {
	u := &unpacker{Opener: o, data: data, source: slice(data, 0, to), framed: from, text: lz.NewRecorder(o.Store, o.Limit)}
	u.in, u.frame, u.recipes = bufio.NewReaderSize(u.source, int(min(to-from, 32<<10))+SniffSize), o.Store.NewWriter(), o.Store.NewWriter()
	u.seek(from)
	return u
}

func (u *unpacker) position() int64 {
	at, _ := u.source.Seek(0, io.SeekCurrent)
	return at - int64(u.in.Buffered())
}

func (u *unpacker) seek(at int64) {
	if ahead := at - u.position(); ahead >= 0 && ahead <= int64(u.in.Buffered()) {
		_, _ = u.in.Discard(int(ahead))
	} else {
		_, _ = u.source.Seek(at, io.SeekStart)
		u.in.Reset(u.source)
	}
}

// take returns the next n bytes, which are good until the next read.
func (u *unpacker) take(n int) (record, error) {
	data, err := u.in.Peek(n)
	_, _ = u.in.Discard(len(data))
	return data, err
}

// startsWith looks ahead.
func (u *unpacker) startsWith(magic string) (bool, error) {
	data, err := u.in.Peek(len(magic))
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return string(data) == magic, err
}

// entry adds to the frame the bytes up to a position, then some more.
func (u *unpacker) entry(start int64, more []byte) error {
	if start > u.source.Size() || start < u.framed {
		return io.ErrUnexpectedEOF
	}
	_, _ = u.frame.Write(binary.AppendUvarint(nil, uint64(start-u.framed))) // a Writer keeps its error
	if err := scratch.Copy(u.frame, slice(u.data, u.framed, start)); err != nil {
		return err
	}
	_, err := u.frame.Write(more)
	return err
}

// stream takes down the stream that starts here. Only a stored one needs a size, and only lzma and zstd a window.
func (u *unpacker) stream(c codec, size int64, window uint32, filters []lzma.Filter) (err error) {
	start, before := u.position(), u.text.Size()
	var description []byte
	switch c {
	case lzmaCodec:
		description, err = lzma.Unpack(u.text, u.in, window)
	case zstdCodec:
		description, err = zstd.Unpack(u.text, u.in, window)
	case bzip2Codec:
		description, err = bzip2.Unpack(u.text, u.in)
	case deflateCodec:
		var recipe bytes.Buffer
		var sink io.Writer
		if !u.NoRecipes {
			sink = &recipe
		}
		size, err = deflate.Unpack(u.text, sink, u.in, u.Limit)
		u.seek(start + size)
		if sink != nil {
			_, _ = u.recipes.Write(appendField(nil, recipe.Bytes()))
		}
	default:
		_, err = io.CopyN(u.text, u.in, size)
	}
	if err != nil {
		return err
	}
	fields := append(binary.AppendUvarint([]byte{byte(c)}, uint64(u.text.Size()-before)), byte(len(filters)))
	for _, f := range filters {
		fields = binary.AppendUvarint(append(fields, f.ID), uint64(f.Setting))
	}
	err = u.entry(start, appendField(fields, description))
	u.framed = u.position()
	return err
}

// unpacked is what an unpacker made of its stretch of a file.
type unpacked struct {
	trace          *lz.Trace
	frame, recipes scratch.Blob
}

func (u *unpacker) finish() (unpacked, error) {
	err := u.entry(u.source.Size(), []byte{byte(noCodec)})
	trace, err1 := u.text.Trace()
	frame, err2 := u.frame.Blob()
	recipes, err3 := u.recipes.Blob()
	return unpacked{trace, frame, recipes}, errors.Join(err, err1, err2, err3)
}

// recodedParts joins the stretches of a file.
func (o Opener) recodedParts(stretches ...unpacked) ([]Part, error) {
	var traces []*lz.Trace
	var frames, recipes []scratch.Blob
	for _, s := range stretches {
		traces, frames, recipes = append(traces, s.trace), append(frames, s.frame), append(recipes, s.recipes)
	}
	trace, err := lz.Join(traces)
	if err != nil {
		return nil, err
	}
	frame := scratch.Join(frames...)
	streams, err := readFrame(frame)
	if err != nil {
		return nil, err
	}
	text, err := filter(o.Store, trace.Text, streams, true)
	return []Part{
		TextPart:   {Name: ":text", Data: text, Trace: trace},
		RecipePart: {Name: ":recipe", Data: scratch.Join(recipes...)},
		FramePart:  {Name: ":frame", Data: frame},
	}, err
}

func (o Opener) openRecoded(data scratch.Blob) ([]Part, error) {
	u := o.newUnpacker(data, 0, data.Size())
	head, err := readRange(data, 0, min(data.Size(), SniffSize), SniffSize)
	switch {
	case err != nil:
	case bytes.HasPrefix(head, []byte(squashfsMagic)):
		return o.openSquashfs(data)
	case bzip2.Is(head):
		err = u.bzip2Streams()
	case bytes.HasPrefix(head, []byte(xzMagic)):
		err = u.xzStreams()
	default:
		err = u.zstdFrames()
	}
	if err != nil {
		return nil, err
	}
	whole, err := u.finish()
	if err != nil {
		return nil, err
	}
	return o.recodedParts(whole)
}
