package depot

import (
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// Borrower is a Cluster that can have the site's machines decode for it.
type Borrower interface {
	// Borrow gives the terms of the next Apply or ApplyArriving, which must follow at once.
	Borrow(terms Terms)
}

// Terms say which machines may help with a patch.
type Terms struct {
	// Machines are in the order in which to ask them.
	Machines []int
	// Needs has the labels that a machine needs to see the bytes of the target, and of each base. None may see one that is left out.
	Needs map[digest.Short]map[string]string
}

// Allow reports whether a machine with some labels may see the bytes of some releases.
func (t Terms) Allow(labels map[string]string, releases ...digest.Short) bool {
	return !slices.ContainsFunc(releases, func(release digest.Short) bool {
		needed, known := t.Needs[release]
		return !known || !spec.Selects(needed, labels)
	})
}
