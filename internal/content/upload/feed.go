package upload

import (
	"context"
	"sync/atomic"
	"time"

	"lodestar/internal/content/release"
)

const (
	leastFed = 1 << 20
	// mostFed bounds the batches that wait for one peer, and feedStreams the requests under way to it.
	mostFed, feedStreams = 64, 4
	feedPatience         = 30 * time.Second
)

// feed passes an upload's batches on to a peer as they came, so that its copy is nearly whole when the upload ends.
// The upload never waits for it. It drops what the peer is too slow for, and all after a failure:
// the peer fetches that when it is asked to keep the release, and not before then does the copy count.
type feed struct {
	peer     Client
	manifest *release.Manifest
	turns    chan struct{}
	waiting  atomic.Int64
	failed   atomic.Bool
}

// newFeed has no turn to give until the peer has the manifest.
func newFeed(peer Client, m *release.Manifest) *feed {
	r := &feed{peer: peer, manifest: m, turns: make(chan struct{}, feedStreams)}
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), feedPatience)
		defer cancel()
		_, err := peer.ask(ctx, "/begin", m)
		r.failed.Store(err != nil)
		for range feedStreams {
			r.turns <- struct{}{}
		}
	}()
	return r
}

// sharedBuffer goes back to the pool once all its users have let go.
type sharedBuffer struct {
	*buffer
	users atomic.Int32
}

func newSharedBuffer() *sharedBuffer {
	s := &sharedBuffer{buffer: buffers.Get().(*buffer)}
	s.users.Store(1)
	return s
}

func (s *sharedBuffer) letGo() {
	if s.users.Add(-1) == 0 {
		buffers.Put(s.buffer)
	}
}

// passOn takes a batch that lies in a buffer.
func passOn(b batch, in *sharedBuffer, feeds []*feed) {
	for _, r := range feeds {
		if !r.failed.Load() && r.waiting.Load() < mostFed {
			r.waiting.Add(1)
			in.users.Add(1)
			go r.send(b, in)
		}
	}
}

// send keeps the buffer after a failure, since the transport may still be reading it.
func (r *feed) send(b batch, in *sharedBuffer) {
	defer r.waiting.Add(-1)
	<-r.turns
	defer func() { r.turns <- struct{}{} }()
	if r.failed.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), feedPatience)
	defer cancel()
	if r.peer.postBatch(ctx, r.manifest, b) != nil {
		r.failed.Store(true)
		return
	}
	in.letGo()
}
