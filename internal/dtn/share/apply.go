package share

import (
	"cmp"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// A slice may have been made for another state than the site is in, as when its disk is an old
// one. What the slice says is true all the same, so the site takes it. Its inventory then
// shows a state that the ground does not know, and it is sent its whole share.

// WithMembers is a share with a slice applied.
func WithMembers(share message.Charter, slice message.MemberSlice) message.Charter {
	members := slices.Clone(slice.Members)
	if !slice.Whole {
		replaced := slices.Clone(slice.Gone)
		for _, member := range members {
			replaced = append(replaced, member.Node)
		}
		replaced = inOrder(append(replaced, slice.Retired...))
		for _, member := range share.Members {
			if !has(replaced, member.Node) {
				members = append(members, member)
			}
		}
		slices.SortFunc(members, func(a, b message.Member) int { return cmp.Compare(a.Node, b.Node) })
	}
	share.PlanVersion = share.PlanAsOf()
	share.Version, share.Members, share.Retired = slice.Version, members, slice.Retired
	return share
}

// WithPlan is a share's plan with a slice applied.
func WithPlan(plan *contact.Plan, slice message.PlanSlice) (*contact.Plan, error) {
	filling, err := contact.Decode(slice.Plan)
	if err != nil || slice.Whole {
		return filling, err
	}
	return plan.Edit(slice.Gaps, filling)
}

// Copy is a site's share of a plan that a restored ground has forgotten.
type Copy struct {
	Site    contact.Node
	Version uint64
	// Plan is nil if the site could not prove it.
	Plan *contact.Plan
}

// Recover is a backup's plan with what the sites have had since. A share has all
// of its own site's links, so each link is taken from the end that has the later one.
func Recover(backup *contact.Plan, copies []Copy) (*contact.Plan, error) {
	plan := backup.Planned()
	copies = slices.DeleteFunc(slices.Clone(copies), func(c Copy) bool { return c.Plan == nil })
	if len(copies) == 0 {
		return plan, nil
	}
	slices.SortFunc(copies, func(a, b Copy) int { return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Site, b.Site)) })
	// rank counts from 1, and the backup has 0.
	rank, sources := map[contact.Node]int{}, []*contact.Plan{plan}
	for _, c := range copies {
		rank[c.Site], sources = len(sources), append(sources, c.Plan)
	}
	// The plan may have begun or ceased to repeat between two of them.
	all := contact.Schedule{Period: sources[len(sources)-1].Schedule().Period}
	for k, source := range sources {
		part := source.Only(slices.DeleteFunc(source.Links(), func(l contact.Link) bool { return max(rank[l.From], rank[l.To]) != k }))
		all.Contacts, all.Metered = append(all.Contacts, part.Within(all.Period)...), append(all.Metered, part.Schedule().Metered...)
	}
	return contact.NewPlan(all)
}
