package flood

import (
	"testing"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

func TestARelayPassesOnItsSitesCratesInTurn(t *testing.T) {
	relay, next := &fleet.Site{}, &fleet.Site{}
	f := &Flood{fleet: &fleet.Fleet{Self: relay, Ground: &fleet.Site{}}, queues: map[contact.Node]*noticeQueue{}}
	names := map[*Notice]string{}
	for index, name := range []string{"a1", "a2", "a3", "c1", "b1", "b2"} {
		held := f.newPart(storeKey(contact.Node(name[0]), message.CrateKey(message.Routine, message.CratePatch{Size: 9 * message.PartSize}, index)))
		line := &f.queue(next).lines[held.line()]
		*line, names[held] = append(*line, held), name
	}
	order := ""
	for held := f.NextCratePart(next, message.Routine); held != nil; held = f.NextCratePart(next, message.Routine) {
		order += " " + names[held]
	}
	if order != " a1 b1 c1 a2 b2 a3" {
		t.Errorf("it sent%s", order)
	}
}
