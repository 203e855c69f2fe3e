package ledger

import (
	"maps"
	"slices"
	"strings"

	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Release 3.0 has this one's level, so only a report's version says which rules a site goes by.

func isThree(report message.Report) bool { return strings.HasPrefix(report.Version, "3.0.") }

// noteUpgrade sets Site.Upgraded from a report in which a generation of Lodestar has settled.
func (u *update) noteUpgrade(site *Site, report message.Report) {
	if u.LeaderDecides() && statusOf(report, spec.SelfApp).State.Settled() {
		site.Upgraded = !isThree(report)
	}
}

// AwaitsUpgrade reports whether a step is kept from a site that has lost its disks, and runs its installed package of 3.0 until
// its upgrade has crossed again. That release takes every replica for new, and would load a dump over the data on its volumes.
func (l *Ledger) AwaitsUpgrade(pair *Pair, step Step) bool {
	latest, _ := pair.site.Latest()
	own := pair.site.pairs[spec.SelfApp]
	if !pair.site.Upgraded || !isThree(latest) || own == nil || own.Newest().Removes() || step.Removes() {
		return false
	}
	return l.Intent(pair, step).Spec.Restore.From != ""
}

// mayCrowdOut reports whether a generation that has yet to run wants the port of a pair's app, or reserves a resource that it does.
func (l *Ledger) mayCrowdOut(pair *Pair) bool {
	old := l.Intent(pair, pair.Newest()).Spec
	reserved := maps.Collect(old.Resources.All())
	return slices.ContainsFunc(pair.site.Pairs(), func(other *Pair) bool {
		if other.App == pair.App || other.Newest().Settled() {
			return false
		}
		wanted := l.Intent(other, other.Newest()).Spec
		for resource, amount := range wanted.Resources.All() {
			if isNew := !other.Steps[0].ran(); isNew && amount > 0 && reserved[resource] > 0 {
				return true
			}
		}
		return wanted.Port != 0 && wanted.Port == old.Port
	})
}
