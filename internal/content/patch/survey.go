package patch

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
)

// survey is what Make knows after opening the containers that changed.
type survey struct {
	// held finds a node of the bases by its identity, and chunks a place there by a chunk's sum.
	held   map[digest.Sum]*node
	chunks *release.Table[place]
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

func (v *survey) addBase(n *node) {
	v.nodes = append(v.nodes, n)
	if _, ok := v.held[n.identity]; !ok {
		v.held[n.identity] = n
	}
	v.addChunks(n, 0, len(n.chunks))
}

func (v *survey) addChunks(n *node, from, to int) {
	for i := from; i < to; i++ {
		v.chunks.Add(place{n, i})
	}
}

// holder is the first node that has a chunk, or nil.
func (v *survey) holder(chunk release.Chunk) *node {
	at, _ := v.chunks.Find(chunk)
	return at.node
}

// missing counts the bytes of the chunks that are nowhere else.
func (v *survey) missing(chunks []release.Chunk) (size int64) {
	for _, chunk := range chunks {
		if !v.chunks.Has(chunk) {
			size += int64(chunk.Size)
		}
	}
	return size
}

// survey opens, a depth at a time, the containers that only one side has.
func (m *maker) survey() (*survey, error) {
	v := &survey{held: map[digest.Sum]*node{}, wanted: map[digest.Sum]*node{}}
	v.chunks = release.NewTable(func(at place) *release.Chunk { return &at.node.chunks[at.index] })
	targets, bases := m.roots[0].parts, []*node(nil)
	for _, root := range m.roots[1:] {
		bases = append(bases, root.parts...)
	}
	for left := mostParts; len(targets)+len(bases) > 0; {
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
		var err error
		if targets, bases, err = m.openWithin(&left, changed, vanished); err != nil {
			return nil, err
		}
	}
	return v, nil
}

// differences picks, among the newest nodes of each side, those that may be worth opening.
func (m *maker) differences(v *survey, targets, bases []*node) (changed, vanished []*node) {
	// A large file that keeps nearly all its chunks is patched as it is, so that work follows what changed.
	const large, nearlyAll = 32 << 20, 32
	keptAsItIs := map[*node]bool{}
	anyNew := false
	for _, n := range targets {
		if v.wanted[n.identity] != nil || v.holdsAbove(n) {
			continue
		}
		v.wanted[n.identity] = n
		if v.held[n.identity] != nil {
			continue
		}
		anyNew = true
		if n.size < large || v.missing(n.chunks) > n.size/nearlyAll || m.spares(v.missing(n.chunks), n.size) || v.liesDeeperInBase(n) {
			changed = append(changed, n)
			continue
		}
		for _, chunk := range n.chunks {
			keptAsItIs[v.holder(chunk)] = true
		}
	}
	for _, n := range bases {
		if (anyNew || !n.isFile()) && m.isSearched(n) && v.wanted[n.identity] == nil && v.held[n.identity] == n && !keptAsItIs[n] {
			vanished = append(vanished, n)
		}
	}
	files := len(changed) > 0 && changed[0].isFile()
	if files {
		// A member needs a node of its own only to be compared with another.
		m.solid = m.version >= version.Fourth && totalSize(changed) > max(64*totalSize(vanished), solidFrom[m.effort])
	}
	switch {
	case files && m.solid && m.effort >= Rough:
		return m.newZips(v, changed), nil
	case m.effort == Raw:
		return nil, nil
	case files && m.effort.hurried() && 16*totalSize(vanished) < totalSize(changed):
		return nil, nil // In a hurry, what has next to nothing to be compared with goes as it is.
	}
	return changed, vanished
}

// solidFrom is the size from which an install's zips are solid. The strong coder does up to 3% better with a
// node for each member. So Quick waits until it would not use that, and Best until the nodes may run out.
var solidFrom = [Raw + 1]int64{Best: 128 << 20, Quick: 16 << 20}

// newZips picks the files that the two quickest efforts open in a first install. Opening one
// halves it, at ten times the work. Raw takes a small share: the largest, which gain the most, but at least four, since any one may gain nothing.
func (m *maker) newZips(v *survey, files []*node) []*node {
	const least, rawShare = 64 << 10, 25
	zips := slices.DeleteFunc(files, func(n *node) bool {
		return n.size < least || !container.NamesZip(n.name) || v.missing(n.chunks) < n.size-n.size/8
	})
	if m.effort != Raw {
		return zips
	}
	slices.SortStableFunc(zips, func(a, b *node) int { return cmp.Compare(b.size, a.size) })
	share := totalSize(zips) / rawShare
	left := share
	return slices.DeleteFunc(zips, func(n *node) bool {
		fits := n.size <= min(left, share/4)
		if fits {
			left -= n.size
		}
		return !fits
	})
}

func totalSize(nodes []*node) (size int64) {
	for _, n := range nodes {
		size += n.size
	}
	return size
}

// A base may have compressed what the target has plain, as with an image's layers. Its
// nodes then come to light a depth later than the target's, which the next two allow for.

// holdsAbove reports whether a container around a node has turned out to be in the bases.
func (v *survey) holdsAbove(n *node) bool {
	for n = n.parent; n.depth > 0; n = n.parent {
		if held := v.held[n.identity]; held != nil && !held.isRecipe() {
			return true
		}
	}
	return false
}

// liesDeeperInBase reports whether a member's chunks were found in a stream's whole text, which must be opened to reach its like.
func (v *survey) liesDeeperInBase(n *node) bool {
	isText := func(n *node) bool { return n != nil && n.parent.format.HasRecipe() && n.index == container.TextPart }
	return !isText(n) && slices.ContainsFunc(n.chunks, func(chunk release.Chunk) bool { return isText(v.holder(chunk)) })
}

// isSearched reports whether a base's node is of the release that the target replaces, or of a related one.
func (m *maker) isSearched(n *node) bool { return n.root().index <= m.searched }
