package delta

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"sync"

	"github.com/klauspost/compress/zstd"

	"lodestar/internal/content/patch/brisk"
	"lodestar/internal/content/patch/lzma"
	"lodestar/internal/content/patch/offheap"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/cursor"
)

// The streams of a swift delta. Each has bytes of one kind, so that zstd finds their patterns.
const (
	// streamPrologue has the fixes, and the corrections to the moves.
	streamPrologue = iota
	// For each segment, these have the literals before it, the change in its offset, and its length.
	streamGaps
	streamOffsets
	streamLengths
	// For each byte that differs from what its segment predicts, these have its distance from the last, and the difference.
	streamSkips
	streamEdits
	streamLiterals
	streamCount
)

// streamBlock is how much of a stream is one frame, and so one core's work. A frame is
// zstd's, or from version.Fourth a block of package lzma, which its first byte tells.
const streamBlock = lzma.MaxBlock

// This does not compile unless package brisk takes a whole block.
const _ uint = brisk.MaxFrame - streamBlock

type streams [streamCount][]byte

// roomFor is the byte that tells a decoder how much memory the streams take, and roomOf that memory.
func roomFor(size int) (code byte) {
	for roomOf(code) < size {
		code++
	}
	return code
}

func roomOf(code byte) int { return (4 + int(code&3)) << min(code>>2, 40) }

type block struct {
	stream     int
	raw, frame []byte
}

func (s *streams) blocks() (blocks []block) {
	for stream, data := range s {
		for at := 0; at < len(data); at += streamBlock {
			end := min(at+streamBlock, len(data))
			blocks = append(blocks, block{stream: stream, raw: data[at:end:end]})
		}
	}
	return blocks
}

// write gives the length of each stream, the length of each block's frame, and the frames. A block
// that does not shrink stands for its frame. It returns what each stream took.
func (s *streams) write(w io.Writer, pack func(raw []byte) (frame []byte, err error)) (sizes [streamCount]int, err error) {
	blocks := s.blocks()
	errs := make([]error, len(blocks))
	offheap.Each(len(blocks), func(i int) {
		b := &blocks[i]
		b.frame, errs[i] = pack(b.raw)
		if len(b.frame) >= len(b.raw) {
			b.frame = b.raw
		}
	})
	var head []byte
	for _, data := range s {
		head = binary.AppendUvarint(head, uint64(len(data)))
	}
	for _, b := range blocks {
		head, sizes[b.stream] = binary.AppendUvarint(head, uint64(len(b.frame))), sizes[b.stream]+len(b.frame)
	}
	if err = errors.Join(errs...); err == nil {
		_, err = w.Write(head)
	}
	for i := 0; i < len(blocks) && err == nil; i++ {
		_, err = w.Write(blocks[i].frame)
	}
	return sizes, err
}

// It cannot fail with these options, and decodes only into the room that it is given.
var decompressor = sync.OnceValue(func() *zstd.Decoder {
	z, _ := zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true), zstd.WithDecoderMaxWindow(zstdWindow), zstd.WithDecoderConcurrency(0))
	return z
})

// readStreams takes no more than room, beside target. Literals as long as that go straight there.
func readStreams(v version.Number, code []byte, arena *offheap.Arena, room int, target []byte, pause func()) (s streams, err error) {
	in := cursor.Over(code)
	for stream := range s {
		switch size := in.Count(math.MaxInt32); {
		case stream == streamLiterals && size == len(target):
			s[stream] = target
		case size > room:
			return s, ErrMalformed
		default:
			s[stream], room = offheap.Spill[byte](arena, size), room-size
		}
	}
	blocks := s.blocks()
	lengths := make([]int, len(blocks))
	for i := range lengths {
		lengths[i] = in.Count(in.Len())
	}
	for i := range blocks {
		blocks[i].frame = in.Take(lengths[i])
	}
	if in.Failed() || in.Len() > 0 {
		return s, ErrMalformed
	}
	errs := make([]error, len(blocks))
	offheap.Each(len(blocks), func(i int) {
		pause()
		raw := blocks[i].raw
		if len(blocks[i].frame) == len(raw) {
			copy(raw, blocks[i].frame)
		} else if !unpack(v, raw, blocks[i].frame) {
			errs[i] = ErrMalformed
		}
	})
	return s, errors.Join(errs...)
}

// unpack reports whether a frame fills raw exactly.
func unpack(v version.Number, raw, frame []byte) bool {
	if v >= version.Fourth && len(frame) > 0 && frame[0] == 0 {
		return lzma.Decompress(raw, frame)
	}
	out, err := decompressor().DecodeAll(frame, raw[:0])
	if err != nil || len(out) != len(raw) {
		return false
	} else if &out[0] != &raw[0] {
		copy(raw, out)
	}
	return true
}

// allRandom reports whether every sample of a block looks random. LZMA would only enlarge that, and slowly.
func allRandom(raw []byte) bool {
	const sample, every = 4 << 10, 64 << 10
	for at := 0; at < len(raw); at += every {
		if !LooksRandom(raw[at:min(at+sample, len(raw))]) {
			return false
		}
	}
	return true
}

// numbers reads a stream of varints. After one that is missing or out of range, it has failed for good.
type numbers struct {
	data   []byte
	failed bool
}

func (n *numbers) next(least, most int) int {
	v, size := binary.Varint(n.data)
	if size <= 0 || v < int64(least) || v > int64(most) {
		n.failed = true
		return least
	}
	n.data = n.data[size:]
	return int(v)
}

func appendNumbers(stream []byte, values ...int) []byte {
	for _, v := range values {
		stream = binary.AppendVarint(stream, int64(v))
	}
	return stream
}
