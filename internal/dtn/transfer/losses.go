package transfer

import (
	"math"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// A link may be dead for the same stretch of every window. The best-ranked pieces
// would be sent into that stretch each time, and never arrive. So a piece that two
// contacts have lost waits for a moment that differs in each.

// losses are the pieces that a neighbour is known to have missed.
type losses struct {
	lost map[*pieces.Patch]*loss
	// place is this contact's moment, and phase how far into the contact that is.
	place time.Time
	phase float64
}

type loss struct {
	// latest were lost in the contact that began at in, and earlier ones before it.
	latest, earlier, twice span.Set
	in                     time.Time
}

func (c *Channel) noteLoss(f *Flight) {
	sentIn, _ := c.end.Fleet.Plan.Previous(c.end.Fleet.Self.Node, c.peer.Node, f.Created)
	if c.lost == nil {
		c.lost = map[*pieces.Patch]*loss{}
	}
	l := c.lost[f.Patch]
	if l == nil {
		l = &loss{}
		c.lost[f.Patch] = l
	}
	if sentIn.Start.After(l.in) {
		l.earlier, l.latest, l.in = l.earlier.Or(l.latest), nil, sentIn.Start
	}
	l.latest.Add(f.Index, f.Index+1)
	if l.earlier.Has(f.Index) {
		l.twice.Add(f.Index, f.Index+1)
	}
}

func (c *Channel) drawPlace() {
	waiting := false
	for p, l := range c.lost {
		l.twice = l.twice.Minus(c.peer.Has[p.Short])
		if len(p.Wanted) == 0 {
			delete(c.lost, p)
		} else if len(l.twice.Minus(c.PiecesUnderWay()[p.Short])) > 0 {
			waiting = true
		}
	}
	c.place = (time.Time{})
	if waiting {
		now, window := c.end.Links.Now(), c.peer.Contact
		// Steps of the golden ratio leave no stretch untried for long.
		c.phase = math.Mod(c.phase+math.Phi+c.end.Loop.Rand().Float64()/50, 1)
		left := min(window.End.Sub(now), fleet.RefreshGap)
		c.place = now.Add(time.Duration(c.phase * float64(max(0, left-window.TimeFor(2*message.PieceSize)))))
	}
}

// Deferred lists the pieces of which the best-ranked count must wait. There are
// none once a near neighbour answers, since the link then mends losses.
func (c *Channel) Deferred() (deferred map[*pieces.Patch]span.Set, count int, wait time.Duration) {
	wait = c.place.Sub(c.end.Links.Now())
	if wait <= 0 || c.peer.Answers(c.end.Links.Heard(c.peer.Node)) {
		return nil, 0, 0
	}
	deferred = map[*pieces.Patch]span.Set{}
	for p, l := range c.lost {
		deferred[p] = l.twice
	}
	return deferred, 1 + int(c.peer.Contact.Volume(c.place)/2/message.PieceSize), wait
}
