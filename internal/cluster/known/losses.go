package known

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/protocol/message"
)

// mostLosses bounds a site's value, and its reports.
const mostLosses = 64

// Loss is one that the ground must be told of.
type Loss struct {
	// Number orders losses, so that the oldest is dropped first.
	Number uint64       `cbor:"1,keyasint"`
	Loss   message.Loss `cbor:"2,keyasint"`
	// Told is set once the ground has shown it for long enough.
	Told bool `cbor:"3,keyasint,omitempty"`
	// Heard is when the site learnt that the ground had it, or 0.
	Heard int64 `cbor:"4,keyasint,omitempty"`
}

// Losses are a site's latest, oldest first.
type Losses []Loss

// With adds those that are not there yet.
func (l Losses) With(losses ...message.Loss) Losses {
	for _, loss := range losses {
		next := Loss{Number: 1, Loss: loss}
		if len(l) > 0 {
			next.Number += l[len(l)-1].Number
		}
		if !slices.ContainsFunc(l, func(other Loss) bool { return other.Loss == loss }) {
			l = l.Merge(Losses{next})
		}
	}
	return l
}

// Merge returns the latest that either has.
func (l Losses) Merge(other Losses) Losses {
	all := slices.Concat(l, other)
	slices.SortFunc(all, func(x, y Loss) int {
		if x.Number != y.Number || x.Loss == y.Loss {
			return cmp.Or(cmp.Compare(x.Number, y.Number), oneIf(y.Told)-oneIf(x.Told), cmp.Compare(y.Heard, x.Heard))
		}
		return cmp.Compare(sum(x.Loss), sum(y.Loss))
	})
	all = slices.CompactFunc(all, func(x, y Loss) bool { return x.Number == y.Number && x.Loss == y.Loss })
	return all[max(0, len(all)-mostLosses):]
}

// Untold lists those that belong in reports.
func (l Losses) Untold() (untold []message.Loss) {
	for _, loss := range l {
		if !loss.Told && !slices.Contains(untold, loss.Loss) {
			untold = append(untold, loss.Loss)
		}
	}
	return untold
}

// HeardAt notes that the ground has them all.
func (l Losses) HeardAt(now int64) Losses {
	l = slices.Clone(l)
	for i := range l {
		l[i].Heard = cmp.Or(l[i].Heard, now)
	}
	return l
}

// ToldBy marks those that the ground has had for a span. A clock that has been set back by as much ends them too.
func (l Losses) ToldBy(now int64, span time.Duration) Losses {
	l = slices.Clone(l)
	for i, loss := range l {
		shown := loss.Heard != 0 && max(now-loss.Heard, loss.Heard-now) >= int64(span/time.Second)
		l[i].Told = loss.Told || shown
	}
	return l
}
