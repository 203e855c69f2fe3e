package ondisk

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/klauspost/compress/s2"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
)

// A member answers each chunk that it is asked for with a record:
//
//	0                     it lacks the chunk
//	1 bytes
//	2 length(4) S2 block  only if the request has a packing
type record []byte

const (
	absentRecord = iota
	plainRecord
	packedRecord

	packedHeader = 5
)

// packing is what a request says of packed records. One of 3.1 says nothing, and reads none.
type packing string

const (
	packingKey = "packing"

	// mayPack takes a record that is packed already, and mustPack asks for the work too.
	mayPack  packing = "may"
	mustPack packing = "please"
)

// packed returns a plain record packed into buf, unless that saves little.
func (r record) packed(buf []byte) record {
	block := s2.Encode(buf[packedHeader:], r[1:])
	if len(block) > len(r)-len(r)/8 {
		return r
	}
	binary.LittleEndian.PutUint32(buf[1:], uint32(len(block)))
	buf[0] = packedRecord
	return buf[:packedHeader+len(block)]
}

// buffers hold one chunk in either form.
type buffers struct {
	plain, packed []byte
	// quick was taken of the last chunk that was read, before its hash.
	quick release.QuickSum
}

var bufferPool = sync.Pool{New: func() any {
	return &buffers{plain: make([]byte, 1+release.MaxChunk), packed: make([]byte, packedHeader+s2.MaxEncodedLen(release.MaxChunk))}
}}

// recordOf answers for a chunk. r is the record in which it came, or nil.
func (b *buffers) recordOf(chunk release.Chunk, r record, stored release.Source, asked packing) record {
	if r == nil || r[0] == packedRecord && asked == "" {
		var err error
		if r, err = stored.Append(append(b.plain[:0], plainRecord), chunk); err != nil {
			return record{absentRecord}
		}
	}
	if r[0] == plainRecord && asked == mustPack {
		return r.packed(b.packed)
	}
	return r
}

var errWrongChunk = errors.New("it sent a wrong chunk")

// read returns the next record and its chunk's bytes, which are right. Both are nil if the peer lacks it.
func (b *buffers) read(in *bufio.Reader, chunk release.Chunk) (r record, data []byte, err error) {
	kind, err := in.ReadByte()
	if err != nil || kind == absentRecord {
		return nil, nil, err
	}
	r = b.plain[:1+chunk.Size]
	r[0], data = kind, r[1:]
	if kind == plainRecord {
		_, err = io.ReadFull(in, data)
	} else {
		r, err = b.unpack(in, data)
	}
	b.quick = release.QuickSumOf(data)
	if err == nil && release.ChunkOf(data) != chunk {
		err = errWrongChunk
	}
	return r, data, err
}

// unpack reads the rest of a packed record, whose chunk must fill data.
func (b *buffers) unpack(in io.Reader, data []byte) (record, error) {
	b.packed[0] = packedRecord
	if _, err := io.ReadFull(in, b.packed[1:packedHeader]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(b.packed[1:])
	if length > release.MaxChunk {
		return nil, errWrongChunk
	}
	block := b.packed[packedHeader:][:length]
	if _, err := io.ReadFull(in, block); err != nil {
		return nil, err
	}
	if size, err := s2.DecodedLen(block); err != nil || size != len(data) {
		return nil, errWrongChunk
	}
	if _, err := s2.Decode(data, block); err != nil {
		return nil, errWrongChunk
	}
	return b.packed[:packedHeader+length], nil
}

// Packing takes three times the processor of sending, so it is asked only of a peer that has been slower than it.
const (
	// slowStream is the bytes a second below which a stream is slow. All of a pull's then just pass a gigabit.
	slowStream = 160e6 / fetchStreams
	// paceSample is how much is taken plain before a peer is judged, for paceLife.
	paceSample = 4 << 20
	paceLife   = 10 * time.Minute
)

// paces knows how fast each peer has sent plain chunks.
type paces struct {
	mu sync.Mutex
	of map[lan.Peer]pace
}

type pace struct {
	bytes int64
	took  time.Duration
	began time.Time
	// fast is set by one batch that no gigabit could have carried. The others were slow for want of processors, which packing would only add to.
	fast bool
}

func (p *paces) packing(peer lan.Peer) packing {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at := p.of[peer]; time.Since(at.began) < paceLife && !at.fast && at.bytes >= paceSample && float64(at.bytes) < slowStream*at.took.Seconds() {
		return mustPack
	}
	return mayPack
}

// note follows a batch that was not asked for packed. A small one shows only the round trip.
func (p *paces) note(peer lan.Peer, bytes int64, took time.Duration) {
	if bytes < batchBytes/4 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.of == nil {
		p.of = map[lan.Peer]pace{}
	}
	at := p.of[peer]
	if time.Since(at.began) >= paceLife {
		at = pace{began: time.Now()}
	}
	p.of[peer] = pace{at.bytes + bytes, at.took + took, at.began, at.fast || float64(bytes) > slowStream*fetchStreams*took.Seconds()}
}
