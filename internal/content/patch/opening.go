package patch

import (
	"slices"
	"sync/atomic"

	"lodestar/internal/content/patch/container"
)

// sides has a number for the target, and one for the bases.
type sides [2]int

// mostParts bounds the nodes that opening makes. A part of the target takes a step of the plan, and its run and the
// nodes that it names take more. Those of the bases take only memory, about a kilobyte each, and one that stays shut can cost a patch dearly.
var mostParts = sides{maxSteps / 5, 2 * maxSteps}

func (n *node) side() int {
	if n.inTarget() {
		return 0
	}
	return 1
}

// openWithin opens containers, and returns their parts. In their order, any that has more than its side has left stays shut.
func (m *maker) openWithin(left *sides, changed, vanished []*node) (targets, bases []*node, err error) {
	nodes := slices.Concat(changed, vanished)
	counts := make(map[*node]*int, len(nodes))
	for _, n := range nodes {
		counts[n] = new(int)
	}
	// They are opened in no fixed order, so this first pass decides nothing. It only bounds what is held.
	var held [len(left)]atomic.Int64
	if err := each(m.ctx, nodes, func(n *node) error {
		err := m.open(n, n.inTarget())
		*counts[n] = len(n.parts)
		if total := &held[n.side()]; total.Add(int64(len(n.parts))) > int64(left[n.side()]) {
			total.Add(-int64(len(n.parts)))
			n.parts, n.format = nil, container.None
		}
		return err
	}); err != nil {
		return nil, nil, err
	}
	var again []*node
	for _, n := range nodes {
		if *counts[n] > left[n.side()] {
			n.parts, n.format = nil, container.None
			continue
		}
		left[n.side()] -= *counts[n]
		if len(n.parts) < *counts[n] {
			again = append(again, n)
		}
	}
	err = each(m.ctx, again, func(n *node) error { return m.open(n, n.inTarget()) })
	var parts [len(left)][]*node
	for _, n := range nodes {
		parts[n.side()] = append(parts[n.side()], n.parts...)
	}
	return parts[0], parts[1], err
}

// memberRoom is the memory for the members of one archive, while it is opened or closed.
type memberRoom struct {
	forest *forest
	taken  func()
}

// take is a container.Room. Only the first call waits, since two that each held some could wait for each other.
func (r *memberRoom) take(need int64) (err error) {
	if r.taken == nil {
		r.taken, err = r.forest.memory.take(r.forest.ctx, need)
	}
	return err
}

func (r *memberRoom) giveBack() {
	if r.taken != nil {
		r.taken()
	}
}
