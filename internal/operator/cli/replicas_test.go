package cli

import (
	"strings"
	"testing"

	"lodestar/api"
)

func TestADeafLeadersNoteSaysSo(t *testing.T) {
	if note := (api.Replica{Phase: "running", Deaf: true}).Describe(); !strings.Contains(note, "does not hear a link") {
		t.Errorf("the note is %q", note)
	}
}
