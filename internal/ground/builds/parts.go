package builds

import (
	"lodestar/internal/content/depot"
	"lodestar/internal/protocol/message"
)

// mostPartWaiters bounds the clusters of a patch that is cut, since each part has the ground plan and sign for every one.
const mostPartWaiters = 64

// inParts reports whether an attempt's patch is to leave as it is made. The two quickest efforts are chosen
// when a link is waiting. A slower one's patch is small beside its work, and may be dropped for a quicker one.
func (a *attempt[W]) inParts() bool {
	b := a.build
	return b.RecordBegun != nil && !b.Optional && a.order.Effort >= depot.Rough && len(b.waiters) <= mostPartWaiters
}

// hearBegun records the first parts of a build's oldest attempt, once they are here. Any that it passes over come with the next.
func hearBegun[W comparable](q *Queue[W], a *attempt[W], soFar message.Patch) {
	if a.copying || a != a.build.attempts[0] {
		return
	}
	a.copying = true
	fetchAll(q.Depot, soFar.Carried(), func(err error) {
		a.copying = false
		if err == nil && q.attempts[a.id] == a {
			a.build.RecordBegun(soFar)
		}
	})
}

// fetchAll copies from the other replicas whichever of some patches this one lacks.
func fetchAll(store depot.Ground, patches []message.Patch, done func(error)) {
	for k, patch := range patches {
		if store.HasPatch(patch.ID) {
			continue
		}
		store.FetchPatch(patch.ID, func(err error) {
			if err != nil {
				done(err)
			} else {
				fetchAll(store, patches[k+1:], done)
			}
		})
		return
	}
	done(nil)
}
