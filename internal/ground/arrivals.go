package ground

import (
	"sync"
	"time"

	"lodestar/internal/dtn/contact"
)

// mostArrivals covers every row that waits. Each asks about the same times whenever it is read.
const mostArrivals = 1 << 20

// arrivals remembers a router's answers for all questions.
type arrivals struct {
	router *contact.Router
	mu     sync.Mutex
	known  map[journey]time.Time
}

type journey struct {
	link    contact.Link
	leaving int64
}

func (r *readers) arrivalsBy(router *contact.Router) *arrivals {
	if r.arrivals == nil || r.arrivals.router != router {
		r.arrivals = &arrivals{router: router, known: map[journey]time.Time{}}
	}
	return r.arrivals
}

func (a *arrivals) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) {
	key := journey{contact.Link{From: from, To: to}, leaving.Unix()}
	a.mu.Lock()
	at, known := a.known[key]
	a.mu.Unlock()
	if !known {
		at, _ = a.router.Arrival(from, to, leaving) // which is zero if there is no route
		a.mu.Lock()
		if len(a.known) == mostArrivals {
			clear(a.known)
		}
		a.known[key] = at
		a.mu.Unlock()
	}
	return at, !at.IsZero()
}
