package cluster

import (
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// noRoom is the depot of a controller whose disk is full.
type noRoom struct{ *member }

func (d noRoom) Fetch(_ digest.Sum, done func(error)) {
	d.Process().Post(func() { done(world.ErrFull) })
}

func TestALeadingControllerThatCannotStoreAReleaseGivesWay(t *testing.T) {
	s := installed(t, 3)
	full := s.leader()
	full.config.Depot = noRoom{full.member}
	s.send(intent(2, "b"))
	for _, c := range s.controllers {
		if c != full {
			c.put(releaseOf("b"))
		}
	}
	if s.Run(2 * time.Minute); s.leader() == full {
		t.Error("it still leads")
	}
	s.expect(2, message.Running)
}
