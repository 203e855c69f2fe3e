package cluster

import (
	"cmp"

	"lodestar/internal/cluster/order"
	"lodestar/internal/digest"
	"lodestar/internal/message"
)

// past is what the log and the machines in reach know of an app's history.
type past struct {
	// begun is the newest generation that may have started anything.
	begun, settled uint64
	// good is the version that settled left running, or 0 if that is not known.
	good digest.Short
	// removed is the last removal.
	removed uint64
	// hooking is the generation whose hook is not over, and next its version.
	// They are 0 unless good is certain, even if only to be none.
	hooking uint64
	next    digest.Short
}

func pastOf(a *app, slots []*slot) past {
	r := a.record
	p := past{settled: r.Settled, removed: r.Removed}
	if r.Good != nil && r.Phase != held {
		p.good = r.Good.ID
	}
	for _, s := range slots {
		if s.Settled.State == message.Removed {
			p.removed = max(p.removed, s.Settled.Generation)
		}
		if s.Settled.Generation > p.settled {
			p.settled, p.good = s.Settled.Generation, s.Settled.Good
		}
	}
	if r.Floor.Settled > p.settled {
		p.settled, p.good = r.Floor.Settled, 0
	}
	if p.begun = max(p.settled, highest(slots), a.witnessed); r.Phase != hooking {
		p.begun = max(p.begun, r.Generation)
	} else if p.good != 0 || r.Good == nil && r.Settled == p.settled {
		p.hooking, p.next = r.Generation, r.Version.ID
	}
	return p
}

// allows reports whether a slot's version may start again, and under which
// number. One that never ran there may have been displaced since. A good one
// takes the newest number, which then never goes back even on an old disk.
func (p past) allows(s *slot) (generation uint64, ok bool) {
	wasGood, own := s.Version == s.Settled.Good, s.VersionGeneration()
	switch {
	case !s.Ran:
		return 0, false
	case p.removed == p.settled && s.DataSince < p.removed && s.Settled.Generation < p.removed: // it missed the removal
		return 0, false
	case s.Version == p.good || wasGood && s.Settled.Generation == p.settled:
		return p.begun, true
	case s.Displaced():
		return 0, false
	case p.good == 0 && s.Settled.Generation == 0:
		generation, ok = p.begun, own >= p.settled
	case p.good == 0:
		generation, ok = s.Generation, own >= p.settled
	default:
		generation, ok = s.Generation, own > p.settled && !wasGood
	}
	// The hook may have run on another machine, or on an agent too old to say so.
	return generation, ok && (generation != p.hooking || s.Version == p.next)
}

// pioneer is the slot that got furthest, or nil if that one is in trouble.
func (p past) pioneer(slots []*slot) (best *slot) {
	for _, s := range slots {
		if _, ok := p.allows(s); ok && s.Detail != nil &&
			(best == nil || cmp.Or(cmp.Compare(s.VersionGeneration(), best.VersionGeneration()), cmp.Compare(s.Phase, best.Phase)) > 0) {
			best = s
		}
	}
	if best != nil && (best.Failure != nil || best.Stuck != "") {
		return nil
	}
	return best
}

// permitRestarts lets machines restart what they last ran, unless something
// newer is known. It serves whenever the app cannot be rolled: without a
// leader, before the hook is over, and on hold.
func (c *Controller) permitRestarts(a *app, slots []*slot) {
	r, p := a.record, pastOf(a, slots)
	if c.role == order.Caretaker {
		// Its log may be behind, so a hook that it shows as running may be long over.
		p.begun = max(p.begun, r.Generation)
	}
	// With no rollout to come, one machine tries the newest version for the others.
	var pioneer *slot
	if c.role == order.Caretaker || c.behind(r, slots) {
		pioneer = p.pioneer(slots)
	}
	for _, s := range slots {
		generation, allowed := p.allows(s)
		switch target := r.target(); {
		case pioneer != nil && (s.Generation < pioneer.Generation || s.Generation == pioneer.Generation && !allowed):
			if generation, _ = p.allows(pioneer); pioneer.Phase == order.Proven || pioneer.Version == s.Version {
				c.permit(a, s, pioneer.Detail, s.Ask, &s.permitted, generation)
			}
		case target != nil && target.ID == s.Version && r.Generation >= p.settled:
			// The record may be behind, and then says nothing of the newer number.
			if s.Version == p.good {
				c.permit(a, s, target, s.Ask, &s.permitted, max(r.Generation, p.begun))
			} else if s.Generation <= r.Generation || !s.Displaced() {
				c.permit(a, s, target, s.Ask, &s.permitted, r.Generation)
			}
		case allowed && (r.Version != nil || r.Generation < s.Generation):
			c.permit(a, s, s.Detail, s.Ask, &s.permitted, generation)
		}
	}
}
