package ledger

import (
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/message"
)

// Replicas of different versions must apply the log alike. So a command that the
// first version would apply differently has the second format, and is proposed
// only once all three read that. Any other keeps its first meaning.

// Upgraded reports whether a command of the second format has taken effect,
// which keeps older replicas out. A ledger with a bare site always is.
func (l *Ledger) Upgraded() bool { return l.meta.Format >= secondFormat }

// Novelty names what an older replica would miss in the command, or is empty.
func (c Command) Novelty() string {
	privileged := func(grant api.Grant) bool { return grant.Privileged }
	var grants []api.Grant
	if c.Issue != nil {
		grants = c.Issue.Grants
	} else if c.Configure != nil {
		for _, group := range c.Configure.Groups {
			grants = append(grants, group...)
		}
	}
	switch {
	case c.Submit != nil && c.Submit.Bare:
		return "an upgrade of a relay or the ground"
	case slices.ContainsFunc(grants, privileged):
		return "a privileged role"
	case c.Amend != nil && c.Amend.Charter != nil && slices.ContainsFunc(c.Amend.Charter.Members, func(m message.Member) bool { return m.Machines != 0 }):
		return "a change to a cluster's count of machines"
	case c.Again:
		return "a second answer to a cluster's plea"
	}
	return ""
}
