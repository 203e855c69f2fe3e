package link_test

import (
	"fmt"
	"testing"

	"lodestar/internal/platform/knownbug"
)

func TestLimitASpentBudgetOutlastsAnyNumberOfLostDisks(t *testing.T) {
	t.Parallel()
	knownbug.Shows(t, func() error {
		if used := loseDisks(t, 400); used > 1 {
			return fmt.Errorf("%.0f%% of the budget was used", 100*used)
		}
		return nil
	})
}
