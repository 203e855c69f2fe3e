package link_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lodestar/internal/dtn/link"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/platform/knownbug"
)

func TestKnownBugAGroundBehindNATKeepsALeaderThatNobodyAnswers(t *testing.T) {
	b := bearer{rate: 2 * mbit, roundTrip: leo, shore: nat}
	b.shore.NoUDP = []emulator.Spell{{Start: time.Minute, End: week}}
	v := b.start(t)
	var givesWay bool
	v.shore[0].links.Start(watching{v.shore[0], &givesWay})
	knownbug.Shows(t, func() error {
		if !v.RunUntil(time.Hour, func() bool { return givesWay }) {
			return errors.New("after an hour, it has let no other replica try")
		}
		return nil
	})
}

func TestKnownBugBulkSharesARouterWithAShortQueue(t *testing.T) {
	knownbug.Shows(t, func() error {
		b := bearer{rate: 20 * mbit, roundTrip: leo, queue: 20 * time.Millisecond}
		if _, theirs := b.beside(t, link.Bulk); theirs < 0.7 {
			return fmt.Errorf("a download keeps %.0f%% of the link", 100*theirs)
		}
		return nil
	})
}
