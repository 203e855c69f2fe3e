package outbox

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

func TestKnownBugAnExportHasEveryCrate(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, 1)
	s.put(0, "monday")
	var many news
	for order := range int64(message.MostBilled) {
		many.Has = append(many.Has, message.Crate{Release: digest.Of(fmt.Append(nil, order)), Box: dumps, Order: order})
	}
	s.docks[0].note(lan.Replica(0), many)
	left := s.docks[0].LeftOut()
	knownbug.ShowsIf(t, strings.HasPrefix(left, "1 crate"), "it leaves out "+left)
}
