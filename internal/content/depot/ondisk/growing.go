package ondisk

import (
	"cmp"
	"io"
	"sync"
)

// growing lets one goroutine read a draft while another writes it. The writer never waits for
// the reader, and buffers nothing: each may hold memory that the other is waiting for.
type growing struct {
	draft *patchDraft
	// idle runs each of the reader's waits.
	idle func(wait func())
	read int64

	grown   *sync.Cond
	written int64
	// ended is why nothing more will be written: io.EOF if the patch is whole.
	ended error
}

func newGrowing(draft *patchDraft) *growing {
	return &growing{draft: draft, idle: func(wait func()) { wait() }, grown: sync.NewCond(&sync.Mutex{})}
}

func (g *growing) Write(data []byte) (int, error) {
	n, err := g.draft.Write(data)
	g.grown.L.Lock()
	defer g.grown.L.Unlock()
	g.written += int64(n)
	g.grown.Signal()
	return n, err
}

// end takes the writer's error, and returns it.
func (g *growing) end(err error) error {
	g.grown.L.Lock()
	defer g.grown.L.Unlock()
	g.ended = cmp.Or(err, io.EOF)
	g.grown.Signal()
	return err
}

func (g *growing) Read(p []byte) (int, error) {
	g.grown.L.Lock()
	for g.read == g.written && g.ended == nil {
		g.idle(g.grown.Wait)
	}
	unread, ended := g.written-g.read, g.ended
	g.grown.L.Unlock()
	if unread == 0 {
		return 0, ended
	}
	n, err := g.draft.file.ReadAt(p[:min(int64(len(p)), unread)], g.read)
	g.read += int64(n)
	return n, err
}
