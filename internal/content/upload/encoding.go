package upload

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// encoding spares the operator's line: programs and inflated layers shrink to a third.
const encoding = "zstd"

// Neither can fail with these options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(1<<20), zstd.WithEncoderCRC(false))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*MaxBody))
		return d
	})
)

// encoded compresses a body if that makes it smaller.
func encoded(body []byte) (_ []byte, coding string) {
	if smaller := encoder().EncodeAll(body, make([]byte, 0, len(body))); len(smaller) < len(body) {
		return smaller, encoding
	}
	return body, ""
}

func decoded(r *http.Request) (io.Reader, error) {
	if r.Header.Get("Content-Encoding") != encoding {
		return r.Body, nil
	}
	body, err := io.ReadAll(io.LimitReader(r.Body, MaxBody))
	if err != nil {
		return nil, err
	}
	if body, err = decoder().DecodeAll(body, nil); err != nil {
		return nil, fmt.Errorf("%w: %w", errBadChunk, err)
	}
	return bytes.NewReader(body), nil
}
