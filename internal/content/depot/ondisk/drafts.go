package ondisk

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/wire"
)

// drafts are the releases that a controller is building from patches. Agents may fetch
// their chunks as they are made, long before there is a manifest.
type drafts struct {
	mu  sync.Mutex
	all []*draft
}

type draft struct {
	target digest.Short
	cancel context.CancelCauseFunc

	mu sync.Mutex
	// chunks are in the store, in the order in which they were made.
	chunks []release.Chunk
	// line has the machines that follow it. Each fetches from the one before, so the
	// controller sends one copy. The others make their chunks in another order, and head no line.
	line []lan.Peer
}

// suppliedError ends the work on a draft whose release has become whole.
type suppliedError struct{ release digest.Sum }

func (suppliedError) Error() string { return "the release has come another way" }

func (s *drafts) begin(ctx context.Context, target digest.Short) (context.Context, *draft) {
	d := &draft{target: target}
	ctx, d.cancel = context.WithCancelCause(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, d)
	return ctx, d
}

func (s *drafts) end(d *draft) {
	d.cancel(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = slices.DeleteFunc(s.all, func(other *draft) bool { return other == d })
}

func (s *drafts) of(target digest.Short) []*draft {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.all), func(d *draft) bool { return d.target != target })
}

// cancel ends the work on some, and an agent's wait for their releases.
func (s *drafts) cancel(chosen func(target digest.Short) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, d := range s.all {
		if chosen(d.target) {
			d.cancel(nil)
		}
	}
}

// supply follows a release's commit.
func (s *drafts) supply(id digest.Sum) {
	for _, d := range s.of(id.Short()) {
		d.cancel(suppliedError{id})
	}
}

// through returns a sink that lists in the draft what another has taken.
func (d *draft) through(sink release.Sink) release.Sink { return listingSink{d, sink} }

type listingSink struct {
	draft *draft
	sink  release.Sink
}

func (l listingSink) Put(chunk release.Chunk, data []byte) error {
	if err := l.sink.Put(chunk, data); err != nil {
		return err
	}
	l.draft.mu.Lock()
	defer l.draft.mu.Unlock()
	l.draft.chunks = append(l.draft.chunks, chunk)
	return nil
}

// draftPage is a stretch of a draft's chunks, and whom a machine may ask for them, nearest first.
type draftPage struct {
	Chunks []release.Chunk `cbor:"1,keyasint,omitempty"`
	Elders []lan.Peer      `cbor:"2,keyasint,omitempty"`
}

func (d *draft) page(machine lan.Peer, from int) (page draftPage) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if !slices.Contains(d.line, machine) {
		d.line = append(d.line, machine)
	}
	place := slices.Index(d.line, machine)
	page.Elders = slices.Clone(d.line[max(0, place-mostElders):place])
	slices.Reverse(page.Elders)
	rest := d.chunks[min(from, len(d.chunks)):]
	page.Chunks = rest[:min(len(rest), batchChunks)]
	return page
}

func (d *Depot) serveDraft(w http.ResponseWriter, r *http.Request, id digest.Sum) {
	machine, badMachine := strconv.Atoi(r.PathValue("machine"))
	from, badFrom := strconv.Atoi(r.PathValue("from"))
	switch found := d.drafts.of(id.Short()); {
	case badMachine != nil || badFrom != nil || from < 0:
		http.Error(w, "the machine and the position must be numbers", http.StatusBadRequest)
	case len(found) == 0:
		http.NotFound(w, r)
	default:
		d.markUrgent(w, id)
		_, _ = w.Write(wire.Encode(found[0].page(lan.Machine(machine), from)))
	}
}

const (
	// draftGap is the pause of a follower that has caught up.
	draftGap = 250 * time.Millisecond
	// mostLag is how long a page may take one that has.
	mostLag = time.Second
	// expectedFor is how long a draft's chunks are kept after its end, for the order to fetch its release.
	expectedFor = 10 * time.Minute
)

// Expect implements depot.Expecter.
func (d *Depot) Expect(id digest.Sum, controller lan.Peer) {
	if d.store.Has(id) || d.fetches.current(id) != nil || len(d.drafts.of(id.Short())) > 0 {
		return
	}
	// An agent's draft lasts until the release is whole. Following ends sooner, if a fetch begins.
	kept, expected := d.drafts.begin(d.ctx, id.Short())
	following, stop := context.WithCancel(kept)
	d.following.Store(id, stop)
	d.config.Loop.Go(func() {
		lease := d.store.Lease()
		d.follow(following, id, controller)
		stop()
		d.following.Delete(id)
		go func() {
			wait.For(kept, expectedFor)
			d.lines.Delete(id)
			d.drafts.end(expected)
			lease.Close()
			if !d.store.Has(id) {
				d.garbage.Store(true)
				d.collect.raise()
			}
		}()
	}, func() {})
}

// stopFollowing lets a fetch have its turn at once.
func (d *Depot) stopFollowing(id digest.Sum) {
	if stop, ok := d.following.Load(id); ok {
		stop.(context.CancelFunc)()
	}
}

// follow takes a draft's chunks until that ends. Whatever it misses is left to the fetch.
func (d *Depot) follow(ctx context.Context, id digest.Sum, controller lan.Peer) {
	defer d.fetches.take(id)() // so that those behind it in line wait for its chunks
	var failed []lan.Peer
	var taken int64
	end := func() {}
	defer func() { end() }()
	for from, abreast := 0, true; ctx.Err() == nil; {
		body, err := d.callFor(ctx, id, controller, "drafts/"+id.String()+"/"+strconv.Itoa(d.config.Self.Index)+"/"+strconv.Itoa(from), 64*(batchChunks+mostElders))
		page, malformed := wire.Decode[draftPage](body)
		if err != nil || malformed != nil || slices.ContainsFunc(page.Chunks, func(c release.Chunk) bool { return c.Size > release.MaxChunk }) {
			return
		}
		d.lines.Store(id, page.Elders)
		end()
		lacking := d.store.Lacking(page.Chunks)
		if end, err = d.Admission.chunks(false, lacking, taken); err != nil { // no order has asked for it yet
			return
		}
		taken += release.Entry{Chunks: lacking}.Size()
		pull, began := context.WithValue(ctx, abreastKey{}, abreast), time.Now()
		for _, peer := range append(page.Elders, controller) {
			if slices.Contains(failed, peer) {
				continue
			}
			if err = d.pullChunks(pull, peer, id, d.store.Lacking(page.Chunks)); err == nil && len(d.store.Lacking(page.Chunks)) == 0 {
				break
			}
			failed = append(failed, peer)
			if peer == controller || isStoreError(err) {
				return
			}
		}
		from, abreast = from+len(page.Chunks), abreast && time.Since(began) < mostLag
		if len(page.Chunks) < batchChunks {
			wait.For(ctx, draftGap)
		}
	}
}
