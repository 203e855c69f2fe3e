package container

import (
	"errors"
	"io"

	"lodestar/internal/content/patch/bzip2"
)

// bzip2Streams reads streams for as long as there are any.
func (u *unpacker) bzip2Streams() error {
	for {
		head, err := u.in.Peek(SniffSize)
		if errors.Is(err, io.EOF) {
			err = nil
		}
		if err != nil || !bzip2.Is(head) {
			return err
		}
		u.seek(u.position() + bzip2.HeaderSize)
		if err := u.stream(bzip2Codec, 0, 0, nil); err != nil {
			return err
		}
	}
}
