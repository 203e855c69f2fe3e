package ledger

import (
	"strings"
	"testing"

	"lodestar/internal/protocol/level"
)

func TestAGroundTakesNoRowPastTheLimitOfItsLevel(t *testing.T) {
	t.Parallel()
	for at, most := range map[level.Level]int{level.Previous: 500_000, level.Top: 1_250_000} {
		if refusal := checkRows(most-1, 1, at); refusal != nil {
			t.Errorf("at level %v, the last row gave %v", at, refusal)
		}
		if refusal := checkRows(most, 1, at); refusal == nil || strings.Contains(refusal.Message, "levels raise ground") != (at != level.Top) {
			t.Errorf("at level %v, one more gave %v", at, refusal)
		}
	}
}
