package ondisk

import (
	"slices"
	"sync"
	"time"

	"lodestar/internal/content/digest"
)

const (
	passingBytes = 32 << 20
	// passingLife outlasts a follower's stall on its disk.
	passingLife = 15 * time.Second
)

// passing keeps the records that an agent has received, while another is behind it in line. They go on
// as they came, so a chunk is read and packed once for a whole chain, however far its members fall behind.
// Nothing checks them here, since whoever gets one hashes it.
type passing struct {
	// inMemory bounds the bytes of records. The oldest leave first, and go to spill if they are packed and were never taken.
	inMemory int

	mu sync.Mutex
	// records is nil unless a chunk has been asked for within passingLife.
	records map[digest.Sum]*passed
	order   []digest.Sum
	bytes   int
	spill   spill
	expiry  *time.Timer
}

type passed struct {
	record record
	taken  bool
}

// asked follows each request for chunks.
func (p *passing) asked() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.records == nil {
		p.records = map[digest.Sum]*passed{}
	}
	if p.expiry == nil {
		p.expiry = time.AfterFunc(passingLife, p.forget)
	}
	p.expiry.Reset(passingLife)
}

func (p *passing) forget() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.records, p.order, p.bytes = nil, nil, 0
	p.spill.clear()
}

func (p *passing) add(sum digest.Sum, r record) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.records == nil || p.records[sum] != nil {
		return
	}
	p.records[sum], p.order, p.bytes = &passed{record: slices.Clone(r)}, append(p.order, sum), p.bytes+len(r)
	for ; p.bytes > p.inMemory; p.order = p.order[1:] {
		oldest := p.records[p.order[0]]
		if !oldest.taken && oldest.record[0] == packedRecord {
			p.spill.add(p.order[0], oldest.record)
		}
		p.bytes -= len(oldest.record)
		delete(p.records, p.order[0])
	}
}

// take returns a chunk's record, or nil. It may use buf.
func (p *passing) take(sum digest.Sum, buf []byte) record {
	p.mu.Lock()
	defer p.mu.Unlock()
	if kept := p.records[sum]; kept != nil {
		kept.taken = true
		return kept.record
	}
	return p.spill.take(sum, buf)
}
