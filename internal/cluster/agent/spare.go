package agent

import (
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/spec"
)

// Recycler is a Runtime that can lay a release out from the files of an earlier one.
type Recycler interface {
	Runtime
	// Recycle comes just before the Prepare of next, and lets that take the files of spare.
	// Nothing of the app runs from those, or has been prepared to.
	Recycle(app string, spare, next digest.Sum) (taken bool)
	// KeepSpare says what an app's spare tree is to be, at each change. It comes before the Retain that follows from the same.
	KeepSpare(app string, spare Spare)
	// DropSpares gives the room of all spare trees to a release or an outbox that lacks it.
	DropSpares()
}

// Spare asks for a second copy of an app's good release, of which the next one's tree is made. The zero value asks for none.
type Spare struct {
	Release digest.Sum
	// AtRest is false during a rollout, when none is begun.
	AtRest bool
}

// spared is a Spare, and the runtime that was asked for it.
type spared struct {
	Spare
	runtime spec.Runtime
}

func keepSpare(s *slot) {
	var next spared
	if s.Version != nil && s.Good != nil {
		next = spared{Spare{s.Good.Release, s.fetch == nil && s.Version.Release == s.Good.Release}, s.Good.Spec.Runtime}
	}
	if next == s.spared {
		return
	}
	if last, ok := as[Recycler](s.agent.config.Runtimes[s.spared.runtime]); ok && !s.spared.Release.IsZero() && s.spared.runtime != next.runtime {
		last.KeepSpare(s.app, Spare{})
	}
	if recycler, ok := as[Recycler](s.agent.config.Runtimes[next.runtime]); ok {
		recycler.KeepSpare(s.app, next.Spare)
	}
	s.spared = next
}

// layOut readies an app's own release. For want of a spare tree, it gives up the files of the release before the good one,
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
