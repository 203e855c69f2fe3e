package message_test

import (
	"slices"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

func TestAWaitingReleaseGivesWayOnlyToANewerOneThatIsBuiltAndAsReady(t *testing.T) {
	unbuilt := digest.Of(nil)
	waiting := []message.Intent{
		{Generation: 1}, {Generation: 2, Required: true}, {Generation: 3, NotBefore: 9}, {Generation: 4},
		{Generation: 5, Paused: true}, {Generation: 6, Paused: true}, {Generation: 7, Release: unbuilt},
	}
	var kept []uint64
	for _, intent := range message.Kept(waiting, func(release digest.Sum) bool { return release != unbuilt }) {
		kept = append(kept, intent.Generation)
	}
	if want := []uint64{2, 3, 4, 6, 7}; !slices.Equal(kept, want) {
		t.Errorf("kept %v, not %v", kept, want)
	}
}

func TestALaterCharterBringsBackNoRetiredSiteOrReplacedKey(t *testing.T) {
	earlier := message.Charter{Members: []message.Member{{Node: 2, Keys: message.PublicKeys{Version: 1}}}, Retired: []contact.Node{3}}
	restored := message.Charter{Members: []message.Member{{Node: 2}, {Node: 3}, {Node: 4}}}
	strict := restored.AsStrictAs(earlier)
	if _, back := strict.Member(3); back || len(strict.Members) != 2 || strict.Members[0].Keys.Version != 1 || !slices.Equal(strict.Retired, earlier.Retired) {
		t.Errorf("%+v", strict)
	}
}
