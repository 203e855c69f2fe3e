package share

import (
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestKnownBugASiteWithNoContactKnowsARelayOfALargeFleet(t *testing.T) {
	knowsOne := func(relays int) bool {
		members := fleetOf(relays, 1)
		for i := range members {
			members[i].Level = level.Top
		}
		installed := atlasOf(t, 1, members, contact.Schedule{}).Installed(members[len(members)-1].Node)
		return slices.ContainsFunc(installed.Members, func(m message.Member) bool { return m.Role == message.Relay })
	}
	if !knowsOne(fewRelays) {
		t.Fatal("it knows no relay of a small fleet")
	}
	knownbug.ShowsIf(t, !knowsOne(fewRelays+1), "it has no relay to call")
}
