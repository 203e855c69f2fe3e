package api

import (
	"os"
	"regexp"
	"testing"
)

// waitKinds reads the kinds from their source, so that a new one cannot be left out.
func waitKinds(t *testing.T) (kinds []WaitKind) {
	source, err := os.ReadFile("pending.go")
	for _, match := range regexp.MustCompile(`WaitKind = "(.+)"`).FindAllSubmatch(source, -1) {
		kinds = append(kinds, WaitKind(match[1]))
	}
	if len(kinds) == 0 {
		t.Fatal("no kinds were found: ", err)
	}
	return kinds
}

func TestEachKindOfWaitHasWordsOfItsOwn(t *testing.T) {
	said := map[string]WaitKind{}
	for _, kind := range waitKinds(t) {
		words := Wait{Kind: kind, Detail: "about " + string(kind)}.String()
		if words == string(kind) && kind != WaitPaused || said[words] != "" {
			t.Errorf("%s reads %q, as does %q", kind, words, said[words])
		}
		said[words] = kind
	}
}

func TestAWaitIsNotDecidedByWhatPeopleWrote(t *testing.T) {
	var row Status
	row.SetWait(Wait{Kind: WaitStuck, Behind: 1, Halted: true, Detail: "the hook says that DNS has failed there"})
	if row.isHopeless() {
		t.Errorf("%q ends a wait", row.Pending)
	}
}
