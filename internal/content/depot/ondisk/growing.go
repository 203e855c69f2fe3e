package ondisk

import (
	"cmp"
	"context"
	"io"
	"sync"
)

// growing lets goroutines read a draft while another writes it. The writer never waits for
// a reader, and buffers nothing: each may hold memory that the other is waiting for.
type growing struct {
	draft *patchDraft
	// idle runs each of the readers' waits.
	idle func(wait func())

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
	g.grown.Broadcast()
	return n, err
}

// end takes the writer's error, and returns it.
func (g *growing) end(err error) error {
	g.grown.L.Lock()
	defer g.grown.L.Unlock()
	g.ended = cmp.Or(err, io.EOF)
	g.grown.Broadcast()
	return err
}

// growingReader reads a draft from its start, until its context ends.
type growingReader struct {
	*growing
	ctx  context.Context
	read int64
}

func (g *growing) reader(ctx context.Context) io.Reader { return &growingReader{growing: g, ctx: ctx} }

func (g *growing) wake() {
	g.grown.L.Lock()
	defer g.grown.L.Unlock()
	g.grown.Broadcast()
}

func (g *growingReader) Read(p []byte) (int, error) {
	defer context.AfterFunc(g.ctx, g.wake)()
	g.grown.L.Lock()
	for g.read == g.written && g.ended == nil && g.ctx.Err() == nil {
		g.idle(g.grown.Wait)
	}
	unread, ended := g.written-g.read, g.ended
	g.grown.L.Unlock()
	if unread == 0 {
		return 0, cmp.Or(ended, g.ctx.Err())
	}
	n, err := g.draft.file.ReadAt(p[:min(int64(len(p)), unread)], g.read)
	g.read += int64(n)
	return n, err
}
