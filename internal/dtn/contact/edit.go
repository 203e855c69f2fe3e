package contact

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sort"

	"lodestar/internal/content/digest"
)

// A site holds only some of a plan's links, and is sent only what changes of those.
// These functions go by the Schedule, and so leave bearers out.

// Links lists those that have contacts, in order.
func (p *Plan) Links() (links []Link) {
	p = p.Planned()
	for _, from := range p.nodes {
		for _, to := range p.neighbours[from] {
			links = append(links, Link{from, to})
		}
	}
	return links
}

// Among is Links, between some nodes only. They must be in order.
func (p *Plan) Among(nodes []Node) (links []Link) {
	p = p.Planned()
	for _, from := range nodes {
		few, many := nodes, p.neighbours[from]
		if len(many) < len(few) {
			few, many = many, few
		}
		for _, to := range few {
			if _, both := slices.BinarySearch(many, to); both {
				links = append(links, Link{from, to})
			}
		}
	}
	return links
}

// Only is the plan of some links, which must be in order.
func (p *Plan) Only(links []Link) *Plan {
	p = p.Planned()
	count := 0
	for _, l := range links {
		count += len(p.byLink[l])
	}
	s := Schedule{Period: p.schedule.Period, Contacts: make([]Contact, 0, count)}
	for _, l := range links {
		s.Contacts = append(s.Contacts, p.byLink[l]...)
		if p.Metered(l.From, l.To) {
			s.Metered = append(s.Metered, l)
		}
	}
	return index(s)
}

// Digest names the plan of some links, which must be in order. It costs little after the first call.
func (p *Plan) Digest(links []Link) digest.Sum {
	p = p.Planned()
	data := binary.BigEndian.AppendUint64(nil, uint64(p.schedule.Period))
	for _, l := range links {
		sum := p.sum(l)
		data = append(data, sum[:]...)
	}
	return sha256.Sum256(data)
}

func (p *Plan) sum(l Link) digest.Sum {
	p.summed.Do(func() {
		p.sums = make(map[Link]digest.Sum, len(p.byLink))
		var data []byte
		for l, contacts := range p.byLink {
			data = binary.AppendUvarint(binary.AppendUvarint(data[:0], uint64(l.From)), uint64(l.To))
			data = append(data, 0)
			if p.Metered(l.From, l.To) {
				data[len(data)-1] = 1
			}
			for _, c := range contacts {
				for _, field := range [...]int64{c.Start.UnixMilli(), c.End.UnixMilli(), c.Rate, c.Delay.Milliseconds()} {
					data = binary.AppendVarint(data, field)
				}
			}
			p.sums[l] = sha256.Sum256(data)
		}
	})
	return p.sums[l]
}

// Gap stands for the contacts of a link that start from First to Last, in Unix milliseconds.
// One that is empty still stands for whether the link is metered.
type Gap struct {
	_           struct{} `cbor:",toarray"`
	From, To    Node
	First, Last int64
}

// Link is the gap's.
func (g Gap) Link() Link { return Link{g.From, g.To} }

// GapOver stands for all of a link.
func GapOver(l Link) Gap { return Gap{From: l.From, To: l.To, Last: Forever.UnixMilli()} }

// GapsTo covers all that differs of a link in another plan.
func (p *Plan) GapsTo(next *Plan, l Link) (gaps []Gap) {
	p, next = p.Planned(), next.Planned()
	if p.sum(l) == next.sum(l) {
		return nil
	}
	inGap := false
	for a, b := p.byLink[l], next.byLink[l]; len(a)+len(b) > 0; {
		var differs Contact
		switch {
		case len(a) > 0 && len(b) > 0 && a[0] == b[0]:
			a, b, inGap = a[1:], b[1:], false
			continue
		case len(b) == 0 || len(a) > 0 && a[0].Start.Before(b[0].Start):
			differs, a = a[0], a[1:]
		default:
			differs, b = b[0], b[1:]
		}
		if !inGap {
			gaps, inGap = append(gaps, Gap{From: l.From, To: l.To, First: differs.Start.UnixMilli()}), true
		}
		gaps[len(gaps)-1].Last = differs.Start.UnixMilli()
	}
	if len(gaps) == 0 {
		return []Gap{{From: l.From, To: l.To, Last: -1}}
	}
	return gaps
}

// JoinGaps puts gaps in order, and makes one of those that overlap.
func JoinGaps(gaps []Gap) (joined []Gap) {
	byStart := func(a, b Gap) int { return cmp.Or(a.Link().Compare(b.Link()), cmp.Compare(a.First, b.First)) }
	for _, g := range slices.SortedFunc(slices.Values(gaps), byStart) {
		if k := len(joined) - 1; k >= 0 && joined[k].Link() == g.Link() && g.First <= joined[k].Last+1 {
			joined[k].Last = max(joined[k].Last, g.Last)
		} else {
			joined = append(joined, g)
		}
	}
	return joined
}

// within gives the places of a gap's contacts among its link's.
func (g Gap) within(contacts []Contact) (from, until int) {
	from = sort.Search(len(contacts), func(i int) bool { return contacts[i].Start.UnixMilli() >= g.First })
	until = sort.Search(len(contacts), func(i int) bool { return contacts[i].Start.UnixMilli() > g.Last })
	return from, max(from, until)
}

// In is what the plan has in some gaps, which must have been joined.
func (p *Plan) In(gaps []Gap) *Plan {
	p = p.Planned()
	s := Schedule{Period: p.schedule.Period}
	for _, g := range gaps {
		from, until := g.within(p.byLink[g.Link()])
		s.Contacts = append(s.Contacts, p.byLink[g.Link()][from:until]...)
		if p.Metered(g.From, g.To) {
			s.Metered = append(s.Metered, g.Link())
		}
	}
	s.Metered = slices.Compact(s.Metered)
	return index(s)
}

// Edit is the plan with what another has In some gaps. If the gaps were found for a plan
// other than this one, a contact outside them may overlap a new one, and then gives way.
func (p *Plan) Edit(gaps []Gap, filling *Plan) (*Plan, error) {
	p = p.Planned()
	byLink := map[Link][]Gap{}
	for _, g := range gaps {
		byLink[g.Link()] = append(byLink[g.Link()], g)
	}
	s := Schedule{Period: filling.schedule.Period, Contacts: slices.Clone(filling.schedule.Contacts), Metered: slices.Clone(filling.schedule.Metered)}
	for _, l := range p.Links() {
		kept, fresh := p.byLink[l], filling.byLink[l]
		if own := byLink[l]; len(own) > 0 {
			kept = slices.Clone(kept)
			for _, g := range own {
				from, until := g.within(kept)
				kept = slices.Delete(kept, from, until)
			}
			kept = slices.DeleteFunc(kept, func(c Contact) bool {
				i := sort.Search(len(fresh), func(i int) bool { return fresh[i].End.After(c.Start) })
				return i < len(fresh) && fresh[i].Start.Before(c.End)
			})
		} else if p.Metered(l.From, l.To) {
			s.Metered = append(s.Metered, l)
		}
		s.Contacts = append(s.Contacts, kept...)
	}
	return planOf(s)
}
