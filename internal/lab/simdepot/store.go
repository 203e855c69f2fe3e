package simdepot

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

// store is a set of things on a process's disk, which can be damaged and collected.
type store struct {
	process *world.Process
	volume  disk.KV
	prefix  string
	changed func()
	// mend, if set, is told of damage as it is found.
	mend func(digest.Sum)
	// synced, if set, is told of each thing that has become durable.
	synced func(digest.Sum)

	items   map[digest.Sum]item
	order   []digest.Sum // the keys of items
	noticed map[digest.Sum]bool
	pins
	kept []digest.Sum
	// ended counts the uses that have ended, lastUse is its value after each
	// thing's last, and keptAt is the value that kept speaks for.
	ended, keptAt uint64
	lastUse       map[digest.Sum]uint64
	// surplus, if set, asks for a newer kept.
	surplus func()
	asking  bool
	sweep   *loop.Alarm
}

type item struct {
	Damaged []uint32 `cbor:"1,keyasint,omitempty"` // in order
	Noticed bool     `cbor:"2,keyasint,omitempty"`
}

// sweepAfter is short, so that a release left out of Retain is soon missed.
const sweepAfter = time.Second

func openStore(p *world.Process, volume disk.KV, prefix string, changed func()) *store {
	s := &store{process: p, volume: volume, prefix: prefix, changed: changed, items: map[digest.Sum]item{}, noticed: map[digest.Sum]bool{}, pins: pins{}, lastUse: map[digest.Sum]uint64{}}
	s.sweep = loop.NewAlarm(p, s.collect)
	volume.Scan(prefix, func(key string, value []byte) bool {
		stored, err := wire.Decode[item](value)
		if err != nil {
			panic(err) // the world never returns damaged bytes
		}
		s.remember(digest.Sum([]byte(key[len(prefix):])), stored)
		return true
	})
	return s
}

func (s *store) ids() []digest.Sum { return slices.Clone(s.order) }

func (s *store) remember(id digest.Sum, stored item) {
	if at, found := slices.BinarySearchFunc(s.order, id, digest.Sum.Compare); !found {
		s.order = slices.Insert(s.order, at, id)
	}
	s.items[id] = stored
	delete(s.noticed, id)
	if stored.Noticed {
		s.noticed[id] = true
	}
}

// has reports whether a thing is here and not known to be damaged.
func (s *store) has(id digest.Sum) bool {
	stored, ok := s.items[id]
	return ok && !stored.Noticed
}

// check reads a thing, which reveals any damage, and reports whether it is whole.
func (s *store) check(id digest.Sum) bool {
	if stored := s.items[id]; len(stored.Damaged) > 0 && !stored.Noticed {
		stored.Noticed = true
		s.set(id, stored)
		s.changed()
		if s.mend != nil {
			s.mend(id)
		}
	}
	return s.has(id)
}

func (s *store) damage(id digest.Sum, chunk uint32) {
	stored := s.items[id]
	s.set(id, item{Damaged: slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(stored.Damaged), chunk)))), Noticed: stored.Noticed})
}

func (s *store) set(id digest.Sum, stored item) {
	s.remember(id, stored)
	s.write(disk.Change{Key: s.prefix + string(id[:]), Value: wire.Encode(stored)})
	s.volume.Sync(func() {})
}

func (s *store) write(change disk.Change) {
	s.volume.Write(&disk.Batch{Changes: []disk.Change{change}})
}

// put stores a whole thing. It is here only once it is durable.
func (s *store) put(id digest.Sum, done func(error)) {
	if s.process.Host().Disk().Full() {
		s.process.Post(func() { done(world.ErrFull) })
		return
	}
	release := s.use(id)
	s.write(disk.Change{Key: s.prefix + string(id[:]), Value: wire.Encode(item{})})
	s.volume.Sync(func() {
		s.remember(id, item{})
		if s.synced != nil {
			s.synced(id)
		}
		s.changed()
		done(nil)
		release()
	})
}

func (s *store) drop(id digest.Sum) {
	delete(s.items, id)
	delete(s.lastUse, id)
	delete(s.noticed, id)
	s.order = slices.DeleteFunc(s.order, func(other digest.Sum) bool { return other == id })
	s.write(disk.Change{Key: s.prefix + string(id[:]), Delete: true})
	s.changed()
}

// pins counts the uses of each thing. A store collects none that is in use.
type pins map[digest.Sum]int

func (p pins) use(id digest.Sum) (release func()) {
	p[id]++
	return func() {
		p[id]--
		if p[id] == 0 {
			delete(p, id)
		}
	}
}

func (s *store) use(id digest.Sum) (release func()) {
	unpin := s.pins.use(id)
	return func() {
		unpin()
		s.ended++
		s.lastUse[id] = s.ended
		if s.surplus != nil && s.pins[id] == 0 && !slices.Contains(s.kept, id) {
			s.noteSurplus()
		}
	}
}

// noteSurplus gathers a large store's requests, since each has the ground list every release that it wants.
func (s *store) noteSurplus() {
	const large, gap = 5000, 10 * time.Minute
	if len(s.order) < large {
		s.process.Post(s.surplus)
	} else if !s.asking {
		s.asking = true
		s.process.After(gap, func() {
			s.asking = false
			s.surplus()
		})
	}
}

func (s *store) retain(ids []digest.Sum) { s.retainAt(ids, math.MaxUint64) }

func (s *store) retainAt(ids []digest.Sum, at uint64) {
	s.kept, s.keptAt = slices.Clone(ids), at
	s.sweep.Within(sweepAfter)
}

func (s *store) collect() {
	kept := make(map[digest.Sum]bool, len(s.kept))
	for _, id := range s.kept {
		kept[id] = true
	}
	for _, id := range s.ids() {
		if !kept[id] && s.pins[id] == 0 && s.lastUse[id] <= s.keptAt {
			s.drop(id)
			if s.surplus != nil {
				s.noteSurplus()
			}
		}
	}
}
