package ondisk

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/urgency"
	"lodestar/internal/protocol/wire"
)

const (
	fetchStreams = 4
	// Batches are small so that chunks arrive nearly in order, which those behind
	// in line depend on once this member has had to begin again with another peer.
	batchBytes  = 1 << 20
	batchChunks = 4096
	// The ground's replicas may be far apart, where each batch costs a round trip, and no one is behind them in line.
	groundBatchBytes = 16 << 20
)

// Fetch implements depot.Depot.
func (d *Depot) Fetch(id digest.Sum, done func(error)) {
	letGo := d.store.Hold(id)
	var err error
	d.config.Loop.Go(func() {
		d.Admission.collectFirst(id.Short())
		err = d.fetch(d.ctx, id)
		if files.IsFull(err) {
			d.Admission.dropDrafts(func(target digest.Short) bool { return target == id.Short() })
		}
	}, func() {
		d.keepUntilRetain(id)
		letGo()
		done(err)
	})
}

// fetch makes a release whole and durable here.
func (d *Depot) fetch(ctx context.Context, id digest.Sum) error {
	defer d.store.Hold(id)()
	d.stopFollowing(id)
	defer d.fetches.take(id)()
	lease := d.store.Lease()
	defer lease.Close()
	m, _ := d.store.Manifest(id)
	if m == nil {
		m = manifestCopies{d}.find(id)
	}
	var err error
	if m == nil || len(d.store.Missing(m)) > 0 {
		m, err = d.gather(ctx, id, m)
	} else if d.store.Has(id) {
		return nil
	}
	if err == nil {
		err = d.commit(m)
	}
	if err != nil && m != nil {
		d.garbage.Store(true)
	}
	return err
}

func (d *Depot) commit(m *release.Manifest) error {
	if d.config.rereads { // one that has rotted then counts as missing, and the caller's next try stores it anew
		d.store.Reread(m)
	}
	if err := d.store.Commit(m); err != nil {
		return err
	}
	d.drafts.supply(m.ID())
	d.notify()
	if len(d.store.Damaged()) > 0 {
		d.audit.raise() // The new chunks may mend other releases.
	}
	return nil
}

// gather brings the manifest, if m is nil, and the chunks that are missing.
func (d *Depot) gather(ctx context.Context, id digest.Sum, m *release.Manifest) (*release.Manifest, error) {
	failure, joined, unheard := depot.ErrAbsent, false, len(d.otherReplicas())
	// pull reports whether there is no use in asking anyone else.
	pull := func(peer lan.Peer) bool {
		err := d.pullChunks(ctx, peer, m.ID(), d.store.Lacking(m.Chunks()))
		if len(d.store.Missing(m)) == 0 {
			failure = nil
		} else if err != nil {
			failure = err
		}
		return failure == nil || isStoreError(err)
	}
asking:
	for peer := range d.sources(ctx, id) {
		if !peer.Machine {
			unheard--
		}
		if m == nil {
			var err error
			if m, err = d.pullManifest(ctx, peer, id); err != nil {
				if !errors.Is(err, errNotFound) {
					failure = err
				}
				continue
			}
		}
		if !joined {
			joined = true
			end, err := d.Admission.chunks(d.IsUrgent(id.Short()), d.store.Lacking(m.Chunks()), 0)
			if err != nil {
				failure = err
				break
			}
			defer end()
			if err := d.takeOffered(ctx); err != nil {
				failure = err
				break
			}
			for elder := range d.joinSwarm(ctx, m) {
				if pull(elder) {
					break asking
				}
			}
		}
		if pull(peer) {
			break
		}
	}
	if errors.Is(failure, depot.ErrAbsent) && unheard > 0 {
		failure = fmt.Errorf("%w, and %w", failure, depot.ErrUnheard)
	}
	if failure != nil {
		return m, fmt.Errorf("fetching release %s: %w", id.Short(), failure)
	}
	return m, nil
}

// storeError is a failure of this node's disk, which no other peer can help.
type storeError struct{ error }

func (e storeError) Unwrap() error { return e.error }

func isStoreError(err error) bool { return errors.As(err, new(storeError)) }

func (d *Depot) pullManifest(ctx context.Context, peer lan.Peer, id digest.Sum) (*release.Manifest, error) {
	if offered, ok := ctx.Value(offerKey{}).(offer); ok && digest.Of(offered.manifest) == id {
		return d.store.Decode(offered.manifest)
	}
	data, err := d.callFor(ctx, id, peer, "manifests/"+id.String(), release.MaxManifest)
	if err != nil {
		return nil, err
	}
	if digest.Of(data) != id {
		return nil, fmt.Errorf("%s sent the wrong manifest", peer)
	}
	return d.store.Decode(data)
}

// chunkSource is a peer, as the streams of one pull share it.
type chunkSource struct {
	peer     lan.Peer
	patience time.Duration
	// abreast is set for a follower that has kept up with a draft, which packing would only slow.
	abreast bool
	// received counts chunks.
	received atomic.Int64
}

// abreastKey has a pull's chunkSource.abreast in its context.
type abreastKey struct{}

// pullChunks takes whichever of some chunks of a release a peer has. Every member
// asks in the same order, so they can be passed on as they arrive.
func (d *Depot) pullChunks(ctx context.Context, peer lan.Peer, id digest.Sum, chunks []release.Chunk) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	source := &chunkSource{peer: peer, patience: stallTimeout, abreast: ctx.Value(abreastKey{}) == true}
	if peer.Machine && d.config.Self.Machine {
		source.patience = elderTimeout
		go func(ctx context.Context) {
			d.watchElder(ctx, peer, id, &source.received)
			cancel(errStalled)
		}(ctx)
	}
	if d.config.Self.Machine { // what a replica copies is never paused: a save or a report waits for it
		var end func()
		ctx, end = d.work(ctx, id.Short())
		defer end()
	}
	size := d.batchFor(chunks)
	streams, ctx := errgroup.WithContext(ctx)
	streams.SetLimit(fetchStreams)
	for len(chunks) > 0 && urgency.Yield(ctx) == nil {
		n := 0
		for bytes := 0; n < min(len(chunks), batchChunks) && bytes < size; n++ {
			bytes += int(chunks[n].Size)
		}
		batch := chunks[:n]
		chunks = chunks[n:]
		streams.Go(func() error { return d.pullBatch(ctx, source, id, batch) })
	}
	if len(chunks) > 0 {
		return cmp.Or(streams.Wait(), context.Cause(ctx))
	}
	return streams.Wait()
}

// batchFor is the bytes of a batch that leaves some for every stream.
func (d *Depot) batchFor(chunks []release.Chunk) int {
	total := 0
	for _, chunk := range chunks {
		total += int(chunk.Size)
	}
	return min(max(total/fetchStreams+1, batchBytes), d.batchBytes)
}

func (d *Depot) pullBatch(ctx context.Context, source *chunkSource, id digest.Sum, chunks []release.Chunk) error {
	asked, began := mayPack, time.Now()
	if !source.abreast {
		asked = d.paces.packing(source.peer)
	}
	path := fmt.Sprintf("chunks/%s?%s=%s", id, packingKey, asked)
	response, err := d.request(ctx, source.patience, source.peer, http.MethodPost, path, wire.Encode(chunks))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	buffers := bufferPool.Get().(*buffers)
	defer bufferPool.Put(buffers)
	in, bytes := bufio.NewReader(response.Body), int64(0)
	for _, chunk := range chunks {
		record, data, err := buffers.read(in, chunk)
		if err != nil {
			return fmt.Errorf("%s: %w", source.peer, err)
		} else if record == nil {
			continue
		}
		source.received.Add(1)
		bytes += int64(len(data))
		d.passing.add(chunk.Sum, record) // before Put wakes whoever waits for it
		if err := d.store.Put(chunk, data); err != nil {
			return storeError{err}
		}
		d.store.Proofs.Note(chunk, buffers.quick)
	}
	if asked == mayPack {
		d.paces.note(source.peer, bytes, time.Since(began))
	}
	// Reaching the end lets the connection be used again.
	_, _ = in.ReadByte()
	return nil
}
