package delta

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/offheap"
)

// A zstd encoder takes up to 50 MB, so the whole process shares one for each core. A sync.Pool
// would strand some on idle threads and make others, so that a long build's memory kept growing.
var (
	compressing = make(chan struct{}, runtime.GOMAXPROCS(0))
	idle        idleCompressors
)

// compressorLife is how long they are kept after the last use of any.
const compressorLife = 5 * time.Second

type compressorKind struct {
	level  zstd.EncoderLevel
	window int
}

type compressor struct {
	*zstd.Encoder
	kind compressorKind
}

// idleCompressors has the one that was used last at its end.
type idleCompressors struct {
	mu     sync.Mutex
	all    []compressor
	used   time.Time
	expiry bool
}

func (c *idleCompressors) take(kind compressorKind) (compressor, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, z := range slices.Backward(c.all) {
		if z.kind == kind {
			c.all = slices.Delete(c.all, i, i+1)
			return z, nil
		}
	}
	z, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(kind.level), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(kind.window),
		zstd.WithLowerEncoderMem(true), zstd.WithEncoderCRC(false), zstd.WithSingleSegment(false))
	return compressor{z, kind}, err
}

func (c *idleCompressors) giveBack(z compressor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.all, c.used = append(c.all, z), time.Now()
	c.all = slices.Delete(c.all, 0, max(len(c.all)-cap(compressing), 0))
	if !c.expiry {
		c.expiry = true
		time.AfterFunc(compressorLife, c.expire)
	}
}

func (c *idleCompressors) expire() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if left := compressorLife - time.Since(c.used); left > 0 {
		time.AfterFunc(left, c.expire)
		return
	}
	c.all, c.expiry = nil, false
}

// compress takes a window of at most zstdWindow. An encoder's memory is that, and its tables.
func compress(arena *offheap.Arena, data []byte, level zstd.EncoderLevel, window int) ([]byte, error) {
	compressing <- struct{}{}
	defer func() { <-compressing }()
	z, err := idle.take(compressorKind{level, window})
	if err != nil {
		return nil, err
	}
	defer idle.giveBack(z)
	return z.EncodeAll(data, offheap.Spill[byte](arena, z.MaxEncodedSize(len(data)))[:0]), nil
}
