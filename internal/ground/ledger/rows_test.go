package ledger

import (
	"testing"
)

func TestAGroundTakesNoRowPastItsLimit(t *testing.T) {
	t.Parallel()
	if last, further := checkRows(MaxPairs-1, 1), checkRows(MaxPairs, 1); last != nil || further == nil {
		t.Errorf("the last row gave %v, and one more %v", last, further)
	}
}
