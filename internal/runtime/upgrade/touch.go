package upgrade

import (
	"slices"

	"lodestar/internal/dtn/link"
	"lodestar/internal/protocol/message"
)

// Answered reports whether a neighbour has shown that it hears this process, as far as its link allows.
func Answered(links link.Links, members []message.Member) bool {
	return slices.ContainsFunc(members, func(m message.Member) bool { return !links.Heard(m.Node).IsZero() && !links.Stats(m.Node).Unanswered })
}

// sends reports whether a candidate is known to be able to transmit, or need not show that. Of
// a group only the leader transmits, so the last to go shows it: all run the program then.
func (u *Upgrader) sends(index int, group *Group) bool {
	switch {
	case u.Answered == nil:
		return true
	case group == nil:
		return index != 0 || u.Answered()
	case index != group.Size()-1:
		return true
	}
	return slices.ContainsFunc(group.Members(), func(m Member) bool { return m.Err == nil && !m.Status.Unanswered })
}
