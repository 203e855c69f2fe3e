// Package growing lets a patch be checked while it is being written.
package growing

import (
	"cmp"
	"context"
	"io"
	"sync"
)

// File lets goroutines read a file while another writes it. The writer never waits for
// a reader, and buffers nothing: each may hold memory that the other is waiting for.
type File struct {
	// Idle runs each of the readers' waits.
	Idle func(wait func())

	writer io.Writer
	file   io.ReaderAt

	grown   *sync.Cond
	written int64
	// ended is why nothing more will be written: io.EOF if the patch is whole.
	ended error
}

// New takes an empty file, and a writer that appends to it at once.
func New(writer io.Writer, file io.ReaderAt) *File {
	return &File{Idle: func(wait func()) { wait() }, writer: writer, file: file, grown: sync.NewCond(&sync.Mutex{})}
}

func (f *File) Write(data []byte) (int, error) {
	n, err := f.writer.Write(data)
	f.change(func() { f.written += int64(n) })
	return n, err
}

// End takes the writer's error, and returns it.
func (f *File) End(err error) error {
	f.change(func() { f.ended = cmp.Or(err, io.EOF) })
	return err
}

func (f *File) change(edit func()) {
	f.grown.L.Lock()
	defer f.grown.L.Unlock()
	edit()
	f.grown.Broadcast()
}

// Reader reads from the start, and waits for more until ctx ends.
func (f *File) Reader(ctx context.Context) io.Reader { return &reader{f: f, ctx: ctx} }

type reader struct {
	f    *File
	ctx  context.Context
	read int64
}

func (r *reader) Read(p []byte) (int, error) {
	f := r.f
	defer context.AfterFunc(r.ctx, func() { f.change(func() {}) })()
	f.grown.L.Lock()
	for r.read == f.written && f.ended == nil && r.ctx.Err() == nil {
		f.Idle(f.grown.Wait)
	}
	unread, ended := f.written-r.read, f.ended
	f.grown.L.Unlock()
	if unread == 0 {
		return 0, cmp.Or(ended, r.ctx.Err())
	}
	n, err := f.file.ReadAt(p[:min(int64(len(p)), unread)], r.read)
	r.read += int64(n)
	return n, err
}
