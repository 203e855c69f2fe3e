package transfer

import (
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/platform/loop"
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

// stillLoop keeps what is to be done later.
type stillLoop struct {
	loop.Loop
	later *[]func()
}

func (l stillLoop) After(_ time.Duration, do func()) loop.Timer {
	*l.later = append(*l.later, do)
	return nil
}

func (stillLoop) Elapsed() time.Duration { return 0 }

// No other replica has heard what a lone controller refuses, and all three may be full. The next inventory may be far off.
func TestAPieceThatAClusterRefusesIsSentAgain(t *testing.T) {
	for addresses, again := range []bool{false, true, true, false} {
		var later []func()
		end := &Endpoint{Loop: stillLoop{later: &later}, Links: &stillLinks{}, Fleet: &fleet.Fleet{Self: &fleet.Site{}, Plan: &contact.Plan{}}, Changed: func(*fleet.Site) {}}
		c := NewChannel(end, &fleet.Site{Member: message.Member{Node: 10, Role: message.Cluster, Addresses: make([]string, addresses)}})
		piece := c.Launch(&Flight{Sending: fleet.Sending{Patch: &pieces.Patch{}, Class: link.Bulk}, Precedence: link.Bulk})
		if c.refused(piece); piece.over != again {
			t.Errorf("with %d addresses, whether it is taken back is %v", addresses, piece.over)
		}
		for _, do := range later {
			do()
		}
		if !piece.over {
			t.Errorf("with %d addresses, it waits for an inventory", addresses)
		}
	}
}
