package known

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/protocol/message"
)

// A site's value, and its reports, have its recentLosses. Of earlier ones, they have the last for each alert that those
// would not raise. mostLosses is more than one of each kind for as many apps as a cluster may have.
const recentLosses, mostLosses = 64, 8192

// ShowLossesFor is how long the alert of a loss lasts.
const ShowLossesFor = 24 * time.Hour

// Loss is one that the ground must be told of.
type Loss struct {
	// Number orders losses, so that the oldest is dropped first.
	Number uint64       `cbor:"1,keyasint"`
	Loss   message.Loss `cbor:"2,keyasint"`
	// Shown is 0 until the ground has it, and then counts the time for which the site has run since. By the
	// site's clock, one jump would end the alert before anybody had seen it.
	Shown time.Duration `cbor:"400,keyasint,omitempty"`
}

// Losses are a site's latest, oldest first.
type Losses []Loss

// With adds those that are not there yet.
func (l Losses) With(losses ...message.Loss) Losses {
	l = slices.Clip(l)
	for _, loss := range losses {
		next := Loss{Number: 1, Loss: loss}
		if len(l) > 0 {
			next.Number += l[len(l)-1].Number
		}
		if !slices.ContainsFunc(l, func(other Loss) bool { return other.Loss == loss }) {
			l = append(l, next)
		}
	}
	return l.bounded()
}

// Merge returns the latest that either has.
func (l Losses) Merge(other Losses) Losses {
	all := slices.Concat(l, other)
	slices.SortFunc(all, func(x, y Loss) int {
		if x.Number != y.Number || x.Loss == y.Loss {
			return cmp.Or(cmp.Compare(x.Number, y.Number), cmp.Compare(y.Shown, x.Shown))
		}
		return cmp.Compare(sum(x.Loss), sum(y.Loss))
	})
	return slices.CompactFunc(all, func(x, y Loss) bool { return x.Number == y.Number && x.Loss == y.Loss }).bounded()
}

// bounded goes by order alone, and not by what has been shown, so that copies agree in whatever order they merge.
func (l Losses) bounded() (kept Losses) {
	if len(l) <= recentLosses {
		return l
	}
	alerted := map[message.Loss]bool{}
	for _, loss := range slices.Backward(l) {
		alert := message.Loss{Kind: loss.Loss.Kind, App: loss.Loss.App}
		if len(kept) < recentLosses || !alerted[alert] && len(kept) < mostLosses {
			alerted[alert], kept = true, append(kept, loss)
		}
	}
	slices.Reverse(kept)
	return kept
}

// Untold lists those that belong in reports.
func (l Losses) Untold() (untold []message.Loss) {
	for _, loss := range l {
		if loss.Shown < ShowLossesFor && !slices.Contains(untold, loss.Loss) {
			untold = append(untold, loss.Loss)
		}
	}
	return untold
}

// Heard notes that the ground has them all.
func (l Losses) Heard() Losses {
	l = slices.Clone(l)
	for i := range l {
		l[i].Shown = max(l[i].Shown, time.Nanosecond)
	}
	return l
}

// Aged adds to the time of those that the ground is showing.
func (l Losses) Aged(by time.Duration) Losses {
	l = slices.Clone(l)
	for i, loss := range l {
		if loss.Shown > 0 {
			l[i].Shown = min(loss.Shown+by, ShowLossesFor)
		}
	}
	return l
}
