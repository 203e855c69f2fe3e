package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"lodestar/internal/content/patch/deflate"
	"lodestar/internal/content/patch/scratch"
)

// A gzip file's frame has, for each member, its header, its trailer, and the
// size of its text plus one, or 0 for the last. Then come any further bytes.

var gzipMagic = []byte{0x1f, 0x8b, 8}

const (
	gzipTrailer  = 8
	maxGzipFrame = 16 << 20
)

// gzipHeader returns the header at an offset, or nil if none is there.
func gzipHeader(data scratch.Blob, at int64) ([]byte, error) {
	const fixed, hasCRC, hasExtra, hasName, hasComment = 10, 2, 4, 8, 16
	head, err := readRange(data, at, min(at+4096, data.Size()), 4096)
	if err != nil || len(head) < fixed+2 || !bytes.HasPrefix(head, gzipMagic) {
		return nil, err
	}
	flags, n := head[3], fixed
	if flags&hasExtra != 0 {
		n += 2 + int(le.Uint16(head[n:]))
	}
	for _, flag := range []byte{hasName, hasComment} {
		if flags&flag != 0 && n < len(head) {
			n += bytes.IndexByte(head[n:], 0) + 1
		}
	}
	n += int(flags & hasCRC)
	if n > len(head) {
		return nil, nil
	}
	return head[:n], nil
}

func (o Opener) openGzip(data scratch.Blob) ([]Part, error) {
	s := o.newStreams()
	var frame []byte
	at := int64(0)
	header, err := gzipHeader(data, at)
	if header == nil {
		return nil, errors.Join(ErrUnsuitable, err)
	}
	for header != nil {
		at += int64(len(header))
		sum, before := crc32.NewIEEE(), s.text.Size()
		n, err := s.unpack(slice(data, at, data.Size()), sum)
		if err != nil {
			return nil, err
		}
		at += n + gzipTrailer
		trailer, err := readRange(data, at-gzipTrailer, at, gzipTrailer)
		if err != nil {
			return nil, err
		}
		size := s.text.Size() - before
		xor32(trailer, sum.Sum32())
		xor32(trailer[4:], uint32(size))
		frame = append(appendField(frame, header), trailer...)
		if len(frame) > maxGzipFrame {
			return nil, ErrUnsuitable
		}
		if header, err = gzipHeader(data, at); err != nil {
			return nil, err
		} else if header == nil {
			size = -1
		}
		frame = binary.AppendUvarint(frame, uint64(size+1))
	}
	rest, err := readRange(data, at, data.Size(), maxField)
	if err != nil {
		return nil, err
	}
	return s.withFrame(append(frame, rest...))
}

func closeGzip(w io.Writer, parts []scratch.Blob) error {
	text, recipe, frame := parts[TextPart], buffered(parts[RecipePart]), buffered(parts[FramePart])
	for at, last := int64(0), false; !last; {
		header, err1 := readField(frame)
		trailer := make([]byte, gzipTrailer)
		_, err2 := io.ReadFull(frame, trailer)
		size, err3 := readNumber(frame, text.Size()-at+1)
		if err := errors.Join(err1, err2, err3); err != nil {
			return err
		}
		size--
		if size < 0 {
			size, last = text.Size()-at, true
		}
		if _, err := w.Write(header); err != nil {
			return err
		}
		sum := crc32.NewIEEE()
		if err := deflate.Pack(w, io.TeeReader(slice(text, at, at+size), sum), size, recipe); err != nil {
			return err
		}
		xor32(trailer, sum.Sum32())
		xor32(trailer[4:], uint32(size))
		if _, err := w.Write(trailer); err != nil {
			return err
		}
		at += size
	}
	_, err := io.Copy(w, frame)
	return err
}
