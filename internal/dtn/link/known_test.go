package link_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugBulkSharesARouterWithAShortQueue(t *testing.T) {
	knownbug.Shows(t, func() error {
		b := bearer{rate: 20 * mbit, roundTrip: leo, queue: 20 * time.Millisecond}
		if _, theirs := b.beside(t, link.Bulk); theirs < 0.7 {
			return fmt.Errorf("a download keeps %.0f%% of the link", 100*theirs)
		}
		return nil
	})
}
