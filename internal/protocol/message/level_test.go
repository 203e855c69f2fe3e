package message_test

import (
	"testing"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

func TestALaterCharterLowersNoLevel(t *testing.T) {
	earlier := message.Charter{Members: []message.Member{{Node: 1, Level: level.Second}, {Node: 2}, {Node: 3, Level: level.Second}}}
	restored := message.Charter{Members: []message.Member{{Node: 1}, {Node: 2, Level: level.Second}, {Node: 3}, {Node: 4}}}
	strict := restored.AsStrictAs(earlier)
	if strict.Level(1) != level.Second || strict.Level(2) != level.Second || strict.Level(3) != level.Second || strict.Level(4) != level.First {
		t.Errorf("%+v", strict)
	}
}
