package place

import (
	"time"

	"lodestar/internal/cluster/order"
)

// Unbegun is a start that has been permitted, and that its machine has yet to make.
type Unbegun struct {
	// Generation is 0 if there is none.
	Generation uint64
	// Ask is the one that this controller answered, if it did.
	Ask   uint64
	Since time.Duration
}

// Hear follows a slot's news. Any that still has the ask was sent before the permit came.
func (u *Unbegun) Hear(news order.Slot, now time.Duration) {
	awaitsPermit := u.Ask != 0 && news.Ask == u.Ask
	if !awaitsPermit && news.Starting != u.Generation {
		*u = Unbegun{Generation: news.Starting, Since: now}
	}
}
