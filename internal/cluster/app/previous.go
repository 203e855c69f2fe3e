package app

import (
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
)

// takesUnstamped is takes where the later of the two was saved by release 3.1, which tells only whom Files changed with.
func (m match) takesUnstamped(files known.PastFiles) bool {
	r, user := m.files, m.user.App
	if files.Generation == r.Generation && r.Ties.Excludes[user].Has(m.origin) {
		return false
	}
	if files.Generation < m.ties.Group[r.App] && len(m.code.Spec.Lacks) == 0 {
		return false
	}
	current := known.PastFiles{Generation: r.Generation, Group: changedWith(r.Ties)}
	return !slices.ContainsFunc(append(slices.Clip(r.Pairing.Past), current), func(p known.PastFiles) bool {
		member := p.Group[user]
		has := member <= m.origin && !m.code.Spec.Lacks.Has(member)
		switch {
		case member == 0:
			return false
		case p.Generation == files.Generation, p.Generation == r.originOf(files.Generation):
			return !has
		case p.Generation == r.Generation && r.Phase.TurnedBack():
			return member == m.origin
		case p.Generation < r.originOf(files.Generation):
			return !has && !m.ranAsTheyBegan(files)
		}
		return has && p.Generation > files.Generation
	})
}

// ranAsTheyBegan is for Files that were deployed alone after a commit of later code. They are for this code only if it was running then.
func (m match) ranAsTheyBegan(files known.PastFiles) bool {
	if rolling := files.Generation == m.files.Generation && m.files.Phase == Rolling; rolling && m.code == m.user.Good {
		return true
	}
	return slices.ContainsFunc([]*order.Version{m.code, m.user.Good, m.user.Prior}, func(ran *order.Version) bool {
		return ran != nil && ran.Release == m.code.Release && ran.Spec.Used[m.files.App] == files.Version.Release
	})
}
