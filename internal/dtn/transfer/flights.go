package transfer

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// Flight is one bundle sent to a neighbour, until it is accepted or lost. It
// carries a notice or a piece.
type Flight struct {
	fleet.Sending
	Notice *flood.Notice
	// number is its custody number and its tag on the link.
	number uint64
	// Precedence is its place in line on the link.
	Precedence link.Class
	// Orphan is set if an earlier incarnation sent it. No signal settles it.
	Orphan bool
	// silent is set if nothing was heard in its window, and doubted if it therefore no longer counts as under way.
	silent, doubted bool
	over, refused   bool
	// overtaken is when a piece that left after it by a gateway was accepted.
	overtaken time.Time
	// charge is what it adds to room.charged, and takes away again if it does not arrive.
	charge int64
}

// flights are one neighbour's bundles under way.
type flights struct {
	// flying is in order of number, and may hold some that are over.
	flying []*Flight
	// pieces and doubted sum up flying. pieces is nil when that has changed.
	pieces, doubted map[digest.Short]span.Set
	// runs does too, and is also nil when a flight has changed.
	runs       []fleet.Run
	overCount  int
	lastNumber uint64
	// latest is no earlier than any piece is due, or was missed.
	latest time.Time
	// signalled is one more than the highest number that a signal has named.
	signalled uint64
	// lastRefused is the number of the piece that a cluster's leader refused last.
	lastRefused uint64
	repeatAlarm *loop.Alarm
	// luck, from 0 to 1, is drawn again whenever notices are repeated.
	luck float64
}

// Flight is nil once the flight is over.
func (s *flights) Flight(number uint64) *Flight {
	k, found := slices.BinarySearchFunc(s.flying, number, func(f *Flight, number uint64) int { return cmp.Compare(f.number, number) })
	if !found || s.flying[k].over {
		return nil
	}
	return s.flying[k]
}

// underWay lists the flights that are not over. They may end during the visit.
func (s *flights) underWay() []*Flight {
	if s.overCount > 0 {
		s.flying, s.overCount = slices.DeleteFunc(slices.Clone(s.flying), func(f *Flight) bool { return f.over }), 0
	}
	return s.flying
}

// Launch numbers a flight.
func (c *Channel) Launch(f *Flight) *Flight {
	c.lastNumber++
	f.number, f.Created = c.lastNumber, c.end.Links.Now()
	c.flying, c.pieces, c.runs, c.latest = append(c.flying, f), nil, nil, fleet.Later(c.latest, f.Arrives)
	c.noteLaunch(f)
	return f
}

// Drop ends a flight, and takes it back from the link.
func (c *Channel) Drop(f *Flight) {
	if f.over {
		return
	}
	f.over, c.pieces, c.runs = true, nil, nil
	c.overCount++
	c.charged -= f.charge
	if !f.Orphan {
		c.end.Links.Cancel(c.peer.Node, f.number)
	}
}

// Forget ends a patch's flights, which would otherwise stand for its pieces until the neighbour answers.
func (c *Channel) Forget(patch digest.Short) {
	for _, f := range c.underWay() {
		if f.Patch != nil && f.Patch.Short == patch {
			c.Drop(f)
		}
	}
}

// TakeBack ends the flights of pieces, for a link that has stopped answering.
func (c *Channel) TakeBack() {
	for _, f := range c.underWay() {
		if f.Patch != nil {
			c.Drop(f)
		}
	}
}

// Orphan is for the end of an incarnation, whose link forgets them.
func (c *Channel) Orphan() {
	for _, f := range c.underWay() {
		f.Orphan = true
		if f.Notice != nil || f.Arrives.IsZero() {
			c.Drop(f)
		}
	}
}

// mistimedBy is more than a piece can be due after the link's delay.
const mistimedBy = 10 * time.Minute

// DropMistimed ends the flights that a clock has dated while it ran ahead, this node's
// or an earlier leader's. If one was lost, nothing would send it again before that date.
func (c *Channel) DropMistimed() {
	now, link := c.end.Links.Now(), c.peer.Contact
	if !c.latest.After(now) {
		return
	}
	if sentIn, ok := c.end.Fleet.Plan.Previous(c.end.Fleet.Self.Node, c.peer.Node, now); ok && sentIn.Delay > link.Delay {
		link = sentIn
	}
	limit := now.Add(link.Delay + mistimedBy)
	if link.Rate > 0 {
		limit = limit.Add(link.TimeFor(message.PieceSize)) // a gateway's are dated as they begin
	}
	if !c.latest.After(limit) {
		return
	}
	c.latest = limit
	for _, f := range c.underWay() {
		if f.Patch != nil && fleet.Later(f.Arrives, f.Missed).After(limit) {
			c.Drop(f)
		}
	}
}

// Settle compares the pieces sent with an inventory that the neighbour took.
func (c *Channel) Settle(taken time.Time) {
	defer c.recharge()
	now := c.end.Links.Now()
	for _, f := range c.underWay() {
		switch {
		case f.Patch == nil:
		case c.peer.Has[f.Patch.Short].Has(f.Index):
			c.failsOneWay = c.failsOneWay || f.silent
			c.Drop(f)
			if c.peer.Role == message.Cluster || c.tookCustody(f) {
				c.noteTaken(f)
				c.handOver(f)
			}
		case f.Arrives.IsZero() || taken.Before(f.Arrives.Add(fleet.LandingTime)):
		case f.Orphan || f.doubted || c.end.Links.Heard(c.peer.Node).Before(f.Arrives):
			// No acknowledgement has come back that the link could repair from.
			c.failsOneWay = c.failsOneWay && !f.silent
			c.Drop(f)
			c.noteLoss(f)
		case f.Missed.IsZero():
			c.failsOneWay = c.failsOneWay && !f.silent
			f.Missed, c.runs, c.latest = now, nil, fleet.Later(c.latest, now)
			c.watchUnmended(nil)
		default:
			if next, ok := c.end.Fleet.NextContact(c.end.Fleet.Self, c.peer, f.Missed); !ok || taken.After(fleet.Later(next.Start, f.Missed).Add(next.Delay+repairTime)) {
				c.Drop(f)
				c.noteLoss(f)
			}
		}
	}
}

// Restarted is for a neighbour's first inventory, once it is settled. What it has not accepted may have died with the
// process before. The link will not send again what that acknowledged, so there is no repair to wait for.
func (c *Channel) Restarted(taken time.Time) {
	for _, f := range c.underWay() {
		if !f.Arrives.IsZero() && f.Arrives.Before(taken) {
			c.Lost(f)
		}
	}
}

// tookCustody reports whether a relay's inventory has the claims that went with a
// piece. It may have refused them, and hold the piece only as cache.
func (c *Channel) tookCustody(f *Flight) bool {
	return !slices.ContainsFunc(f.Bound, func(to pieces.Bound) bool { return !c.peer.Owes[f.Patch.Short].Of(to.Cluster).Has(f.Index) })
}

// flightMemory is how long a copy stays on record once a later one has been sent.
const flightMemory = 24 * time.Hour

// forgetOld keeps the record of a silent neighbour from growing with each repeat.
func (c *Channel) forgetOld() {
	now, later := c.end.Links.Now(), map[*pieces.Patch]span.Set{}
	for _, f := range slices.Backward(c.underWay()) {
		if f.Patch == nil || f.Arrives.IsZero() {
			continue
		}
		set := later[f.Patch]
		if now.Sub(f.Arrives) > flightMemory && (set.Has(f.Index) || len(f.Patch.Wanted) == 0 || c.peer.Presumed(f.Patch).Has(f.Index)) {
			c.Drop(f)
		}
		set.Add(f.Index, f.Index+1)
		later[f.Patch] = set
	}
}

// PiecesUnderWay must not be changed by the caller.
func (s *flights) PiecesUnderWay() map[digest.Short]span.Set {
	if s.pieces != nil {
		return s.pieces
	}
	s.pieces, s.doubted = map[digest.Short]span.Set{}, map[digest.Short]span.Set{}
	for _, f := range s.underWay() {
		if f.Patch != nil {
			pieces := s.pieces
			if f.doubted {
				pieces = s.doubted
			}
			set := pieces[f.Patch.Short]
			set.Add(f.Index, f.Index+1)
			pieces[f.Patch.Short] = set
		}
	}
	return s.pieces
}

// Sendings yields the pieces under way.
func (s *flights) Sendings(yield func(*fleet.Sending) bool) {
	for _, f := range s.underWay() {
		if f.Patch != nil && !yield(&f.Sending) {
			return
		}
	}
}

// Runs is Sendings in few words, without the doubted ones. A silent neighbour's are many, and seldom change.
// The caller must not change it.
func (s *flights) Runs() []fleet.Run {
	if s.runs != nil {
		return s.runs
	}
	for _, f := range s.underWay() {
		if f.Patch == nil || f.doubted {
			continue
		}
		if k := len(s.runs) - 1; k >= 0 && continues(s.runs[k], &f.Sending) {
			s.runs[k].Hi++
		} else {
			s.runs = append(s.runs, fleet.Run{Sending: &f.Sending, Span: span.Span{Lo: f.Index, Hi: f.Index + 1}})
		}
	}
	return s.runs
}

func continues(r fleet.Run, f *fleet.Sending) bool {
	return r.Patch == f.Patch && r.Hi == f.Index && r.Arrives.Unix()/60 == f.Arrives.Unix()/60 &&
		r.Missed.IsZero() == f.Missed.IsZero() && slices.Equal(r.Bound, f.Bound)
}

// dropRefused has the refused pieces sent again, once no more are being refused. Any sooner, they would take the link from those that have yet to go.
func (c *Channel) dropRefused(last uint64) {
	if last != c.lastRefused {
		return
	}
	for _, f := range c.underWay() {
		if f.refused {
			c.Drop(f)
		}
	}
	c.end.Changed(c.peer)
}
