package container

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"lodestar/internal/content/patch/lz"
	"lodestar/internal/content/patch/lzma"
)

const (
	xzMagic                    = "\xfd7zXZ\x00"
	xzHeaderSize, xzFooterSize = 12, 12
	lzma2Filter                = 0x21
)

// xzStreams reads streams for as long as there are any, with the padding between them.
func (u *unpacker) xzStreams() error {
	for {
		padded, err1 := u.startsWith("\x00\x00\x00\x00")
		more, err2 := u.startsWith(xzMagic)
		err := errors.Join(err1, err2)
		switch {
		case err != nil, !padded && !more:
			return err
		case padded:
			_, err = u.take(4)
		default:
			err = u.xzStream()
		}
		if err != nil {
			return err
		}
	}
}

func (u *unpacker) xzStream() error {
	start := u.position()
	header, err := u.take(xzHeaderSize)
	if err != nil {
		return err
	}
	checkSize := 0
	if kind := header.byte(7) & 15; kind > 0 {
		checkSize = 4 << ((kind - 1) / 3)
	}
	skipPadded := func(n int) error {
		_, err := u.take(int((start-u.position())&3) + n)
		return err
	}
	for {
		size, err := u.in.ReadByte()
		if err != nil {
			return err
		} else if size == 0 {
			break
		}
		if header, err = u.take(4*int(size) + 3); err != nil {
			return err
		}
		filters, window, err := xzFilters(header)
		if err == nil {
			err = u.stream(lzmaCodec, 0, window, filters)
		}
		if err == nil {
			err = skipPadded(checkSize)
		}
		if err != nil {
			return err
		}
	}
	const indexCheck = 4
	blocks, err := readNumber(u.in, maxStreams)
	for i := int64(0); i < 2*blocks && err == nil; i++ {
		_, err = readNumber(u.in, 1<<62)
	}
	if err != nil {
		return err
	}
	return skipPadded(indexCheck + xzFooterSize)
}

// xzFilters reads a block's header. A filter that is not known stays applied, and so do those before it.
func xzFilters(header record) (filters []lzma.Filter, window uint32, err error) {
	flags, r := header.byte(0), bytes.NewReader(header[1:])
	for range flags>>6&1 + flags>>7 {
		_, _ = binary.ReadUvarint(r) // a size
	}
	for last := flags & 3; last >= 0; last-- {
		id, err1 := binary.ReadUvarint(r)
		size, err2 := binary.ReadUvarint(r)
		settings := make(record, min(size, uint64(len(header))))
		if _, err := io.ReadFull(r, settings); errors.Join(err, err1, err2) != nil {
			break
		}
		f := lzma.Filter{ID: byte(min(id, 0xff)), Setting: uint32(settings.uint32(0) | settings.byte(0))}
		switch {
		case last == 0 && id == lzma2Filter:
			return filters, uint32(min((2|uint64(f.Setting)&1)<<(f.Setting/2+11), lz.MaxDistance)), nil
		case f.Known():
			filters = append(filters, f)
		default:
			filters = nil
		}
	}
	return nil, 0, lz.Refusal("a block of it is not LZMA2")
}
