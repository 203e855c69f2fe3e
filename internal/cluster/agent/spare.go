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
	Recycle(app string, spare, next digest.Sum) (taken bool)
}

// layOut readies an app's own release. It gives up the files of the release before the good one,
// which only made a rollback quicker. The chunks of that stay.
func layOut(s *slot, p *preparation, done func(error)) {
	recycler, recycles := as[Recycler](p.runtime)
	if recycles && p == s.fetch && !s.Previous.IsZero() && !slices.Contains(appendNeeded(s, nil), s.Previous) {
		if recycler.Recycle(s.app, s.Previous, p.Release) {
			s.recycled = recycled{s.Previous, p.runtime}
		}
	}
	p.runtime.Prepare(s.app, p.Release, done)
}

// recycled is a release whose files were given up.
type recycled struct {
	release digest.Sum
	runtime Runtime
}

// replaceSpare follows the end of a rollout. If that failed, the release before the good one is
// still the one to roll back to, and must be able to start on a full disk.
func replaceSpare(s *slot) {
	if gone := s.recycled; gone.runtime != nil && gone.release == s.Previous && s.Version != nil {
		gone.runtime.Prepare(s.app, gone.release, func(error) {}) // a start meets any error again
	}
	s.recycled = recycled{}
}
