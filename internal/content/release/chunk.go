package release

import (
	"encoding/binary"
	"errors"

	"lodestar/internal/content/digest"
)

// Bounds on a chunk's length. Only a file's last chunk is below MinChunk.
const (
	MinChunk = 16 << 10
	MaxChunk = 256 << 10
)

// A cut is hard to make before normalChunk and easy after it, which keeps
// lengths near 64 KiB (FastCDC's normalised chunking).
const (
	normalChunk = 56 << 10
	hardCut     = 1 << (64 - 17)
	easyCut     = 1 << (64 - 14)
)

// Chunk names a run of one file's bytes.
type Chunk struct {
	Sum  digest.Sum
	Size uint32
}

// ChunkOf names data.
func ChunkOf(data []byte) Chunk { return Chunk{Sum: digest.Of(data), Size: uint32(len(data))} }

// Is reports whether data is the chunk's.
func (c Chunk) Is(data []byte) bool { return ChunkOf(data) == c }

// ErrMissing is what a Source wraps for a chunk that is absent or damaged.
var ErrMissing = errors.New("a chunk is missing or damaged")

// Source gives the bytes of chunks. It is safe for concurrent use.
type Source interface {
	// Append adds a chunk's bytes to buf. They are never wrong.
	Append(buf []byte, chunk Chunk) ([]byte, error)
}

// Sink takes chunks in any order, perhaps more than once. It is safe for
// concurrent use.
type Sink interface {
	// Put trusts that chunk is ChunkOf(data), and does not keep data.
	Put(chunk Chunk, data []byte) error
}

// Store is both a Source and a Sink.
type Store interface {
	Source
	Sink
}

// Derive makes another release of one that is in chunks, and adds its chunks there. It may return m.
type Derive func(m *Manifest, built Built, chunks Store) (*Manifest, error)

// Discard is the Sink for those who want only a manifest.
var Discard Sink = discard{}

type discard struct{}

func (discard) Put(Chunk, []byte) error { return nil }

// gear is part of the format: release ids depend on it.
var gear = func() (table [256]uint64) {
	for i := range table {
		sum := digest.Of([]byte{'g', 'e', 'a', 'r', byte(i)})
		table[i] = binary.BigEndian.Uint64(sum[:])
	}
	return table
}()

// Cut returns the length of the chunk that starts data, which must hold
// MaxChunk bytes or reach the end of its file. It keeps no state, so cutting
// may resume at any chunk boundary.
func Cut(data []byte) int {
	if len(data) <= MinChunk {
		return len(data)
	}
	normal, end := min(len(data), normalChunk), min(len(data), MaxChunk)
	n, hash := roll(data[MinChunk:normal], 0, hardCut)
	if n >= 0 {
		return MinChunk + n
	}
	n, _ = roll(data[normal:end], hash, easyCut)
	if n >= 0 {
		return normal + n
	}
	return end
}

// roll returns how many bytes it takes for the hash to fall below a bound, or -1.
func roll(data []byte, hash, below uint64) (int, uint64) {
	table := &gear
	done := 0
	for ; done+4 <= len(data); done += 4 { // the loop's own test would take as long as the hash
		four := data[done : done+4 : done+4]
		a := hash<<1 + table[four[0]]
		b := a<<1 + table[four[1]]
		c := b<<1 + table[four[2]]
		d := c<<1 + table[four[3]]
		if a < below || b < below || c < below || d < below {
			break
		}
		hash = d
	}
	for i, b := range data[done:] {
		hash = hash<<1 + table[b]
		if hash < below {
			return done + i + 1, hash
		}
	}
	return -1, hash
}

// Split cuts a whole file held in memory and gives its chunks to sink.
func Split(data []byte, sink Sink) ([]Chunk, error) {
	var chunks []Chunk
	for len(data) > 0 {
		n := Cut(data)
		chunk := ChunkOf(data[:n])
		if err := sink.Put(chunk, data[:n]); err != nil {
			return nil, err
		}
		chunks, data = append(chunks, chunk), data[n:]
	}
	return chunks, nil
}
