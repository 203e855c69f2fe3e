package ondisk

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"

	"lodestar/internal/depot"
	"lodestar/internal/depot/chunkpatch"
	"lodestar/internal/digest"
	"lodestar/internal/message"
	"lodestar/internal/release"
)

// Build implements depot.Ground.
func (g *Ground) Build(order depot.Order, done func(message.Patch, error)) {
	needed := []digest.Sum{order.Target}
	if !order.Base.IsZero() && len(order.Repair) == 0 {
		needed = append(needed, order.Base)
	}
	letGo := g.store.Hold(slices.Concat(needed, order.Others)...)
	turn := g.builds.queue(order.Priority)
	var patch message.Patch
	var err error
	g.config.Loop.Go(func() {
		defer letGo()
		<-turn
		defer g.builds.leave()
		for _, id := range needed {
			if err = g.fetch(g.ctx, id); err != nil {
				return
			}
		}
		err = g.withMending(needed, func() (err error) {
			patch, err = g.build(order, needed)
			return err
		})
	}, func() { done(patch, err) })
}

func (g *Ground) build(order depot.Order, needed []digest.Sum) (message.Patch, error) {
	manifests, err := g.manifests(needed)
	if err != nil {
		return message.Patch{}, err
	}
	target, bases := manifests[0], manifests[1:]
	var draft *patchDraft
	if len(order.Repair) > 0 {
		draft, err = g.draftRepair(target, order.Repair)
	} else {
		bases = g.addUseful(target, bases, order.Others)
		draft, err = g.draft(formatChunks, target, target.Chunks(), bases, func(w io.Writer) error {
			return chunkpatch.Make(g.ctx, w, target, bases, g.store)
		})
	}
	if err != nil {
		return message.Patch{}, err
	}
	defer draft.Discard()
	patch := message.Patch{ID: draft.tree().PatchID(), Size: draft.size, Target: target.ID().Short()}
	for _, base := range bases {
		patch.Bases = append(patch.Bases, base.ID().Short())
	}
	return patch, g.patches.commit(draft)
}

// addUseful adds the other apps' releases that hold enough of the target to be
// worth depending on, best first.
func (g *Ground) addUseful(target *release.Manifest, bases []*release.Manifest, others []digest.Sum) []*release.Manifest {
	const maxBases, leastSaving = 3, 16 << 10
	for lacking := target.UniqueSize(bases...); len(bases) < maxBases; {
		var best *release.Manifest
		toBeat := lacking - max(leastSaving, lacking/50)
		for _, id := range others {
			other, err := g.store.Manifest(id)
			if err != nil || id == target.ID() || !g.store.Has(id) {
				continue
			}
			if left := target.UniqueSize(append(slices.Clip(bases), other)...); left < toBeat {
				best, toBeat = other, left
			}
		}
		if best == nil {
			break
		}
		bases, lacking = append(bases, best), toBeat
	}
	return bases
}

func (g *Ground) draftRepair(target *release.Manifest, positions []uint32) (*patchDraft, error) {
	var chunks []release.Chunk
	for _, position := range positions {
		if int(position) >= len(target.Chunks()) {
			return nil, fmt.Errorf("release %s has no chunk %d", target.ID().Short(), position)
		}
		chunks = append(chunks, target.Chunks()[position])
	}
	return g.draft(formatRepair, target, chunks, nil, func(w io.Writer) error { return chunkpatch.MakeRepair(g.ctx, w, chunks, g.store) })
}

// draft writes a patch, and checks that a cluster with only the bases would get what is wanted from it.
func (g *Ground) draft(format byte, target *release.Manifest, wanted []release.Chunk, bases []*release.Manifest, write func(io.Writer) error) (*patchDraft, error) {
	draft, err := g.patches.newDraft()
	if err != nil {
		return nil, err
	}
	out := bufio.NewWriterSize(draft, message.PieceSize)
	if err = errors.Join(out.WriteByte(format), write(out), out.Flush()); err == nil {
		err = g.check(draft.reader(), target, wanted, bases)
	}
	if err != nil {
		draft.Discard()
		return nil, err
	}
	return draft, nil
}

func (g *Ground) check(patch io.Reader, target *release.Manifest, wanted []release.Chunk, bases []*release.Manifest) error {
	cluster := &rehearsal{source: g.store, has: map[release.Chunk]bool{}}
	for _, base := range bases {
		for _, chunk := range base.Chunks() {
			cluster.has[chunk] = true
		}
	}
	built, err := decode(g.ctx, patch, bases, cluster, cluster)
	if err != nil {
		return fmt.Errorf("checking the patch: %w", err)
	}
	if built != nil && built.ID() != target.ID() || slices.ContainsFunc(wanted, func(chunk release.Chunk) bool { return !cluster.has[chunk] }) {
		return fmt.Errorf("the patch does not give release %s", target.ID().Short())
	}
	return nil
}

// rehearsal stands in for a cluster's store. It need keep no bytes, since the
// ground has every chunk that a good patch gives.
type rehearsal struct {
	source release.Source
	mu     sync.Mutex
	has    map[release.Chunk]bool
}

func (r *rehearsal) Put(chunk release.Chunk, _ []byte) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.has[chunk] = true
	return nil
}

func (r *rehearsal) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	r.mu.Lock()
	has := r.has[chunk]
	r.mu.Unlock()
	if !has {
		return buf, errors.New("the patch reads a chunk that its bases lack")
	}
	return r.source.Append(buf, chunk)
}

// slots admits builds by priority, and then in order.
type slots struct {
	mu             sync.Mutex
	running, limit int
	waiting        [message.Bulk + 1][]chan struct{}
}

func newSlots() *slots { return &slots{limit: min(8, max(2, runtime.GOMAXPROCS(0)/2))} }

// queue returns a channel that is closed on admission. The caller must then leave.
func (s *slots) queue(priority message.Priority) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	turn, priority := make(chan struct{}), min(priority, message.Bulk)
	s.waiting[priority] = append(s.waiting[priority], turn)
	s.admitLocked()
	return turn
}

func (s *slots) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
	s.admitLocked()
}

// admitLocked gives each priority one slot more than the next, so that long
// builds never hold up more pressing ones.
func (s *slots) admitLocked() {
	for priority := range s.waiting {
		for len(s.waiting[priority]) > 0 && s.running < s.limit+1-priority {
			close(s.waiting[priority][0])
			s.waiting[priority], s.running = s.waiting[priority][1:], s.running+1
		}
	}
}
