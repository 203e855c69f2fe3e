package share

import (
	"bytes"
	"slices"
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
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

func TestKnownBugARelayIsNotGivenThePasswordOfASitesProxy(t *testing.T) {
	const relay, ship = 2, 3
	members := fleetOf(1, 1)
	members[ship-1].Bearers = []contact.Bearer{{Name: "lte", Proxy: "http://ship:password@proxy.example:3128"}}
	plan := contact.Schedule{Contacts: []contact.Contact{hour(1, relay, 0, 1000), hour(relay, ship, 1, 1000)}}
	share, _ := atlasOf(t, 1, members, plan).Share(relay)
	knownbug.ShowsIf(t, bytes.Contains(wire.Encode(share), []byte("ship:password")), "the relay's share has it")
}
