package patch

import (
	"crypto/sha256"
	"slices"

	"lodestar/internal/digest"
	"lodestar/internal/patch/container"
	"lodestar/internal/release"
)

// inventory is what Make knows after opening the containers that changed.
type inventory struct {
	// held finds a node of the bases by its identity, and chunks a place there by a chunk's sum.
	held   map[digest.Sum]*node
	chunks map[digest.Sum]place
	// wanted has the first node of the target with each identity.
	wanted map[digest.Sum]*node
	// nodes lists those of the bases, outermost first.
	nodes []*node
}

type place struct {
	node  *node
	index int
}

func (n *node) identify() {
	if len(n.chunks) == 1 {
		n.identity = n.chunks[0].Sum
		return
	}
	h := sha256.New()
	h.Write([]byte("chunks"))
	for _, chunk := range n.chunks {
		h.Write(chunk.Sum[:])
	}
	// Flipping a bit keeps it from being the sum of any one chunk.
	h.Sum(n.identity[:0])[0] ^= 1
}

func (v *inventory) addBase(n *node) {
	v.nodes = append(v.nodes, n)
	if _, ok := v.held[n.identity]; !ok {
		v.held[n.identity] = n
	}
	v.addChunks(n, 0, len(n.chunks))
}

func (v *inventory) addChunks(n *node, from, to int) {
	for i := from; i < to; i++ {
		if _, ok := v.chunks[n.chunks[i].Sum]; !ok {
			v.chunks[n.chunks[i].Sum] = place{n, i}
		}
	}
}

// missing counts the bytes of the chunks that are nowhere else.
func (v *inventory) missing(chunks []release.Chunk) (size int64) {
	for _, chunk := range chunks {
		if _, ok := v.chunks[chunk.Sum]; !ok {
			size += int64(chunk.Size)
		}
	}
	return size
}

// survey opens, a depth at a time, the containers that only one side has.
func (m *maker) survey() (*inventory, error) {
	v := &inventory{held: map[digest.Sum]*node{}, wanted: map[digest.Sum]*node{}, chunks: map[digest.Sum]place{}}
	targets, bases := m.roots[0].parts, []*node(nil)
	for _, root := range m.roots[1:] {
		bases = append(bases, root.parts...)
	}
	for parts := 0; len(targets)+len(bases) > 0; {
		if err := each(m.ctx, slices.Concat(targets, bases), func(n *node) (err error) {
			if !n.isFile() {
				err = n.cut()
			}
			n.identify()
			return err
		}); err != nil {
			return nil, err
		}
		for _, n := range bases {
			v.addBase(n)
		}
		changed, vanished := m.differences(v, targets, bases)
		if err := each(m.ctx, slices.Concat(changed, vanished), func(n *node) error { return m.open(n, n.inTarget()) }); err != nil {
			return nil, err
		}
		targets, bases = nil, nil
		for _, n := range changed {
			// A part takes a step of the plan; its run and the nodes that it names take more.
			if parts += len(n.parts); parts > maxSteps/5 {
				parts -= len(n.parts)
				n.parts, n.format = nil, container.None
			}
			targets = append(targets, n.parts...)
		}
		for _, n := range vanished {
			bases = append(bases, n.parts...)
		}
	}
	return v, nil
}

// differences picks, among the newest nodes of each side, those that may be worth opening.
func (m *maker) differences(v *inventory, targets, bases []*node) (changed, vanished []*node) {
	// A large file that keeps nearly all its chunks is patched as it is, so that work follows what changed.
	const large, nearlyAll = 32 << 20, 32
	keptAsItIs := map[*node]bool{}
	anyNew := false
	for _, n := range targets {
		if v.wanted[n.identity] != nil {
			continue
		}
		if v.wanted[n.identity] = n; v.held[n.identity] != nil {
			continue
		}
		anyNew = true
		if n.size < large || v.missing(n.chunks) > n.size/nearlyAll {
			changed = append(changed, n)
			continue
		}
		for _, chunk := range n.chunks {
			keptAsItIs[v.chunks[chunk.Sum].node] = true
		}
	}
	for _, n := range bases {
		if (anyNew || !n.isFile()) && m.isUpgraded(n) && v.wanted[n.identity] == nil && v.held[n.identity] == n && !keptAsItIs[n] {
			vanished = append(vanished, n)
		}
	}
	if !m.hasBase && m.effort == Fast {
		return nil, nil
	}
	return changed, vanished
}

// isUpgraded reports whether a node is of the release that the target replaces, and not of another app's.
func (m *maker) isUpgraded(n *node) bool { return m.hasBase && n.root().index == 1 }
