package link_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/knownbug"
)

func leavesRoom(t *testing.T, b bearer) {
	knownbug.Shows(t, func() error {
		if _, theirs := b.beside(t, link.Bulk); theirs < 0.3 {
			return fmt.Errorf("a download keeps %.0f%% of the link", 100*theirs)
		}
		return nil
	})
}

// The download gets 44% of this one even when it is alone.
func TestKnownBugBulkSharesAShortQueueOnALongRoundTrip(t *testing.T) {
	leavesRoom(t, bearer{rate: 5 * mbit, roundTrip: geo, queue: 20 * time.Millisecond})
}

func TestKnownBugBulkSharesAVerySlowLink(t *testing.T) {
	leavesRoom(t, bearer{rate: 88 * kbit, roundTrip: geo})
}
