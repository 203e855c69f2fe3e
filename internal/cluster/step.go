package cluster

import (
	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/cluster/site"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// step takes an app as far as it can go now. It commits at most once, and the
// commit brings the next step.
func (c *Controller) step(a *tracked) {
	s := &stepping{c: c, a: a}
	s.round, s.slots = a.pacer.begin(c, a)
	for _, stage := range [...]func(*stepping) (stop bool){
		// Only a leader whose last write is over may decide. Any controller may permit a restart.
		(*stepping).awaitOffice,
		// Each later stage reads the record, so that first learns what the keepers know.
		(*stepping).agree,
		// A pause or a cancellation that has come must count before anything begins.
		(*stepping).serveRequests,
		// A machine may show that the record went back, or may still run a hook. Nothing else acts beside those.
		(*stepping).heedMachines,
		// It must be known where the data is before a generation takes that over.
		(*stepping).trackHomes,
		// A generation that may begin displaces the current one, so that is judged and pursued only if none may.
		(*stepping).beginNext,
		// With no generation, or one below its floor, there is nothing to judge or to start.
		(*stepping).tidyUp,
		// A secret that only this controller cannot open says nothing of the generation.
		(*stepping).awaitKey,
		// A failure changes the target, and so comes before the machines are moved towards that.
		(*stepping).judge,
	} {
		if stage(s) {
			return
		}
	}
	if s.round != nil {
		pursueRound(c, a, s.round, s.slots)
	} else {
		c.pursue(a)
	}
	c.recordOutage(a)
}

// stepping is one step of one app. Each of its stages acts, and reports whether the step must end there.
type stepping struct {
	c *Controller
	a *tracked
	// slots are those in reach, from heedMachines on. In a round, they are only those with news.
	slots []*place.Slot
	round *place.Round
}

func (s *stepping) awaitOffice() (stop bool) {
	c, a := s.c, s.a
	if c.office.Role == order.Follower || c.broken != nil {
		return true
	}
	if keeper.Hides(c.keeper, level.Top) && !message.Public(a.Name) { // this program is itself below the site's level
		return true
	}
	stalled := a.committing && !canRecord(c, a.Name)
	if c.office.Established && !stalled {
		return a.committing
	}
	ready := c.ready()
	slots := c.present(a)
	c.publishAll(a, slots)
	c.permitRestarts(a, slots)
	if ready && c.office.Established && !c.office.Bars(a.Name) {
		healUnrecorded(c, a)
	}
	return true
}

func (s *stepping) agree() (stop bool) {
	c, a := s.c, s.a
	c.touchFiles(a)
	a.Settling = nil
	if c.agree(a) {
		return true
	}
	if c.machinesHeard {
		c.mark(a)
	}
	return false
}

func (s *stepping) serveRequests() (stop bool) {
	return len(s.a.requests) > 0 && s.c.serve(s.a)
}

func (s *stepping) heedMachines() (stop bool) {
	c, a := s.c, s.a
	if !c.ready() {
		return true
	}
	if s.round == nil {
		s.slots = c.present(a)
	}
	c.publishAll(a, s.slots)
	c.endRetiredHooks(a, s.slots)
	if c.heedMachines(a, s.slots) {
		return true
	}
	if a.Record.Hook != nil && c.followHook(a) {
		return true
	}
	if c.followRun(a) {
		return true
	}
	c.cancelStrayHooks(a, s.slots)
	return false
}

func (s *stepping) trackHomes() (stop bool) {
	// Only its floor says that its homes are forgotten.
	return site.LacksFloor(s.c.office, s.a.Name) || s.c.trackHomes(s.a)
}

func (s *stepping) beginNext() (stop bool) {
	c, a := s.c, s.a
	if c.office.Bars(a.Name) {
		return true
	}
	intent, ok := c.next(a, a.Record)
	if ok {
		c.change(a, func(r *app.Record) { c.advance(a, r, intent) })
	}
	return ok
}

func (s *stepping) tidyUp() (stop bool) {
	c, a, r := s.c, s.a, s.a.Record
	// A purge that the ground has seen done is never sent again, though a disk from before it has returned.
	c.catchUp(a, s.slots)
	if r.Phase == app.Unborn || r.Behind() && !onlyRemoves(r, s.slots) {
		c.stopLeftovers(a, s.slots)
		if r.Behind() && c.restarting(a) {
			c.endRestarts(a, belowFloor(r))
		}
		return true
	}
	c.answerRestarts(a)
	c.leaveKubernetes(a)
	return false
}

// judge makes the first of these decisions that is due. Files come first, so that an app is not blamed for theirs.
// Its own faults come before its group's, so that it fails with its own cause.
func (s *stepping) judge() (stop bool) {
	c, a := s.c, s.a
	switch {
	case c.followFiles(a):
	case c.juryOf(a).review():
	case a.Record.Phase.Undecided() && c.judge(a, s.slots):
	case a.probation.review(s.slots):
	case c.followGroup(a):
	default:
		return false
	}
	return true
}
