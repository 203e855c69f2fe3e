package known

import (
	"cmp"
	"slices"

	"lodestar/internal/platform/lan"
)

// Voters says which controllers hold the places in the Raft group. At first, those are the
// ones with the places' own numbers. It always names three, so that a group of one can grow.
type Voters struct {
	// Revision counts the changes.
	Revision uint64            `cbor:"1,keyasint,omitempty"`
	Holders  [lan.Replicas]int `cbor:"2,keyasint"`
}

func (v Voters) compare(o Voters) int {
	return cmp.Or(cmp.Compare(v.Revision, o.Revision), slices.Compare(v.Holders[:], o.Holders[:]))
}

func (v Voters) holders() [lan.Replicas]int {
	if v.Revision == 0 {
		return [...]int{0, 1, 2}
	}
	return v.Holders
}

// Seats is the voters of a group of some size. The size is in each node's
// configuration and on no disk, so that no old disk can bring a group of one back.
type Seats struct {
	Voters Voters
	// Alone is set for a group of one, in which only the first place counts.
	Alone bool
}

// All lists the holders by place. Its length is the size of the group.
func (s Seats) All() []int {
	holders := s.Voters.holders()
	if s.Alone {
		return holders[:1]
	}
	return holders[:]
}

// Holder is the controller in a place, or -1 if the group has no such place.
func (s Seats) Holder(place int) int {
	if all := s.All(); place >= 0 && place < len(all) {
		return all[place]
	}
	return -1
}

// Place is negative for a controller that stands by.
func (s Seats) Place(controller int) int { return slices.Index(s.All(), controller) }

// Replace returns the seats with a standby in one place.
func (s Seats) Replace(place, standby int) Seats {
	holders := s.Voters.holders()
	if former := slices.Index(holders[:], standby); former >= 0 { // a place that does not count yet
		holders[former] = holders[place]
	}
	holders[place] = standby
	s.Voters = Voters{Revision: s.Voters.Revision + 1, Holders: holders}
	return s
}
