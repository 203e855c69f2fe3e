package planner

import (
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// Until a pair is next deployed to, each kind of lead is sent at most aheadCopies of the release's size, and at most
// mostAhead patches go for canaries' releases. A cluster that is left behind for good so stops being sent any.
const mostAhead, aheadCopies = 12, 2

// leastAhead is the bytes that any app may be sent, since a patch has a header however small its release is.
const leastAhead = 64 << 10

func allowance(prospect Prospect) int64 { return max(aheadCopies*prospect.Size, leastAhead) }

// scout plans a pair's leads, once its path is known. A prospect's own lead starts from a release that was deployed to
// the cluster, and never passes through another prospect: the cluster would have to build that one, and so could read it.
type scout struct {
	*planning
	// spent is the bytes that have been sent ahead in vain, or are being sent for each lead.
	spent int64
}

// recalledAhead counts the patches that were sent ahead in vain, since a pair was last deployed to.
type recalledAhead struct {
	// generation is the pair's newest as they were counted.
	generation uint64
	patches    int
	// following are the bytes of followers, and bytes those of other leads. Each kind has an allowance.
	bytes, following int64
	// before are the patches that were being sent when that generation came. Their bytes belong to the count that it ended.
	before []*edge
}

func planAhead(w *planning) {
	one, s := w.pair, &scout{planning: w}
	s.noteEarly()
	if len(one.prospects)+len(one.leads) == 0 {
		return
	}
	if count := len(one.Intents); count > 0 && one.Intents[count-1].Generation != one.recalled.generation {
		one.recalled = recalledAhead{generation: one.Intents[count-1].Generation, before: one.ahead}
	}
	leads := make([]lead, len(one.prospects))
	s.spent = one.recalled.bytes
	for k, prospect := range one.prospects {
		leads[k] = s.carryOver(lead{Prospect: prospect})
		s.spent += s.sent(leads[k].steps)
	}
	s.noteHabit()
	followers := s.followers()
	// The newest is the likeliest to be deployed, so it has the first claim on the bounds.
	for k := range slices.Backward(leads) {
		s.spent -= s.sent(leads[k].steps)
		if s.leavesToFollower(leads[k], one.prospects[k+1:], followers) {
			leads[k] = lead{}
			continue
		}
		leads[k] = s.revise(leads[k])
		s.spent += sizeOf(leads[k].steps)
	}
	leads = slices.DeleteFunc(leads, func(l lead) bool { return len(l.steps) == 0 && l.hindrance == "" })
	leads = append(leads, followers...)
	s.settle(append(s.awaited(leads), leads...))
}

// overtaken reports whether a patch that is being sent ahead has more left to send than an intent's usual one would have.
// It starts from an older release, if others have been deployed since it was chosen.
func overtaken(w *planning, k int, e *edge) bool {
	if w.pair.shipped[e] || !slices.Contains(w.pair.ahead, e) {
		return false
	}
	usual := w.nearestTo(k)
	return e.From != usual.Short() && w.cost(e) > unsentCost(w.taskFor(k, usual).work.Guess)
}

// startsNextLead reports whether the pair's next release was sent ahead from some other. The ledger knows nothing of that, so its
// intent may let the base go. But a cluster keeps the release before its latest until another begins, and none can before this one.
func startsNextLead(w *planning, base digest.Short) bool {
	for _, e := range w.pair.ahead {
		other := func(i Intent) bool { return i.Open && i.Release.Short() != e.Patch.Target }
		if k, intended := w.first[e.Patch.Target]; intended && e.From == base && !slices.ContainsFunc(w.pair.Intents[:k], other) {
			return w.progress(e).Unsent < e.Patch.Size
		}
	}
	return false
}

// noteEarly counts what the path has taken over.
func (s *scout) noteEarly() {
	if len(s.path) == 0 {
		s.pair.early = 0
	}
	for _, e := range s.path {
		if slices.Contains(s.pair.ahead, e) && !s.pair.shipped[e] {
			s.pair.early += e.Patch.Size - s.progress(e).Lacking
		}
	}
}

// carryOver gives a lead the patches that it last had, but for those that the path has passed or that are lost.
func (s *scout) carryOver(next lead) lead {
	if at := slices.IndexFunc(s.pair.leads, func(l lead) bool { return l.follows == next.follows && next.continues(l.Prospect) }); at >= 0 {
		next.steps, next.listed = s.remaining(s.pair.leads[at].steps), s.pair.leads[at].listed
	}
	return next
}

func (s *scout) remaining(steps []*edge) []*edge {
	return slices.DeleteFunc(slices.Clone(steps), func(e *edge) bool { return s.have[e.Patch.Target] || s.byKey[e.Key] != e })
}

// awaited lists the leads that are no prospects any more since they have been deployed, and that the path may yet take.
func (s *scout) awaited(others []lead) (leads []lead) {
	unfinished := s.pair.building || !s.pair.Until.IsZero()
	for _, l := range s.pair.leads {
		l.steps = s.remaining(l.steps)
		continued := slices.ContainsFunc(others, func(other lead) bool { return other.continues(l.Prospect) })
		if unfinished && !continued && len(l.steps) > 0 && s.mayPass(l.steps[len(l.steps)-1].Patch.Target) {
			leads = append(leads, l)
		}
	}
	return leads
}

// revise leaves a lead with neither steps nor a hindrance if it is over.
func (s *scout) revise(l lead) lead {
	switch {
	case l.Until <= s.node.Now().Unix(), s.have[l.Release.Short()]:
		return lead{}
	case s.pair.building: // The path is not whole, so nothing is known of the bases.
		l.hindrance = api.AheadUnmade
	case !s.pair.sendsAhead(l.Prospect):
		l.steps, l.hindrance = s.begun(l.steps), api.AheadSilent
	default:
		var steps []*edge
		steps, l.hindrance = s.stepsFor(l)
		// A canary's last release stays until its next can be sent. A named one's patch is of no use without its base.
		if len(steps) > 0 || l.Named != 0 {
			l.steps = steps
		}
	}
	if len(l.steps) > 0 || l.Named == 0 {
		l.hindrance = ""
	}
	if len(l.steps) > 0 || l.Named != 0 {
		s.reviewAt(l.Prospect)
	}
	return l
}

// reviewAt has the pair planned again when a prospect is given up.
func (s *scout) reviewAt(prospect Prospect) {
	s.reviewIn(time.Unix(prospect.Until, 0).Sub(s.node.Now()))
}

// stepsFor is the patches to a lead's release, or why there are none. It orders one that is missing, or that would save bytes.
func (s *scout) stepsFor(l lead) ([]*edge, api.Hindrance) {
	one, base := s.pair, s.nearestTo(len(s.pair.Intents))
	if s.roomAhead(one.Cluster) <= 0 {
		return s.begun(l.steps), s.lackOfRoom(one.Cluster)
	}
	installs := base.IsZero() && l.Named != 0
	if !installs && !s.have[base.Short()] {
		return nil, api.AheadUnmade
	}
	// A canary's release has no age until its first patch is built, so the clusters that asked for it are served first.
	if born := s.born(l.Release); l.Named == 0 && (born == 0 || born < s.born(base)) {
		return nil, ""
	}
	steps := s.cheapest(l.Release.Short())
	if !one.allTravel(steps) && !s.serves(steps, installs) {
		// Another cluster's first install may be smaller than this one's own patch, and that may have had no use for its base.
		steps = nil
		if e := s.answer(keyOf(s.orderOf(l, base))); e != nil && s.usable(e) {
			steps = []*edge{e}
		}
	}
	travelling := one.allTravel(steps)
	allowed := allowance(l.Prospect) - s.spent - s.sent(l.steps)
	if l.Named == 0 && one.recalled.patches+len(s.begun(l.steps)) >= mostAhead {
		allowed = 0
	}
	switch {
	case len(steps) == 0:
		return nil, s.orderFor(l, base, allowed)
	case !travelling && sizeOf(steps) > allowed:
		return nil, api.AheadSpent
	}
	// Another release may have been deployed since, from which less would have to go than is left of these.
	if cost := s.costOf(steps); steps[0].From != base.Short() && cost > minMergeSaving {
		s.orderFor(l, base, min(allowed, int64(cost*(1-mergeGain)/unsentCost(1))))
	}
	return steps, ""
}

func (one *pair) allTravel(steps []*edge) bool {
	return len(steps) > 0 && !slices.ContainsFunc(steps, func(e *edge) bool { return !one.travels(e) })
}

func (s *scout) orderOf(l lead, base digest.Sum) depot.Order {
	return depot.Order{Target: l.Release, Base: base, Format: s.pair.Format, KeyFor: s.keyFor}
}

// serves reports whether some patches from the catalogue are worth beginning to send ahead.
func (s *scout) serves(steps []*edge, installs bool) bool {
	readable := slices.ContainsFunc(steps, func(e *edge) bool { return !e.Patch.Encrypted() })
	return len(steps) > 0 && len(steps) <= mostAhead && !readable && (steps[0].From != 0 || installs) && s.costOf(steps) < message.MaxPatchSize
}

// orderFor has the patch from a base to a lead's release made, unless it would be over some size. It says what the lead waits for.
func (s *scout) orderFor(l lead, base digest.Sum, most int64) api.Hindrance {
	switch {
	case most <= 0:
		return api.AheadSpent
	case !s.depot.Has(l.Release):
		return api.AheadNotStored
	case !base.IsZero() && !s.depot.Has(base), !s.gaps.compare(l.Release, []digest.Sum{base}), !s.gaps.guess(base, l.Release):
		return api.AheadUnmade
	}
	t := task{
		order: s.orderOf(l, base),
		work:  s.gaps.between(base, l.Release), born: time.UnixMilli(s.born(l.Release)), unasked: true,
	}
	if l.Named != 0 {
		// It must be younger than its base, or once it is deployed the next patch would start from that again.
		t.born = time.UnixMilli(max(l.Named*1000, s.born(base)+1))
	}
	if base.IsZero() {
		t.order.Others, t.work.Changed = s.others(), l.Size
	}
	switch {
	case t.work.Guess > most:
		return api.AheadSpent
	case t.work.Guess > s.roomAhead(s.pair.Cluster):
		return api.AheadNoQuota
	case s.answer(t.key()) == nil && !s.hopeless(t.key()):
		if l.Named != 0 { // a canary's patch serves its other clusters too
			t.room = min(most, s.roomAhead(s.pair.Cluster))
		}
		s.want(s.pair, t, message.Bulk)
	}
	return api.AheadUnmade
}

// begun is some patches up to the first of which nothing has left the ground, without those that the path has passed.
func (s *scout) begun(steps []*edge) (begun []*edge) {
	for _, e := range steps {
		if s.progress(e).Unsent == e.Patch.Size {
			break
		}
		if !s.have[e.Patch.Target] {
			begun = append(begun, e)
		}
	}
	return begun
}

// sent is how much of some patches has left the ground.
func (s *scout) sent(steps []*edge) (bytes int64) {
	for _, e := range s.begun(steps) {
		if !slices.Contains(s.pair.recalled.before, e) {
			bytes += e.Patch.Size - s.progress(e).Unsent
		}
	}
	return bytes
}

// settle makes some leads the pair's, and counts the patches that have left the ground and now give way.
func (s *scout) settle(leads []lead) {
	one := s.pair
	var ahead []*edge
	for _, l := range leads {
		ahead = append(ahead, l.steps...)
	}
	for _, l := range one.leads {
		for _, e := range s.begun(l.steps) {
			switch {
			case slices.Contains(ahead, e), slices.Contains(one.recalled.before, e):
			case l.follows:
				one.recalled.following += s.sent([]*edge{e})
			default:
				one.recalled.patches++
				one.recalled.bytes += s.sent([]*edge{e})
			}
		}
	}
	one.leads, one.ahead = leads, ahead
}
