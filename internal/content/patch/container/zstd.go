package container

import (
	"errors"
	"io"

	"lodestar/internal/content/patch/lz"
)

const zstdMagic = "\x28\xb5\x2f\xfd"

func isSkippableFrame(head record) bool { return head.uint32(0)&^15 == 0x184d2a50 }

// zstdFrames reads frames for as long as there are any.
func (u *unpacker) zstdFrames() error {
	const skippableHeader = 8
	for {
		head, err := u.in.Peek(skippableHeader)
		switch {
		case err != nil && !errors.Is(err, io.EOF):
			return err
		case isSkippableFrame(head):
			u.seek(u.position() + skippableHeader + int64(record(head).uint32(4)))
		case record(head).has(0, zstdMagic):
			if err := u.zstdFrame(); err != nil {
				return err
			}
		default:
			return nil
		}
	}
}

func (u *unpacker) zstdFrame() error {
	const hasChecksum, singleSegment = 4, 32
	header, err := u.take(len(zstdMagic) + 1)
	if err != nil {
		return err
	}
	flags := header.byte(len(zstdMagic))
	// One byte more has the window, or in a single segment the size if that has no field of its own.
	size := [...]int{0, 1, 2, 4}[flags&3] + [...]int{0, 2, 4, 8}[flags>>6]
	if flags&singleSegment == 0 || flags>>6 == 0 {
		size++
	}
	if header, err = u.take(size); err != nil {
		return err
	}
	window := uint64(lz.MaxDistance)
	if flags&singleSegment == 0 {
		window = min(window, uint64(8+header[0]&7)<<(7+header[0]>>3))
	}
	if err := u.stream(zstdCodec, 0, uint32(window), nil); err != nil {
		return err
	}
	_, err = u.take(flags & hasChecksum)
	return err
}
