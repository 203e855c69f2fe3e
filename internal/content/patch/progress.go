package patch

import (
	"io"
	"slices"
	"sync"
)

// progress finds how much of a patch has been decoded, although its units end in any order.
type progress struct {
	patch io.Reader
	read  int64
	tell  func(bytes int64, sunk bool)
	// hasMembers is set from the first unit with some of an archive.
	hasMembers bool

	mu sync.Mutex
	// open are the units from the first that has not been told of.
	open []*openRange
}

type openRange struct {
	end        int64
	sunk, done bool
}

func (p *progress) Read(buf []byte) (int, error) {
	n, err := p.patch.Read(buf)
	p.read += int64(n)
	return n, err
}

// track wraps the work on the unit that has just been read, beyond which so many bytes are buffered.
func (p *progress) track(work func() error, runs []freshRun, buffered int) func() error {
	if p.tell == nil {
		return work
	}
	p.hasMembers = p.hasMembers || slices.ContainsFunc(runs, func(r freshRun) bool { return !r.owner.isFile() })
	own := &openRange{end: p.read - int64(buffered), sunk: !p.hasMembers}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = append(p.open, own)
	return func() error {
		err := work()
		p.mu.Lock()
		defer p.mu.Unlock()
		for own.done = err == nil; len(p.open) > 0 && p.open[0].done; p.open = p.open[1:] {
			p.tell(p.open[0].end, p.open[0].sunk)
		}
		return err
	}
}
