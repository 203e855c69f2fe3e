package release

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"context"
	"errors"
	"io"
	"io/fs"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"
)

// mostHistory is the largest window or dictionary that zstd and xz write.
const mostHistory = 2 << 30

// decompressor opens a stream. Nothing reads from the source once that is closed.
type decompressor func(source io.Reader) (io.ReadCloser, error)

// decompressorFor goes by a stream's first bytes. It is nil for one that is not compressed.
func decompressorFor(head []byte) decompressor {
	starts := func(magic string) bool { return bytes.HasPrefix(head, []byte(magic)) }
	switch {
	case starts("\x1f\x8b"):
		return func(source io.Reader) (io.ReadCloser, error) { return gzip.NewReader(source) }
	case starts("\xfd7zXZ"):
		return openXZ
	case starts("BZh"):
		return openBzip2
	case IsZstd(head):
		return openZstd
	}
	return nil
}

// IsZstd goes by a stream's first bytes. pzstd, for one, starts with a skippable frame.
func IsZstd(head []byte) bool {
	return len(head) >= 4 && (string(head[:4]) == "\x28\xb5\x2f\xfd" || head[0]&0xf0 == 0x50 && string(head[1:4]) == "\x2a\x4d\x18")
}

func openBzip2(source io.Reader) (io.ReadCloser, error) {
	return io.NopCloser(bzip2.NewReader(source)), nil
}

func openXZ(source io.Reader) (io.ReadCloser, error) {
	reader, err := xz.NewReader(source, mostHistory)
	return io.NopCloser(reader), err
}

func openZstd(source io.Reader) (io.ReadCloser, error) {
	decoder, err := zstd.NewReader(source, zstd.WithDecoderMaxWindow(mostHistory), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return decoder.IOReadCloser(), nil
}

// isNoFurtherStream reports whether a decompressor, having finished and checked
// one stream, found that what follows is not another.
func isNoFurtherStream(err error) bool {
	return errors.Is(err, gzip.ErrHeader) || errors.Is(err, zstd.ErrMagicMismatch) || errors.Is(err, xz.ErrFormat) ||
		errors.Is(err, bzip2.StructuralError("bad magic value in continuation file"))
}

// withLongerPadding adds to the zeros with which tar programs fill their last
// block on a pipe. A decompressor takes very few for a stream that was cut short.
func withLongerPadding(file io.ReaderAt, size int64, stream io.Reader) *bufio.Reader {
	last := []byte{1}
	if _, err := file.ReadAt(last, size-1); err == nil && last[0] == 0 && size%tarBlock == 0 {
		stream = io.MultiReader(stream, bytes.NewReader(make([]byte, 16)))
	}
	return bufio.NewReaderSize(stream, 64<<10)
}

// inputError blames the archive for any failure but the disk's or the caller's.
// One that is sound but cannot be read is not called damaged, or its owner would look in the wrong place.
func inputError(err error) error {
	var diskErr *fs.PathError
	switch {
	case err == nil, errors.Is(err, ErrInvalid), errors.As(err, &diskErr), errors.Is(err, context.Canceled), errors.Is(err, context.DeadlineExceeded):
		return err
	case errors.Is(err, io.ErrUnexpectedEOF), errors.Is(err, io.EOF), errors.Is(err, zip.ErrFormat), errors.Is(err, xz.ErrBuf):
		return invalid("the archive is truncated")
	case errors.Is(err, xz.ErrOptions), errors.Is(err, xz.ErrUnsupportedCheck):
		return invalid("it was made with an xz filter that cannot be read, such as --arm64 or --riscv; compress it without that")
	case errors.Is(err, xz.ErrMemlimit), errors.Is(err, zstd.ErrWindowSizeExceeded), errors.Is(err, zstd.ErrDecoderSizeExceeded):
		return invalid("it was compressed with a window of more than %d GiB; compress it with a smaller one", mostHistory>>30)
	case errors.Is(err, zstd.ErrUnknownDictionary):
		return invalid("it was compressed with a zstd dictionary; compress it without one")
	}
	return invalid("the archive is damaged (%v)", err)
}
