package ondisk

import (
	"runtime"
	"slices"
	"sync"

	"lodestar/internal/depot"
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
	job := job{Ground: g, target: manifests[0], wanted: manifests[0].Chunks()}
	var draft *patchDraft
	if len(order.Repair) > 0 {
		draft, err = job.draftRepair(order.Repair)
	} else {
		job.bases = g.addUseful(job.target, manifests[1:], order.Others)
		draft, err = job.draftSmallest(order)
	}
	if err != nil {
		return message.Patch{}, err
	}
	defer draft.Discard()
	built := message.Patch{ID: draft.tree().PatchID(), Size: draft.size, Target: job.target.ID().Short()}
	for _, base := range job.bases {
		built.Bases = append(built.Bases, base.ID().Short())
	}
	return built, g.patches.commit(draft)
}

// addUseful passes over the others that are not whole here.
func (g *Ground) addUseful(target *release.Manifest, bases []*release.Manifest, others []digest.Sum) []*release.Manifest {
	var whole []*release.Manifest
	for _, id := range others {
		if other, err := g.store.Manifest(id); err == nil && id != target.ID() && g.store.Has(id) {
			whole = append(whole, other)
		}
	}
	return depot.AddUseful(bases, whole, target.UniqueSize)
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
