package known

import (
	"cmp"
	"slices"

	"lodestar/internal/protocol/message"
)

// Brought is the holds that came with intents while a doubt barred starts, in order of app.
type Brought []message.Hold

// Merge returns the latest of each app's.
func (b Brought) Merge(other Brought) Brought {
	all := slices.Concat(b, other)
	slices.SortFunc(all, func(x, y message.Hold) int {
		return cmp.Or(cmp.Compare(x.App, y.App), y.Seen.Compare(x.Seen), cmp.Compare(x.Reason, y.Reason))
	})
	return slices.CompactFunc(all, func(x, y message.Hold) bool { return x.App == y.App })
}
