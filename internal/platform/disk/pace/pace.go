// Package pace brings bulk data to a disk in portions that each take it a moment.
//
// A disk serves its queue in order. One fsync of 64 MB keeps a card of 5 MB/s for 13 s, and a log's
// fsync of 100 bytes waits behind it. Between portions, that passes. See journal/slow-disks.md.
package pace

import (
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// moment is how long a portion should take.
	moment = 50 * time.Millisecond
	// longest bounds that on a disk which is slow to answer even the smallest write.
	longest = 500 * time.Millisecond

	firstPortion = 256 << 10
	leastPortion = 64 << 10
	// mostPortion bounds the stall when a disk that was fast has filled its own cache.
	mostPortion = 32 << 20
	// probe is a write that takes a disk no time but its latency.
	probe = 16 << 10
)

// Pacer has one portion at a time on its way to a disk, and sizes the next by what the last took.
type Pacer struct {
	// writeOut returns once a range is on the disk, and says how long that took.
	writeOut func(file *os.File, offset, length int64) (time.Duration, error)
	portion  atomic.Int64

	turn sync.Mutex
	// allowed is what a portion may take, and late is set if that is due to be measured again.
	allowed time.Duration
	late    bool
}

// New returns a Pacer for a real disk.
func New() *Pacer {
	return Over(func(file *os.File, offset, length int64) (time.Duration, error) {
		began := time.Now()
		err := writeOut(file, offset, length)
		return time.Since(began), err
	})
}

// Over returns a Pacer for any disk, such as a test's.
func Over(writeOut func(file *os.File, offset, length int64) (took time.Duration, err error)) *Pacer {
	p := &Pacer{writeOut: writeOut, allowed: moment}
	p.portion.Store(firstPortion)
	return p
}

// Portion is about what the disk writes in a moment.
func (p *Pacer) Portion() int64 { return p.portion.Load() }

// Sync is file.Sync for a file that is dirty between two offsets.
func (p *Pacer) Sync(file *os.File, from, to int64) error {
	if to-from > leastPortion {
		if err := p.Write(file, from, to); err != nil {
			return err
		}
	}
	return file.Sync()
}

// Write sends what is dirty between two offsets to the disk, which does not yet make it durable.
// The kernel reports a failure only once, so the caller must treat one as that of a Sync.
func (p *Pacer) Write(file *os.File, from, to int64) error {
	for from < to {
		length, err := p.writePortion(file, from, to-from)
		if err != nil {
			return err
		}
		from += length
	}
	return nil
}

func (p *Pacer) writePortion(file *os.File, offset, most int64) (length int64, err error) {
	p.turn.Lock()
	defer p.turn.Unlock()
	portion, probing := p.Portion(), p.late
	length = min(most, portion)
	if probing {
		length = min(most, probe)
	}
	took, err := p.writeOut(file, offset, length)
	p.late = false
	switch {
	case err != nil:
	case probing:
		// Smaller portions would only slow a disk that is far away, or busy with another program's writes.
		p.allowed = min(max(moment, 2*took), longest)
	case length >= leastPortion:
		fitting := int64(float64(length) * float64(p.allowed) / float64(max(took, 1)))
		if took <= p.allowed { // a short write that was quick says nothing against a longer one
			fitting = max(portion, min(fitting, 2*length))
		}
		p.portion.Store(min(max(fitting, leastPortion), mostPortion))
		p.late = took > p.allowed || p.allowed > moment
	}
	return length, err
}
