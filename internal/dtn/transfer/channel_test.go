package transfer

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

// stillLinks send nothing, and have a clock that the test sets.
type stillLinks struct {
	link.Links
	now time.Time
}

func (l *stillLinks) Now() time.Time            { return l.now }
func (*stillLinks) Cancel(contact.Node, uint64) {}

func TestASlowPieceIsTakenBackOnlyIfOthersPassIt(t *testing.T) {
	links, p := &stillLinks{now: time.Unix(1e9, 0)}, &pieces.Patch{}
	p.Want(10, message.Urgent)
	c := NewChannel(&Endpoint{Links: links}, &fleet.Site{Member: message.Member{Node: 2, Role: message.Relay}})
	spare := c.Launch(&Flight{Sending: fleet.Sending{Patch: p, Class: link.Spare}, Precedence: link.Spare})
	links.now = links.now.Add(5 * time.Minute)
	if c.Expedite(); spare.over {
		t.Fatal("a spare copy was taken back while the link was sending it")
	}
	c.Launch(&Flight{Sending: fleet.Sending{Patch: p, Index: 1, Class: link.Bulk}, Precedence: link.Bulk})
	if c.Expedite(); !spare.over {
		t.Fatal("an urgent piece still waits behind bulk")
	}
}
