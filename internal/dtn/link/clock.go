package link

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// A node schedules by the time that has the most weight among its own clock
// and its neighbours'. Datagrams carry uncorrected clocks, so that one wrong
// clock is never more than one vote.
const (
	weightGround    = 4
	weightOwn       = 3 // and it wins ties
	weightNeighbour = 2
	weightStepped   = 1 // any clock that has lately jumped

	voteLife = 48 * time.Hour
	// stampError covers a stamp's rounding, and its being shared by a run.
	stampError = 5 * time.Second
)

// witness is one clock. origin is what it showed when this process started.
type witness struct {
	node       contact.Node
	origin     time.Time
	heard      time.Duration
	doubtUntil time.Duration
}

func (w *witness) weight(full int, now time.Duration) int {
	if now < w.doubtUntil {
		return weightStepped
	}
	return full
}

type clock struct {
	layer      *Layer
	tolerance  time.Duration
	own        witness
	refuted    bool // a datagram came when, by this clock, none could have
	neighbours []*witness
	borrowed   *witness // nil while the node's own clock is in use
	origin     time.Time
}

func (c *clock) agree(a, b time.Time) bool { return a.Sub(b).Abs() <= c.tolerance }

// now also notices a step of the node's own clock.
func (c *clock) now() time.Time {
	own, elapsed := c.layer.loop.Now().Round(0), c.layer.loop.Elapsed()
	origin := own.Add(-elapsed)
	stepped := !c.agree(origin, c.own.origin)
	c.own.origin = origin
	if stepped {
		c.own.doubtUntil, c.refuted = elapsed+voteLife, false
		c.elect(elapsed)
	}
	if c.borrowed == nil {
		return own
	}
	return c.origin.Add(elapsed)
}

// stamp is the node's own clock when the steady one shows at.
func (c *clock) stamp(at time.Duration) uint32 {
	return uint32(min(max(c.own.origin.Add(at).Unix(), 0), math.MaxUint32))
}

// observe takes the stamp of a datagram that arrived at a steady time.
func (c *clock) observe(from contact.Node, stamp uint32, arrived time.Duration) {
	c.now()
	theirs, ours := time.Unix(int64(stamp), 0), c.own.origin.Add(arrived)
	byThem, known := c.layer.nearest(from, c.layer.self, theirs)
	if !known {
		return
	}
	origin := theirs.Add(byThem.Delay - arrived)
	refuted := c.refuted
	if c.agree(origin, c.own.origin) {
		refuted = false
	} else {
		// The radio carries nothing outside a window, which may show who is wrong.
		byUs, _ := c.layer.nearest(from, c.layer.self, ours.Add(-byThem.Delay))
		theyFit, weFit := c.fits(byThem, theirs), c.fits(byUs, ours.Add(-byUs.Delay))
		// Outside the plan the delay is a guess, so only a gross error shows.
		if !theyFit && (weFit || origin.Sub(c.own.origin).Abs() < time.Hour) {
			return
		}
		refuted = refuted || theyFit && !weFit
	}
	if changed := c.record(from, origin, arrived); changed || refuted != c.refuted {
		c.refuted = refuted
		c.elect(arrived)
	}
}

func (c *clock) fits(window contact.Contact, sent time.Time) bool {
	return !sent.Before(window.Start.Add(-c.tolerance)) && sent.Before(window.End.Add(c.tolerance))
}

func (c *clock) record(from contact.Node, origin time.Time, at time.Duration) (changed bool) {
	i := slices.IndexFunc(c.neighbours, func(w *witness) bool { return w.node == from })
	if i < 0 {
		c.neighbours = append(c.neighbours, &witness{node: from, origin: origin, heard: at})
		return true
	}
	w := c.neighbours[i]
	lapsed := at-w.heard > voteLife
	w.heard = at
	switch {
	case !c.agree(origin, w.origin):
		w.doubtUntil = at + voteLife
	case !lapsed && origin.Sub(w.origin) < time.Second/4:
		return false // delays only make a clock look behind, so the latest reading stands
	}
	w.origin = origin
	return true
}

func (c *clock) elect(now time.Duration) {
	support := func(origin time.Time) (total int) {
		if !c.refuted && c.agree(origin, c.own.origin) {
			total = c.own.weight(weightOwn, now)
		}
		for _, w := range c.neighbours {
			switch {
			case now-w.heard > voteLife || !c.agree(origin, w.origin):
			case w.node == c.layer.ground:
				total += w.weight(weightGround, now)
			default:
				total += w.weight(weightNeighbour, now)
			}
		}
		return total
	}
	var borrowed *witness
	origin, most := c.own.origin, support(c.own.origin)
	for _, w := range c.neighbours {
		if total := support(w.origin); total > most && !c.agree(w.origin, c.own.origin) {
			borrowed, origin, most = w, w.origin, total
		}
	}
	if borrowed != nil && c.borrowed == nil {
		c.layer.loop.Log().Warn("this node's clock looks wrong, so contacts follow a neighbour's",
			"neighbour", borrowed.node, "ahead_by", c.own.origin.Sub(origin).Round(time.Second))
	}
	if origin.Sub(c.origin).Abs() > time.Second/10 {
		c.layer.replanSoon()
	}
	c.borrowed, c.origin = borrowed, origin
}
