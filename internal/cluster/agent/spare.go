package agent

import (
	"slices"

	"lodestar/internal/content/digest"
)

// Recycler is a Runtime that can lay a release out from the files of an earlier one.
type Recycler interface {
	Runtime
	// Recycle comes just before the Prepare of next, and lets that take the files of spare.
	// Nothing of the app runs from those, or has been prepared to.
	Recycle(app string, spare, next digest.Sum)
}

// layOut readies an app's own release. It gives up the files of the release before the good one,
// which only made a rollback quicker. The chunks of that stay.
func layOut(s *slot, p *preparation, done func(error)) {
	recycler, recycles := as[Recycler](p.runtime)
	if recycles && p == s.fetch && !s.Previous.IsZero() && !slices.Contains(appendNeeded(s, nil), s.Previous) {
		recycler.Recycle(s.app, s.Previous, p.Release)
	}
	p.runtime.Prepare(s.app, p.Release, done)
}
