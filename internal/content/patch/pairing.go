package patch

import (
	"cmp"
	gopath "path"
	"regexp"
	"slices"
	"strings"

	"lodestar/internal/content/patch/container"
)

// fullName joins the names from the release down.
func (n *node) fullName() string {
	if n.depth <= 1 {
		return n.name
	}
	return n.parent.fullName() + "!" + n.name
}

// memberName is the innermost path, with the roles of any parts below it.
func (n *node) memberName() string {
	if n.depth > 1 && strings.HasPrefix(n.name, ":") {
		return n.parent.memberName() + n.name
	}
	return n.name
}

var versions = regexp.MustCompile(`[0-9a-f]{8,}|[0-9]+`)

// Alias is what stays of a path from one version to the next.
func Alias(path string) string { return versions.ReplaceAllLiteralString(path, "0") }

// aliases are the names by which a node finds its earlier self, most telling first.
func (n *node) aliases() [4]string {
	full, member := n.fullName(), n.memberName()
	return [...]string{full, member, Alias(member), gopath.Base(member)}
}

// pairing finds the node of the bases that a changed node most resembles.
type pairing struct {
	*maker
	*survey
	byPath map[string]*node
	// byAlias has the nodes that the target no longer holds.
	byAlias [4]map[string][]*node
}

func (m *maker) newPairing(v *survey) *pairing {
	p := &pairing{maker: m, survey: v, byPath: map[string]*node{}}
	for _, n := range slices.Backward(v.nodes) {
		p.byPath[n.fullName()] = n
	}
	return p
}

func (p *pairing) vanished(n *node) bool {
	return p.wanted[n.identity] == nil && n.size > 0 && p.isSearched(n)
}

// byName also reports whether the name leaves little doubt.
func (p *pairing) byName(n *node) (partner *node, sure bool) {
	partner = p.byPath[n.fullName()]
	if partner != nil {
		return partner, true
	} else if n.name == container.HostName {
		// The earlier program may have had no streams to take out.
		partner, sure = p.byName(n.parent)
		if partner != nil && partner.format != container.Embedded {
			return partner, sure
		}
	}
	if p.byAlias[0] == nil {
		for i := range p.byAlias {
			p.byAlias[i] = map[string][]*node{}
		}
		for _, old := range p.nodes {
			if p.vanished(old) {
				for i, alias := range old.aliases() {
					p.byAlias[i][alias] = append(p.byAlias[i][alias], old)
				}
			}
		}
	}
	const most = 256
	for i, alias := range n.aliases() {
		if candidates := p.byAlias[i][alias]; len(candidates) > 0 {
			return closest(n, candidates[:min(len(candidates), most)]), len(candidates) == 1 || i == 1
		}
	}
	return nil, false
}

// closest prefers a container with a like name, and then a like size.
func closest(n *node, candidates []*node) *node {
	file := func(n *node) string {
		for !n.isFile() {
			n = n.parent
		}
		return Alias(n.name)
	}
	if len(candidates) == 1 {
		return candidates[0]
	}
	own := file(n)
	distance := func(other *node) int64 {
		return max(other.size-n.size, n.size-other.size) + int64(bit(file(other) != own, 1<<30))
	}
	return slices.MinFunc(candidates, func(a, b *node) int { return cmp.Compare(distance(a), distance(b)) })
}

// byChunks returns the node that holds most of n's chunks, if any.
func (p *pairing) byChunks(n *node) (best *node) {
	votes := map[*node]int{}
	for _, chunk := range n.chunks {
		if at, ok := p.chunks.Find(chunk); ok {
			votes[at.node]++
			if votes[at.node] > votes[best] {
				best = at.node
			}
		}
	}
	return best
}

// pair gives each leaf a partner if it can: by path, then by shared chunks, then by content, then by a like name.
func (p *pairing) pair(leaves []*node) (map[*node]*node, error) {
	partners := map[*node]*node{}
	var doubtful []*node
	for _, n := range leaves {
		if n.isRecipe() && !n.parent.hasHeavyRecipe() {
			continue
		}
		partner, sure := p.byName(n)
		if !sure {
			if sharing := p.byChunks(n); sharing != nil {
				partner = sharing
			} else {
				doubtful = append(doubtful, n)
			}
		}
		partners[n] = partner
	}
	if len(doubtful) == 0 {
		return partners, nil
	}
	candidates := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !p.vanished(n) || n.parts != nil })
	similar, err := p.resemblances(doubtful, candidates)
	for i, partner := range similar {
		if partner != nil {
			partners[doubtful[i]] = partner
		}
	}
	return partners, err
}

func (n *node) isRecipe() bool { return n.parent.format.HasRecipe() && n.index == container.RecipePart }

// hasHeavyRecipe reports whether a container came from a compressor that package deflate does not know.
func (n *node) hasHeavyRecipe() bool {
	return n.format.HasRecipe() && n.format != container.Recoded && n.parts[container.RecipePart].size > 32+n.size/64
}

// resemblances finds, for each node, the candidate whose sketch has most in common with its own.
func (f *forest) resemblances(nodes, candidates []*node) ([]*node, error) {
	const (
		sampled     = 2 << 20   // of each node
		mostSampled = 256 << 20 // of each side
		leastVotes  = 2
	)
	if len(candidates) == 0 {
		return nil, nil
	}
	type sketched struct {
		*node
		sampled  int64
		features []uint64
	}
	var all []*sketched
	for _, side := range [][]*node{nodes, candidates} {
		share := min(sampled, max(mostSampled/int64(len(side)), 4<<10))
		for _, n := range side {
			all = append(all, &sketched{node: n, sampled: min(n.size, share)})
		}
	}
	if err := each(f.ctx, all, func(s *sketched) error {
		data := make([]byte, s.sampled)
		err := f.read(data, extent{node: s.node})
		s.features = sketch(data)
		return err
	}); err != nil {
		return nil, err
	}
	const mostHolders = 8
	holders := map[uint64][]*node{}
	for _, s := range all[len(nodes):] {
		for _, feature := range s.features {
			if len(holders[feature]) < mostHolders {
				holders[feature] = append(holders[feature], s.node)
			}
		}
	}
	best := make([]*node, len(nodes))
	for i, s := range all[:len(nodes)] {
		votes := map[*node]int{nil: leastVotes - 1}
		for _, feature := range s.features {
			for _, holder := range holders[feature] {
				votes[holder]++
				if votes[holder] > votes[best[i]] {
					best[i] = holder
				}
			}
		}
	}
	return best, nil
}

// sketch returns the least hashes of data's 16-byte strings. Similar data shares many of them.
func sketch(data []byte) []uint64 {
	const size = 64
	var least []uint64
	bound, window := ^uint64(0), uint64(0)
	trim := func() {
		slices.Sort(least)
		least = slices.Compact(least)
		if len(least) >= size {
			least, bound = least[:size], least[size-1]
		}
	}
	for _, b := range data {
		window = window<<4 + (uint64(b)+1)*0x9e3779b97f4a7c15
		if hash := window * 0xbf58476d1ce4e5b9; hash < bound && !slices.Contains(least[max(len(least)-4, 0):], hash) {
			least = append(least, hash)
			if len(least) == 4*size {
				trim()
			}
		}
	}
	trim()
	return slices.Clone(least)
}
