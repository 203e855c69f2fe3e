package known

import (
	"cmp"
	"slices"

	"lodestar/internal/protocol/message"
)

// Newest has the newest crate that the site is known to have taken from some of its boxes, in the order of those.
// It outlives the crates, so that a restore can tell that the file which it should load has been lost.
type Newest []message.CrateMark

// Merge returns the later mark of each box.
func (n Newest) Merge(other Newest) Newest {
	both := slices.Concat(n, other)
	slices.SortFunc(both, func(a, b message.CrateMark) int { return cmp.Or(a.Box.Compare(b.Box), b.Compare(a)) })
	return slices.CompactFunc(both, func(a, b message.CrateMark) bool { return a.Box == b.Box })
}

// Of is zero for a box of which nothing is known.
func (n Newest) Of(box message.Box) message.CrateMark {
	if at := slices.IndexFunc(n, func(mark message.CrateMark) bool { return mark.Box == box }); at >= 0 {
		return n[at]
	}
	return message.CrateMark{}
}

// Has reports whether a box is marked, even as having no crate.
func (n Newest) Has(box message.Box) bool { return n.Of(box).Box == box }
