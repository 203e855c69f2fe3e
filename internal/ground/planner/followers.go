package planner

import (
	"cmp"
	"slices"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// Some teams deploy one build after another, and others only the last of many. A patch from the running release serves
// both, but grows with each build, and loses its base as they are deployed. So a build also follows the one before it,
// by a patch that is small and stays good. mayPass keeps that one's key back until its base has been deployed too.

// mostFollowed is how many builds back a follower's base is looked for.
const mostFollowed = 4

// followers has a lead for each named build that is nearer to an earlier one than to what the cluster has.
func (s *scout) followers() (leads []lead) {
	var earlier []digest.Sum
	spent := s.pair.recalled.following
	for _, prospect := range s.pair.prospects {
		if prospect.Named == 0 || prospect.Until <= s.node.Now().Unix() || s.have[prospect.Release.Short()] {
			continue
		}
		if l, follows := s.follower(prospect, earlier, allowance(prospect)-spent); follows {
			leads, spent = append(leads, l), spent+sizeOf(l.steps)
			s.reviewAt(prospect)
		}
		earlier = append(earlier, prospect.Release)
	}
	return leads
}

func (s *scout) follower(prospect Prospect, earlier []digest.Sum, allowed int64) (_ lead, follows bool) {
	l := s.carryOver(lead{Prospect: prospect, follows: true})
	if len(l.steps) > 0 {
		// Once its base has been deployed, the patch goes on as the build's own lead.
		from := l.steps[0].From
		if s.have[from] && !s.pair.building {
			return lead{}, false
		} else if s.pair.building || slices.ContainsFunc(earlier, func(base digest.Sum) bool { return base.Short() == from }) {
			return l, true
		}
	}
	base, found := s.followed(prospect, earlier)
	if !found {
		return lead{}, false
	}
	l.steps = nil
	switch e := s.answer(keyOf(s.orderOf(l, base))); {
	case e == nil:
		l.hindrance = s.orderFor(l, base, allowed)
	case e.From != base.Short() || !s.usable(e):
		return lead{}, false
	case e.Patch.Size > allowed:
		l.hindrance = api.AheadSpent
	default:
		l.steps = []*edge{e}
	}
	return l, true
}

// followed is the earlier build that a prospect is nearest to. There is none while they are being compared.
func (s *scout) followed(prospect Prospect, earlier []digest.Sum) (base digest.Sum, found bool) {
	bases := slices.DeleteFunc(slices.Clone(earlier[max(0, len(earlier)-mostFollowed):]), func(base digest.Sum) bool { return !s.depot.Has(base) })
	if len(bases) == 0 || !s.pair.sendsAhead(prospect) || s.roomAhead(s.pair.Cluster) <= 0 {
		return base, false
	}
	usual := s.nearestTo(len(s.pair.Intents))
	bases = append(bases, usual)
	slices.Reverse(bases) // of equals, the first is taken
	if !s.gaps.compare(prospect.Release, bases) {
		return base, false
	}
	changed := func(base digest.Sum) int64 { return s.gaps.between(base, prospect.Release).Changed }
	base = slices.MinFunc(bases, func(a, b digest.Sum) int { return cmp.Compare(changed(a), changed(b)) })
	return base, base != usual
}

// noteHabit learns from each deploy that a follower had to do with whether the pair's builds are deployed in order.
func (s *scout) noteHabit() {
	for _, l := range s.pair.leads {
		if !l.follows || len(l.steps) == 0 {
			continue
		}
		if s.intended(l.Release) || s.mayPass(l.steps[0].From) {
			s.pair.inOrder = s.mayPass(l.steps[0].From)
		}
	}
}

// leavesToFollower reports whether one of a pair's prospects needs no patch from the running release. Of the builds
// that follow others only the newest gets one, and not even that where builds are deployed in order. One that has begun stays.
func (s *scout) leavesToFollower(own lead, later []Prospect, followers []lead) bool {
	follows := slices.ContainsFunc(followers, func(l lead) bool { return l.Release == own.Release })
	newest := !slices.ContainsFunc(later, func(p Prospect) bool { return p.Named != 0 })
	begun := len(s.begun(own.steps)) > 0 && (s.pair.building || s.have[own.steps[0].From] || own.steps[0].From == 0)
	return follows && !begun && (!newest || s.pair.inOrder)
}
