package upload

import (
	"fmt"
	"io"
	"net/http"
	"runtime"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/release"
)

// encoding spares the operator's line: programs and inflated layers shrink to a third.
const encoding = "zstd"

func coders() int { return min(runtime.GOMAXPROCS(0), mostStreams) }

// Neither can fail with these options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(coders()), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*MaxBody), zstd.WithDecoderConcurrency(coders()))
		return d
	})
)

// buffer holds a batch's chunks, plain or compressed.
type buffer [MaxBody + release.MaxChunk]byte

var buffers = sync.Pool{New: func() any { return new(buffer) }}

// batch is the body of a request with chunks.
type batch struct {
	body   []byte
	coding string
}

// compressed is the batch itself, unless that makes it smaller.
func (b batch) compressed(into *buffer) batch {
	if smaller := encoder().EncodeAll(b.body, into[:0]); len(smaller) < len(b.body) {
		return batch{smaller, encoding}
	}
	return b
}

func readBatch(r *http.Request, into *buffer) (batch, error) {
	// io.ReadFull would take a body that was cut short for one that has ended.
	filled, err := 0, error(nil)
	for filled <= MaxBody && err == nil {
		var n int
		n, err = r.Body.Read(into[filled:])
		filled += n
	}
	if filled > MaxBody {
		return batch{}, fmt.Errorf("%w: a request may have %d bytes", errBadChunk, MaxBody)
	} else if err == io.EOF { //nolint:errorlint // A reader never wraps it.
		err = nil
	}
	return batch{into[:filled], r.Header.Get("Content-Encoding")}, err
}

func (b batch) plain(into *buffer) ([]byte, error) {
	if b.coding != encoding {
		return b.body, nil
	}
	plain, err := decoder().DecodeAll(b.body, into[:0])
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errBadChunk, err)
	}
	return plain, nil
}
