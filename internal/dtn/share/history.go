package share

import (
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// mostSteps bounds what is remembered for a silent site. One that has missed more is sent its whole share.
const mostSteps = 64

// History is the ground's atlas, and how each share has lately changed. It never changes, so it
// is safe to share. It is not stored: without it, a site that is behind is sent its whole share.
type History struct {
	*Atlas
	members map[contact.Node]steps[contact.Node]
	plans   map[contact.Node]steps[contact.Gap]
}

// Shown is one half of a share, as its site's inventory has it. It is zero for a site that has not been heard.
type Shown struct {
	Version uint64
	Digest  digest.Short
}

// step is one change to one half of a share.
type step[Part any] struct {
	version uint64
	before  digest.Short
	changed []Part
}

type steps[Part any] []step[Part]

func (s steps[Part]) then(next step[Part]) steps[Part] {
	return append(slices.Clip(s[max(0, len(s)+1-mostSteps):]), next)
}

// since lists all that has changed since a state, if that state is known. A site may have reached
// any later one by now, so a part is listed even if it has changed back.
func (s steps[Part]) since(shown Shown, present digest.Sum) (changed []Part, current, known bool) {
	first := slices.IndexFunc(s, func(one step[Part]) bool { return one.version > shown.Version })
	if first < 0 {
		return nil, shown.Digest == present.Short(), false
	}
	for _, one := range s[first:] {
		changed = append(changed, one.changed...)
	}
	return changed, false, s[first].before == shown.Digest
}

// Then is the history with a new atlas at its end. A nil History is an empty one.
func (h *History) Then(a *Atlas) *History {
	next := &History{Atlas: a, members: map[contact.Node]steps[contact.Node]{}, plans: map[contact.Node]steps[contact.Gap]{}}
	if h == nil {
		return next
	}
	gaps := map[contact.Link][]contact.Gap{}
	for node := range a.sites {
		was, is := h.cut(node), a.cut(node)
		if was == nil || is == nil {
			continue
		}
		next.members[node] = h.members[node]
		if was.members != is.members {
			next.members[node] = h.members[node].then(step[contact.Node]{a.charter.Version, was.members.Short(), h.changedMembers(a, was, is)})
		}
		next.plans[node] = h.plans[node]
		if was.plan != is.plan {
			next.plans[node] = h.plans[node].then(step[contact.Gap]{a.planVersion, was.plan.Short(), h.changedLinks(a, was, is, gaps)})
		}
	}
	return next
}

func (a *Atlas) changedMembers(next *Atlas, was, is *site) []contact.Node {
	return slices.Clone(slices.DeleteFunc(inOrder(slices.Concat(was.known, is.known)), func(node contact.Node) bool {
		return has(was.known, node) && has(is.known, node) && a.sites[node].sums[was.formOf(node)] == next.sites[node].sums[is.formOf(node)]
	}))
}

func (s *scope) has(l contact.Link) bool {
	_, found := slices.BinarySearchFunc(s.links, l, contact.Link.Compare)
	return found
}

// changedLinks keeps each link's gaps in found, since many shares have the same link.
func (a *Atlas) changedLinks(next *Atlas, was, is *site, found map[contact.Link][]contact.Gap) (gaps []contact.Gap) {
	for _, l := range was.links {
		if !is.has(l) {
			gaps = append(gaps, contact.GapOver(l))
		}
	}
	for _, l := range is.links {
		if !was.has(l) {
			gaps = append(gaps, contact.GapOver(l))
			continue
		}
		if _, done := found[l]; !done {
			found[l] = a.plan.GapsTo(next.plan, l)
		}
		gaps = append(gaps, found[l]...)
	}
	return gaps
}

// Editions are those that a site should have.
func (a *Atlas) Editions(node contact.Node) (members, plan message.Edition) {
	s := a.cut(node)
	return message.Edition{Version: a.charter.Version, Digest: s.members}, message.Edition{Version: a.planVersion, Digest: s.plan}
}

// HasMembers reports whether a site that shows some state of its members needs no slice.
func (h *History) HasMembers(node contact.Node, shown Shown) bool {
	_, current, _ := h.members[node].since(shown, h.cut(node).members)
	return current
}

// HasPlan is HasMembers for the other half.
func (h *History) HasPlan(node contact.Node, shown Shown) bool {
	_, current, _ := h.plans[node].since(shown, h.cut(node).plan)
	return current
}

// Members is the slice for a site that shows some state of them.
func (h *History) Members(node contact.Node, shown Shown) message.MemberSlice {
	s := h.cut(node)
	changed, current, known := h.members[node].since(shown, s.members)
	slice := message.MemberSlice{Whole: !current && !known, Retired: h.charter.Retired}
	slice.Edition, _ = h.Editions(node)
	listed := s.known
	if !slice.Whole {
		listed = nil
		for _, one := range inOrder(append(changed, node, h.ground)) {
			if has(s.known, one) {
				listed = append(listed, one)
			} else {
				slice.Gone = append(slice.Gone, one)
			}
		}
	}
	slice.Members = h.records(s, listed)
	return slice
}

// Plan is the slice for a site that shows some state of it.
func (h *History) Plan(node contact.Node, shown Shown) message.PlanSlice {
	s := h.cut(node)
	changed, current, known := h.plans[node].since(shown, s.plan)
	slice := message.PlanSlice{Whole: !current && !known}
	_, slice.Edition = h.Editions(node)
	if slice.Whole {
		slice.Plan = h.plan.Only(s.links).Encode()
		return slice
	}
	slice.Gaps = contact.JoinGaps(changed)
	slice.Plan = h.plan.In(slices.DeleteFunc(slices.Clone(slice.Gaps), func(g contact.Gap) bool { return !s.has(g.Link()) })).Encode()
	return slice
}
