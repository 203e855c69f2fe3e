package builds

import (
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/protocol/message"
)

// mostPartWaiters bounds the clusters of a patch that is cut, since each part has the ground plan and sign for every one.
const mostPartWaiters = 64

// inParts reports whether an attempt's patch is to leave as it is made, since some cluster's last hop would be waiting for it.
// Otherwise parts would only lengthen its shipments.
func inParts[W comparable](q *Queue[W], a *attempt[W]) bool {
	b := a.build
	if b.RecordBegun == nil || b.Optional || len(b.waiters) > mostPartWaiters {
		return false
	}
	return slices.ContainsFunc(q.destinations(b), func(to destination) bool {
		route := q.Links.Route(to.cluster, a.began)
		return len(route) > 0 && route[len(route)-1].Leaves.Sub(a.began) <= a.takes
	})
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
