package known_test

import (
	"testing"

	"lodestar/internal/cluster/known"
)

// After the ground has been vouched for, its epochs follow the clock and have 16 digits.
func TestALaterEpochsControlsCountHoweverLargeItsNumber(t *testing.T) {
	for _, epochs := range [][2]uint64{{1, 2}, {1, 1 << 50}, {1<<50 + 9, 1<<50 + 1<<32}} {
		old := known.Site{Controls: known.Controls{}.Revise(epochs[0], 1, nil, nil).Revise(epochs[0], 1, nil, nil)}
		held := known.Site{Controls: known.Controls{}.Revise(epochs[1], 1, map[string]string{"": "docking"}, nil)}
		if merged := held.Merge(old); merged.Controls.Holds[""] == "" {
			t.Errorf("the controls of epoch %d lift a hold of epoch %d", epochs[0], epochs[1])
		}
	}
}
