package upload

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lodestar/internal/content/release"
)

const (
	leastFed = 1 << 20
	// mostFed bounds the bytes that wait for one peer, and feedStreams the requests under way to it.
	mostFed, feedStreams = 24 << 20, 4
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

// passOn does not keep the batch's body.
func passOn(b batch, feeds []*feed) {
	copied := sync.OnceValue(func() batch { return batch{slices.Clone(b.body), b.coding} })
	for _, r := range feeds {
		if !r.failed.Load() && r.waiting.Load() < mostFed {
			r.waiting.Add(int64(len(b.body)))
			go r.send(copied())
		}
	}
}

func (r *feed) send(b batch) {
	defer r.waiting.Add(-int64(len(b.body)))
	<-r.turns
	defer func() { r.turns <- struct{}{} }()
	if r.failed.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), feedPatience)
	defer cancel()
	if r.peer.postBatch(ctx, r.manifest, b) != nil {
		r.failed.Store(true)
	}
}
