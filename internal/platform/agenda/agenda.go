// Package agenda does a loop's bulk work a slice at a time, the most pressing first, so that no turn is long.
package agenda

import (
	"cmp"

	"github.com/google/btree"

	"lodestar/internal/platform/loop"
)

// Agenda is a set of keys that each have work waiting. It takes the lowest rank first, and
// of one rank the key that has waited for the most slices. The order in which keys are added
// between two slices decides nothing, so they may come from a map.
type Agenda[K cmp.Ordered] struct {
	// Group, if set, brings together the keys that would otherwise be taken in their own order.
	Group func(K) uint64

	budget int
	work   func(K) (cost int)
	alarm  *loop.Alarm
	items  map[K]item[K]
	order  *btree.BTreeG[item[K]]
	slices uint64
}

type item[K cmp.Ordered] struct {
	rank         int
	since, group uint64
	key          K
}

// New returns an empty agenda. A slice ends once its work has cost the budget.
func New[K cmp.Ordered](l loop.Loop, budget int, work func(K) (cost int)) *Agenda[K] {
	a := &Agenda[K]{budget: budget, work: work, items: map[K]item[K]{}}
	a.order = btree.NewG(16, func(x, y item[K]) bool {
		if order := cmp.Or(cmp.Compare(x.rank, y.rank), cmp.Compare(x.since, y.since), cmp.Compare(x.group, y.group)); order != 0 {
			return order < 0
		}
		return x.key < y.key
	})
	a.alarm = loop.NewAlarm(l, a.Slice)
	return a
}

// Add has a key's work done soon. One that is waiting keeps the better of its ranks.
func (a *Agenda[K]) Add(key K, rank int) {
	if old, waiting := a.items[key]; waiting && old.rank <= rank {
		return
	} else if waiting {
		a.order.Delete(old)
	}
	next := item[K]{rank: rank, since: a.slices, key: key}
	if a.Group != nil {
		next.group = a.Group(key)
	}
	a.items[key] = next
	a.order.ReplaceOrInsert(next)
	a.alarm.Spare()
}

// Len counts the keys that wait.
func (a *Agenda[K]) Len() int { return len(a.items) }

// Next lists the keys that come next, up to some count.
func (a *Agenda[K]) Next(most int) (keys []K) {
	a.order.Ascend(func(it item[K]) bool {
		keys = append(keys, it.key)
		return len(keys) < most
	})
	return keys
}

// Finish does a key's work now, if it has any.
func (a *Agenda[K]) Finish(key K) (cost int) {
	it, waiting := a.items[key]
	if !waiting {
		return 0
	}
	delete(a.items, key)
	a.order.Delete(it)
	return max(1, a.work(key))
}

// Slice does one now.
func (a *Agenda[K]) Slice() {
	a.slices++
	for spent := 0; spent < a.budget && a.Len() > 0; {
		next, _ := a.order.Min()
		spent += a.Finish(next.key)
	}
	a.alarm.Stop()
	if a.Len() > 0 {
		a.alarm.Spare()
	}
}
