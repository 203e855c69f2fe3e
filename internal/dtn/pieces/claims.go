package pieces

import (
	"maps"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/sorted"
	"lodestar/internal/protocol/message"
)

// Claims says which pieces of a patch a relay has custody of, for each cluster.
type Claims []Claim

type Claim struct {
	Bound
	Pieces span.Set
}

// Bound names a cluster that a piece is bound for. Any shipment to it that is
// newer than Stamp and leaves the patch out is a recall.
type Bound struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	Stamp   message.Stamp
}

func (c Claims) Of(cluster contact.Node) span.Set {
	for _, one := range c {
		if one.Cluster == cluster {
			return one.Pieces
		}
	}
	return nil
}

func (c Claims) With(to Bound, some span.Span) Claims {
	k := slices.IndexFunc(c, func(one Claim) bool { return one.Cluster == to.Cluster })
	if k < 0 {
		k, c = len(c), append(c, Claim{Bound: to})
	}
	if to.Stamp.Compare(c[k].Stamp) > 0 {
		c[k].Stamp = to.Stamp
	}
	c[k].Pieces.Add(some.Lo, some.Hi)
	return c
}

func (c Claims) all() (pieces span.Set) {
	for _, one := range c {
		pieces = pieces.Or(one.Pieces)
	}
	return pieces
}

// Release ends custody of some pieces for a cluster. They stay as cache. It reports whether there was any.
func (s *Store) Release(p *Patch, cluster contact.Node, pieces span.Set) bool {
	for k, c := range p.Claims {
		if rest := c.Pieces; c.Cluster == cluster {
			rest = rest.Minus(pieces)
			if !slices.Equal(rest, c.Pieces) {
				p.Claims[k].Pieces = rest
				s.claimsChanged(p)
				s.owner.Shrank()
				return true
			}
		}
	}
	return false
}

// claimsChanged brings the counts, the index and the disk up to date.
func (s *Store) claimsChanged(p *Patch) {
	for _, c := range p.Claims {
		if len(c.Pieces) > 0 {
			s.index(p, c.Cluster)
		} else {
			delete(s.owed[c.Cluster], p.Short)
		}
	}
	p.Claims = slices.DeleteFunc(p.Claims, func(c Claim) bool { return len(c.Pieces) == 0 })
	pinned := p.Space(p.Claims.all())
	s.Pinned += pinned - p.pinned
	s.Released += max(0, p.pinned-pinned)
	p.pinned = pinned
	s.unsaved[p.Short] = p
	s.saveSoon(s.routine)
}

// Owed lists the clusters that have, or have had, a claim.
func (s *Store) Owed() []contact.Node { return slices.Sorted(maps.Keys(s.owed)) }

// OwedTo lists the patches that have a claim for a cluster.
func (s *Store) OwedTo(cluster contact.Node) []*Patch { return sorted.Values(s.owed[cluster]) }

func (s *Store) index(p *Patch, cluster contact.Node) {
	if s.owed[cluster] == nil {
		s.owed[cluster] = map[digest.Short]*Patch{}
	}
	s.owed[cluster][p.Short] = p
}

// Clone shares nothing that With would change.
func (c Claims) Clone() Claims {
	c = slices.Clone(c)
	for k := range c {
		c[k].Pieces = slices.Clone(c[k].Pieces)
	}
	return c
}
