package patch

import (
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/container"
	"lodestar/internal/content/patch/delta"
	"lodestar/internal/content/patch/elf64"
	"lodestar/internal/content/patch/floats"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/content/release"
)

// texture is what a leaf's bytes are like. Units hold one texture each.
type texture uint8

const (
	ordinary texture = iota
	executable
	random
	numbers // floats, such as a model's weights
	textures
)

// planner decides how each node of the target is built.
type planner struct {
	*pairing
	// built has the target's nodes so far that others may copy: the files, then the parts.
	built  [2]map[digest.Sum]*node
	leaves []*node
	// unfamiliar are the containers of the bases whose recipes are worth having.
	unfamiliar map[*node]bool

	// filling has, for each trial, the units without a source and with.
	filling map[*trial]*[textures][2]openUnit
	units   int
}

type openUnit struct {
	index                   int
	target, novel, together int64
}

func (m *maker) plan(v *survey) error {
	p := &planner{pairing: m.newPairing(v), unfamiliar: map[*node]bool{}, built: [2]map[digest.Sum]*node{{}, {}}}
	p.filling = map[*trial]*[textures][2]openUnit{}
	p.walk(m.roots[0])
	if err := each(m.ctx, slices.Collect(maps.Keys(p.unfamiliar)), p.addRecipe); err != nil {
		return err
	}
	partners, err := p.pair(p.leaves)
	if err != nil {
		return err
	}
	type leaf struct {
		*node
		texture texture
	}
	leaves, changed := make([]*leaf, len(p.leaves)), int64(0)
	for i, n := range p.leaves {
		leaves[i], changed = &leaf{node: n}, changed+n.size
	}
	if err := each(m.ctx, leaves, func(l *leaf) (err error) {
		l.texture, err = p.feel(l.node)
		return err
	}); err != nil {
		return err
	}
	for _, l := range leaves {
		partner := partners[l.node]
		if p.effort == Raw && l.texture != random && p.version < version.Third {
			partner = nil
		}
		if p.takesWhole(l.node, partner, l.texture, changed) {
			l.runs = []run{freshFrom(extent{node: l.node}, extent{node: partner})}
		} else {
			p.splice(l.node, partner)
		}
		if l.isFile() || l.inSolid() {
			p.addChunks(l.node, 0, len(l.chunks))
		}
		for i := range l.runs {
			if l.runs[i].fresh {
				p.assign(&l.runs[i], l.texture)
			}
		}
	}
	return nil
}

// walk decides which nodes are copied and which assembled, and lists the rest.
func (p *planner) walk(parent *node) {
	for _, n := range parent.parts {
		n.same = p.twin(n)
		if n.same != nil {
			n.method, n.parts = copied, nil
			continue
		}
		if first := p.wanted[n.identity]; first != nil && first != n && first.parts != nil && first.method == copied && first.depth >= n.depth {
			// Only one of two equal containers was opened, and it comes later.
			n.adopt(first)
		}
		if n.hasHeavyRecipe() {
			if partner, _ := p.byName(n); partner != nil && partner.format == n.format {
				p.unfamiliar[partner] = true
			} else {
				n.parts = nil
			}
		}
		if n.parts != nil {
			n.method = assembled
			p.walk(n)
		} else {
			n.method, n.format, p.leaves = spliced, container.None, append(p.leaves, n)
		}
		if built := p.built[bit(!n.isFile(), 1)]; built[n.identity] == nil {
			built[n.identity] = n
		}
	}
}

// adopt takes over the parts of an equal node.
func (n *node) adopt(from *node) {
	n.format, n.parts, n.guide = from.format, from.parts, from.guide
	from.shut("")
	var settle func(parent *node)
	settle = func(parent *node) {
		for _, part := range parent.parts {
			part.parent, part.depth = parent, parent.depth+1
			settle(part)
		}
	}
	settle(n)
}

// twin returns a node that n can be copied from, or nil. One at the same path is the cheapest to name.
func (p *planner) twin(n *node) *node {
	if n.isRecipe() {
		return p.built[1][n.identity] // the bases' are not computed yet
	}
	if held := p.held[n.identity]; held != nil && !held.isRecipe() {
		if same := p.byPath[n.fullName()]; same != nil && same.identity == n.identity && !same.isRecipe() {
			return same
		}
		// Carrying on from the previous part costs nothing.
		if n.index > 0 {
			if last := n.parent.parts[n.index-1].same; last != nil && !last.inTarget() && last.index+1 < len(last.parent.parts) {
				if next := last.parent.parts[last.index+1]; next.identity == n.identity && !next.isRecipe() {
					return next
				}
			}
		}
		return held
	}
	if file := p.built[0][n.identity]; file != nil && n.isFile() {
		return file
	}
	return p.built[1][n.identity]
}

// addRecipe fills in the recipe of a base's container.
func (p *planner) addRecipe(n *node) error {
	again := *n
	if err := p.open(&again, true); err != nil {
		return err
	}
	recipe := n.parts[container.RecipePart]
	recipe.blob, recipe.size = again.parts[container.RecipePart].blob, again.parts[container.RecipePart].size
	return recipe.cut()
}

// feel samples a leaf: its start, and the first of its chunks that is new.
func (p *planner) feel(n *node) (texture, error) {
	const sampleSize = 4 << 10
	head := make([]byte, min(n.size, sampleSize))
	if err := p.read(head, extent{node: n}); err != nil || elf64.Is(head) && p.effort != Raw {
		return executable, err
	}
	if middle := len(n.chunks) / 2; middle > 0 {
		head = make([]byte, n.chunks[middle].Size)
		if err := p.read(head, extent{n, middle, 1}); err != nil {
			return ordinary, err
		} else if p.version >= version.Second && floats.Likely(head) {
			return numbers, nil
		}
		head = head[:min(len(head), sampleSize)]
	}
	if len(head) >= 256 && delta.LooksRandom(head) {
		return random, nil
	}
	return ordinary, nil
}

// unitTarget bounds the targets in a unit. Larger ones find more in common, and smaller ones share out better.
var unitTarget = [textures]int64{ordinary: 32 << 20, executable: 24 << 20, random: 4 << 20, numbers: 8 << 20}

// changedTarget is unitTarget for changed files, when there is time. Programs that are built together change alike.
var changedTarget = [textures]int64{ordinary: 64 << 20, executable: 128 << 20, random: 4 << 20, numbers: 8 << 20}

const (
	// A file that is too large to take whole goes in fresh runs of pieceChunks,
	// each with pieceMargin more on either side in its source.
	pieceChunks, pieceMargin = 128, 16
	// mostNovel bounds the new files in a unit of changed ones.
	mostNovel = 2 << 20
)

// takesWhole decides between one fresh run for all of a leaf, which gives the
// coder most to work with, and runs for just the chunks that changed.
func (p *planner) takesWhole(n, partner *node, t texture, changed int64) bool {
	const plentyOfTime = 256 << 20
	missing := p.missing(n.chunks)
	if partner == nil {
		if t == executable {
			return missing > n.size-n.size/8 && n.size <= maxUnit(p.version)/4
		}
		return missing == n.size && n.size <= unitTarget[t] && !repeatsItself(n.chunks)
	}
	limit := maxUnit(p.version)
	if t >= random || t == ordinary && (p.version < version.Second || p.effort.hurried() || missing <= n.size/4) {
		limit = 2 * unitTarget[t]
	}
	switch {
	case n.size+partner.size > limit:
		return false
	case len(n.chunks) <= 1 || t == executable && (missing > n.size/8 || p.spares(missing, n.size)):
		return true
	case t == random || p.byChunks(n) != partner && missing < n.size-n.size/8 && partner.parts == nil && p.sharesLittle(n, partner):
		return false
	}
	return missing > n.size/4 || changed <= plentyOfTime && !p.effort.hurried()
}

// sharesLittle reports whether most of what n has in common with anything is not in partner.
func (p *planner) sharesLittle(n, partner *node) bool {
	own := positions(partner)
	var elsewhere int64
	for _, chunk := range n.chunks {
		if p.chunks.Has(chunk) && own[chunk.Sum] == nil {
			elsewhere += int64(chunk.Size)
		}
	}
	return elsewhere > n.size/2
}

func positions(n *node) map[digest.Sum][]int {
	at := map[digest.Sum][]int{}
	if n != nil {
		for i, chunk := range n.chunks {
			at[chunk.Sum] = append(at[chunk.Sum], i)
		}
	}
	return at
}

func repeatsItself(chunks []release.Chunk) bool {
	seen := map[digest.Sum]bool{}
	for _, chunk := range chunks {
		if seen[chunk.Sum] {
			return true
		}
		seen[chunk.Sum] = true
	}
	return false
}

func freshFrom(own, source extent) run {
	return run{fresh: true, own: own, from: source.node, first: source.first, count: source.count, growth: own.size() - source.size()}
}

// splice copies the chunks that are already somewhere, and makes each stretch
// between them fresh, from the stretch of partner that lies between the same two.
func (p *planner) splice(n, partner *node) {
	inPartner := positions(partner)
	next := 0 // in partner
	locate := func(i int) (place, bool) {
		if at := inPartner[n.chunks[i].Sum]; at != nil {
			k, _ := slices.BinarySearch(at, next)
			return place{partner, at[min(k, len(at)-1)]}, true
		}
		at, ok := p.chunks.Find(n.chunks[i])
		return at, ok && (!at.node.inTarget() || n.mayRepeat(at.node))
	}
	for i := 0; i < len(n.chunks); {
		start := i
		at, ok := locate(i)
		if ok {
			limit := len(at.node.chunks)
			if at.node == n {
				limit = start
			}
			for i < len(n.chunks) && at.index+i-start < limit && at.node.chunks[at.index+i-start] == n.chunks[i] {
				i++
			}
			n.runs = append(n.runs, run{from: at.node, first: at.index, count: i - start})
			if at.node == partner {
				next = at.index + i - start
			}
			continue
		}
		for ; i < len(n.chunks); i++ {
			if at, ok = locate(i); ok {
				break
			} else if n.isFile() {
				p.addChunks(n, i, i+1)
			}
		}
		source := extent{}
		if partner != nil {
			end := len(partner.chunks)
			if ok && at.node == partner && at.index >= next {
				end = at.index
			} else if ok {
				end = min(end, next+i-start+1)
			}
			source = extent{partner, next, end - next}
		}
		n.runs = append(n.runs, pieces(extent{n, start, i - start}, source)...)
	}
}

// pieces divides a fresh stretch to fit units. Each piece takes the part of
// source that lies about where it does; a deletion needs only the two ends.
func pieces(own, source extent) (runs []run) {
	const margin = pieceMargin
	if source.count > 2*own.count+4*margin && own.count > 1 {
		half := own.count / 2
		reach := min(own.count+margin, source.count/2)
		return slices.Concat(
			pieces(extent{own.node, own.first, half}, extent{source.node, source.first, min(reach, 2*half+4*margin)}),
			pieces(extent{own.node, own.first + half, own.count - half}, extent{source.node, source.first + source.count - reach, reach}))
	}
	source.count = min(source.count, 2*own.count+4*margin)
	for at := 0; at < own.count; at += pieceChunks {
		end := min(at+pieceChunks, own.count)
		from, to := max(at*source.count/own.count-margin, 0), min(end*source.count/own.count+margin, source.count)
		piece := extent{}
		if from < to {
			piece = extent{source.node, source.first + from, to - from}
		}
		runs = append(runs, freshFrom(extent{own.node, own.first + at, end - at}, piece))
	}
	return runs
}

// assign puts a fresh run in a unit.
func (p *planner) assign(r *run, t texture) {
	size, source := r.own.size(), r.source().size()
	filling := p.fillingFor(r.own.node)
	limit, u := unitTarget[t], &filling[t][1]
	// Small new files do well beside changed ones. Many of them need units of their own, to share out the cores.
	if source == 0 && u.novel+size > mostNovel {
		u = &filling[t][0]
	} else if p.version >= version.Second && p.effort == Best {
		limit = changedTarget[t]
	}
	if u.target == 0 || u.target+size > limit || u.together+size+source > 3*limit {
		*u = openUnit{index: p.units, target: 1}
		p.units++
	}
	if source == 0 {
		u.novel += size
	}
	r.unit, u.target, u.together = u.index, u.target+size, u.together+size+source
}
