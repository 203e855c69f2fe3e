package link

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
)

// A node schedules by the time that has the most evidence behind it. Each clock
// that it knows of is one vote, however many neighbours tell of it.
const (
	weightGround    = 8
	weightOwn       = 6 // and it wins ties
	weightNeighbour = 4
	weightDoubted   = 2 // it has lately jumped, or its own node does not follow it
	// mostOthers keeps any number of clocks that are wrong together below the ground's.
	mostOthers = weightGround - 1

	// The plan is only a forecast, but a time by which peers are heard when it
	// says so is likelier than one by which they are not.
	penaltyFar       = 5
	penaltyNearLong  = 3
	penaltyNearShort = 1 // short links keep to their plans less well
	nearWindow       = 15 * time.Minute

	voteLife = 48 * time.Hour
	// stampError covers a stamp's rounding, and its being shared by a run.
	stampError = 5 * time.Second
	// queueError is how long a busy link's datagram may have waited in the radio.
	queueError = 2 * time.Minute
	// A sighting lasts until the peer has been silent for sightingGap.
	sightingGap  = 30 * time.Minute
	maxSightings = 32
	// With more than fewWitnesses, nearly every datagram is news. They are then weighed once in an electionGap.
	fewWitnesses, electionGap = 32, time.Second
)

// earliest is later than any date that a clock resets to, and earlier than any fleet.
var earliest = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

// witness is one clock. origin is what it showed when this process started.
type witness struct {
	node                      contact.Node
	origin                    time.Time
	read                      time.Duration // when it was last read
	teller                    contact.Node  // who gave the reading
	doubtUntil, concededUntil time.Duration
	// disowned is set while its own node says that it follows another.
	disowned bool
}

func (w *witness) firstHand() bool { return w.teller == w.node }

func (w *witness) weight(full int, now time.Duration) int {
	if now < w.doubtUntil || now < w.concededUntil {
		return weightDoubted
	}
	return full
}

// witnesses are the other nodes' clocks.
type witnesses struct {
	// list is in the order in which they came to be known.
	list   []*witness
	byNode map[contact.Node]*witness
	// vouched is, for each teller, the clock that it last told of.
	vouched map[contact.Node]contact.Node
}

func (all *witnesses) add(w *witness) { all.list, all.byNode[w.node] = append(all.list, w), w }

// vouch notes which clock a teller follows, and forgets the one before if that was known only by its word.
func (all *witnesses) vouch(teller, owner contact.Node) {
	if w := all.byNode[all.vouched[teller]]; w != nil && w.teller == teller && !w.firstHand() && w.node != owner {
		all.list = slices.DeleteFunc(all.list, func(other *witness) bool { return other == w })
		delete(all.byNode, w.node)
	}
	all.vouched[teller] = owner
}

// hearsay is a node's word on the clock that it schedules by.
type hearsay struct {
	owner   contact.Node
	shows   time.Time // as the datagram leaves
	age     time.Duration
	doubted bool
}

// sighting is a stretch in which a peer was heard.
type sighting struct {
	node        contact.Node
	first, last time.Duration
}

type clock struct {
	layer      *Layer
	tolerance  time.Duration
	slept      func() time.Duration
	sleptSoFar time.Duration

	own witness
	// jump is the own clock's last step forward, which may prove to have been a sleep.
	jump time.Duration
	// setBackFrom is its origin before its last step, if that was backward.
	setBackFrom time.Time
	steppedAt   time.Duration
	others      witnesses
	election    *loop.Alarm
	sightings   []*sighting

	borrowed *witness // nil while the node's own clock is in use
	// tellUntil is how long peers may remember that this node has borrowed.
	tellUntil time.Duration
	origin    time.Time
	// refuted is set once the ground has shown that the own clock is wrong, and the borrowed one may be right.
	refuted bool
}

func (c *clock) agree(a, b time.Time) bool { return a.Sub(b).Abs() <= c.tolerance }

// now also notices a step of the node's own clock.
func (c *clock) now() time.Time {
	own, elapsed := c.layer.loop.Now().Round(0), c.layer.loop.Elapsed()
	origin := own.Add(-elapsed)
	step := origin.Sub(c.own.origin)
	c.own.origin = origin
	if step.Abs() > c.tolerance {
		// The steady clock stands still while the machine is suspended.
		slept := c.slept() - c.sleptSoFar
		c.sleptSoFar += slept
		c.woke(slept)
		c.steppedAt, c.refuted = elapsed, false
		step -= slept
		if step.Abs() > c.tolerance {
			c.own.doubtUntil, c.jump, c.setBackFrom = elapsed+voteLife, max(step, 0), time.Time{}
			if step < 0 {
				c.setBackFrom = origin.Add(-step)
			}
		}
		c.elect()
	}
	if c.borrowed == nil {
		return own
	}
	return c.origin.Add(elapsed)
}

// woke moves all that was learned before a sleep back by its length.
func (c *clock) woke(slept time.Duration) {
	for _, w := range c.others.list {
		w.origin, w.read = w.origin.Add(slept), w.read-slept
	}
	for _, s := range c.sightings {
		s.first, s.last = s.first-slept, s.last-slept
	}
}

// trusted is the time for anything but contacts. Relays are not trusted, so it is
// the node's own unless that cannot be right, or the ground vouches for its own or refutes this one.
// Others can also overrule a step backward, but only in favour of the time that the
// node had before. The ground would otherwise date reports before they were made.
func (c *clock) trusted() time.Time {
	now, ground := c.now(), c.witness(c.layer.ground)
	vouched := ground != nil && ground.firstHand() && !ground.disowned && c.agree(ground.origin, c.origin)
	switch {
	case c.lost(), vouched, c.refuted:
		return now
	case c.agree(c.setBackFrom, c.origin):
		return c.setBackFrom.Add(c.layer.loop.Elapsed())
	}
	return c.layer.loop.Now().Round(0)
}

// disputed reports whether the node follows a clock that it does not trust, with no witness for its own.
func (c *clock) disputed() bool {
	now := c.layer.loop.Elapsed()
	seconds := func(w *witness) bool { return now-w.read <= voteLife && c.agree(w.origin, c.own.origin) }
	return !c.agree(c.now(), c.trusted()) && !slices.ContainsFunc(c.others.list, seconds)
}

// seconded reports whether another node has shown the time that this one trusts.
func (c *clock) seconded() bool {
	origin := c.trusted().Add(-c.layer.loop.Elapsed())
	return slices.ContainsFunc(c.others.list, func(w *witness) bool { return !w.disowned && c.agree(w.origin, origin) })
}

// settle takes what the ground's clock showed at some moment between asked and now. A relay
// can only lengthen that stretch, so it cannot have a right clock refuted.
func (c *clock) settle(asked time.Duration, shown time.Time) {
	now := c.layer.loop.Elapsed()
	fits := func(origin time.Time) bool {
		return !shown.Before(origin.Add(asked-c.tolerance)) && !shown.After(origin.Add(now+c.tolerance))
	}
	if c.disputed() && asked >= c.steppedAt && fits(c.origin) && !fits(c.own.origin) {
		c.refuted = true
	}
}

// lost reports whether the node's own clock has been reset.
func (c *clock) lost() bool { return c.own.origin.Add(c.layer.loop.Elapsed()).Before(earliest) }

// stamp is the node's own clock when the steady one shows at.
func (c *clock) stamp(at time.Duration) uint32 {
	return uint32(min(max(c.own.origin.Add(at).Unix(), 0), math.MaxUint32))
}

func (c *clock) witness(node contact.Node) *witness { return c.others.byNode[node] }

// tell is for a peer that could be misled by this node's stamps, or is by its
// own clock. It is nil if neither is so.
func (c *clock) tell(peer contact.Node, at time.Duration) *hearsay {
	w := c.borrowed
	if theirs := c.witness(peer); w == nil && at >= c.tellUntil && (theirs == nil || c.agree(theirs.origin, c.own.origin)) {
		return nil
	}
	if ground := c.witness(c.layer.ground); ground != nil && c.agree(ground.origin, c.origin) && at-ground.read < voteLife {
		w = ground
	}
	if w == nil {
		return &hearsay{owner: c.layer.self, shows: c.own.origin.Add(at)}
	}
	return &hearsay{owner: w.node, shows: w.origin.Add(at), age: min(max(at-w.read, 0), voteLife), doubted: at < w.doubtUntil}
}

// observe takes what a run that arrived at a steady time says of the time. way is the plan of the link or bearer that it came by.
func (c *clock) observe(run *Run, way *contact.Plan, busy bool, arrived time.Duration) {
	c.now()
	shows := time.Unix(int64(run.stamp), 0)
	var told *hearsay
	if run.status != nil {
		told = run.status.hearsay
	}
	changed := c.sight(run.From, arrived)
	if origin, delay, ok := c.originOf(run.From, way, shows, arrived); ok {
		changed = c.record(witness{node: run.From, origin: origin, read: arrived - delay, teller: run.From}, busy) || changed
	}
	if told != nil {
		changed = true
		if w := c.witness(run.From); w != nil {
			w.disowned, w.concededUntil = !c.agree(told.shows, shows), 0
			// Were the ground to concede too, it and its relays could swap clocks.
			if w.disowned && run.From != c.layer.ground {
				w.concededUntil = arrived + voteLife
			}
		}
		c.others.vouch(run.From, told.owner)
		if origin, delay, ok := c.originOf(run.From, way, told.shows, arrived); ok && told.owner != c.layer.self && told.owner != run.From {
			reading := witness{node: told.owner, origin: origin, read: arrived - delay - told.age, teller: run.From}
			if told.doubted {
				reading.doubtUntil = reading.read + voteLife
			}
			c.record(reading, busy)
		}
	}
	if changed && len(c.others.list) > fewWitnesses {
		c.election.Within(electionGap)
	} else if changed {
		c.elect()
	}
}

// originOf allows for the delay of a datagram that left when a clock showed a time.
func (c *clock) originOf(from contact.Node, way *contact.Plan, shows time.Time, arrived time.Duration) (origin time.Time, delay time.Duration, ok bool) {
	window, ok := nearest(c.layer.plan, from, c.layer.self, shows)
	// Beside a bearer, the layer's plan has only that one's delay. Without it, only the planned link's.
	if own, known := nearest(way, from, c.layer.self, shows); known {
		window = own
	}
	origin = shows.Add(window.Delay - arrived)
	// Far from any planned contact a long delay is a guess, so only a gross error shows.
	guess := window.Delay > shortDelay && outside(window, shows) > voteLife && !c.agree(origin, c.own.origin)
	return origin, window.Delay, ok && (!guess || origin.Sub(c.own.origin).Abs() > time.Hour)
}

// outside is how far t lies from a contact.
func outside(c contact.Contact, t time.Time) time.Duration {
	return max(c.Start.Sub(t), t.Sub(c.End), 0)
}

// sight reports whether hearing a peer now is new evidence.
func (c *clock) sight(node contact.Node, at time.Duration) bool {
	for _, s := range slices.Backward(c.sightings) {
		if s.node == node && at-s.last < sightingGap {
			was := s.last
			s.last = max(was, at)
			return s.last/time.Minute != was/time.Minute
		}
	}
	c.sightings = append(c.sightings[max(len(c.sightings)+1-maxSightings, 0):], &sighting{node, at, at})
	return true
}

func (c *clock) record(reading witness, busy bool) (changed bool) {
	w := c.witness(reading.node)
	if w == nil {
		c.others.add(&reading)
		return true
	}
	if c.jump > 0 && reading.firstHand() && c.agree(reading.origin, w.origin.Add(c.jump)) {
		// Both have jumped alike, so this node was frozen and its clock is right.
		c.woke(c.jump)
		c.own.doubtUntil, c.jump, changed = 0, 0, true
	}
	if !reading.firstHand() && reading.read <= w.read+c.tolerance {
		return changed
	}
	moved, lapsed := reading.origin.Sub(w.origin), reading.read-w.read > voteLife
	switch {
	case busy && moved < 0 && moved > -queueError:
		return changed
	case moved.Abs() > c.tolerance:
		reading.doubtUntil = reading.read + voteLife
		*w = reading
		return true
	}
	w.read, w.doubtUntil = reading.read, max(w.doubtUntil, reading.doubtUntil)
	if !w.firstHand() {
		w.teller = reading.teller
	}
	if !lapsed && moved < time.Second/4 {
		return changed // delays only make a clock look behind, so the latest reading stands
	}
	w.origin = reading.origin
	return true
}

func (c *clock) elect() {
	now := c.layer.loop.Elapsed()
	var borrowed *witness
	var weighed map[time.Time]bool
	origin, most := c.own.origin, 0
	for _, w := range c.others.list {
		if now-w.read > voteLife || c.agree(w.origin, c.own.origin) {
			continue
		}
		if weighed == nil {
			most, weighed = c.evidence(origin, now), map[time.Time]bool{}
		}
		// Of many clocks that are alike, one speaks for all.
		claim := w.origin.Truncate(c.tolerance)
		if weighed[claim] && len(c.others.list) > fewWitnesses && w.node != c.layer.ground {
			continue
		}
		weighed[claim] = true
		if total := c.evidence(w.origin, now); total > most {
			borrowed, origin, most = w, w.origin, total
		}
	}
	if borrowed != nil && c.borrowed == nil {
		c.layer.loop.Log().Warn("this node's clock looks wrong, so contacts follow another's",
			"node", borrowed.node, "ahead_by", c.own.origin.Sub(origin).Round(time.Second))
		if user, ok := c.layer.user.(Borrower); ok {
			c.layer.loop.Post(user.Borrowed)
		}
	}
	if origin.Sub(c.origin).Abs() > time.Second/10 {
		c.layer.replanSoon()
	}
	if borrowed == nil && c.borrowed != nil {
		c.tellUntil, c.refuted = now+voteLife, false
	}
	c.borrowed, c.origin = borrowed, origin
}

// evidence weighs the claim that this process started at origin.
func (c *clock) evidence(origin time.Time, now time.Duration) int {
	if origin.Add(now).Before(earliest) {
		return math.MinInt
	}
	ground, others := 0, 0
	if c.agree(origin, c.own.origin) {
		others = c.own.weight(weightOwn, now)
	}
	for _, w := range c.others.list {
		switch {
		case now-w.read > voteLife || !c.agree(origin, w.origin):
		case w.node == c.layer.ground:
			ground = w.weight(weightGround, now)
		default:
			others += w.weight(weightNeighbour, now)
		}
	}
	total := ground + min(others, mostOthers)
	for _, s := range c.sightings {
		if now-s.last < voteLife {
			total -= max(c.penalty(s.node, origin.Add(s.first)), c.penalty(s.node, origin.Add(s.last)))
		}
	}
	return total
}

func (c *clock) penalty(node contact.Node, heard time.Time) int {
	window, off := heardIn(c.layer.plan, node, c.layer.self, heard)
	switch {
	case off <= c.tolerance:
		return 0
	case off > nearWindow:
		return penaltyFar
	case window.Delay > shortDelay:
		return penaltyNearLong
	}
	return penaltyNearShort
}
