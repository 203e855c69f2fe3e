package ledger

import (
	"fmt"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A ledger that has gone back may have lost the raising of a level, and would then
// send in the clear what operators take to be encrypted. So it sends a cluster of the
// first level nothing private until it has evidence, or an admin's word.
// All of this is kept in remarks: it changes what leaves the ground, and no command's effect.

// Evidence is what a cluster's reports have shown of its level.
type Evidence uint8

const (
	// neverRaised runs a program of the first level, and has no other. It says nothing of later vouchings.
	neverRaised Evidence = 1 + iota
	// wasRaised has sent ciphertext, which only a charter that raised it allows.
	wasRaised
)

// weighLevel takes a report that is news.
func (u *update) weighLevel(site *Site, report message.Report) {
	switch {
	case site.Bare || u.fleet.Level(site.Name) > level.First || site.Evidence == wasRaised:
	case u.Report.Encrypted:
		site.Evidence = wasRaised
	// Wiped controllers run their installed program, whatever upgrade the site has had.
	case u.meta.LevelsDoubted && report.Level == level.First && statusOf(report, spec.SelfApp).Release == 0:
		site.Evidence = neverRaised
	}
}

// doubtLevels is for a vouching that may have lost commands.
func (u *update) doubtLevels() {
	u.meta.LevelsDoubted = true
	for _, site := range u.Sites() {
		if site.Evidence == neverRaised {
			site.Evidence = 0
		}
	}
}

// WasRaised reports whether a cluster has shown a higher level than the ledger gives it.
func (l *Ledger) WasRaised(site *Site) bool {
	return site.Evidence == wasRaised && l.fleet.Level(site.Name) == level.First
}

// Doubts reports whether a cluster's level may have been raised without the ledger's knowing, or may not.
func (l *Ledger) Doubts(site *Site) bool {
	return l.meta.LevelsDoubted && !site.Bare && site.Evidence == 0 && l.fleet.Level(site.Name) == level.First
}

// keepsNothing reports whether a report is from a controller of the first level, which knows no keepers.
func keepsNothing(report message.Report) bool {
	return report.Level == level.First && report.Keepers.Number == 0
}

// Relapsed reports whether an upgraded cluster's controllers have lost their disks, and
// run the installed program until they upgrade again. That one would overlook the holds
// and retirements that the keepers have. At a higher level it cannot read an intent anyway.
func (l *Ledger) Relapsed(site *Site) bool {
	upgrade := site.pairs[spec.SelfApp]
	return site.Relapsed && upgrade != nil && !upgrade.removed() && l.fleet.Level(site.Name) == level.First
}

// Veils reports whether a pair's intents go in a form that such controllers pass over, since a relay
// would give them its copies. That ends as soon as the cluster is told to go back to an earlier program.
func (l *Ledger) Veils(pair *Pair) bool {
	upgrade := pair.site.pairs[spec.SelfApp]
	if upgrade == nil || upgrade == pair || pair.site.Report.Keepers.Number == 0 || l.fleet.Level(pair.Cluster) > level.First {
		return false
	}
	newest := upgrade.Newest()
	return newest.Action == api.Deploy || newest.Settled() && !newest.Removes()
}

// Sent is a step's intent as it leaves the ground.
func (l *Ledger) Sent(pair *Pair, step Step) message.Intent {
	if l.Veils(pair) {
		return l.Intent(pair, step).Veil()
	}
	return l.Intent(pair, step)
}

// Recalled lists the generations of which a relay may have a copy with no veil. They are
// recalled beforehand, once they are known to have arrived.
func (l *Ledger) Recalled(pair *Pair) (generations []uint64) {
	site, relapsed := pair.site, l.Relapsed(pair.site)
	held := site.pairs[spec.SelfApp] != nil && site.Report.Keepers.Number != 0 && site.Report.Hold+pair.Reported().Hold != ""
	if !relapsed && !held && !l.Veils(pair) || pair.App == spec.SelfApp || l.fleet.Level(site.Name) > level.First || l.WasRaised(site) || l.Doubts(site) {
		return nil
	}
	for _, step := range pair.Steps {
		if !step.Settled() && (relapsed || pair.Confirmed(step)) {
			generations = append(generations, step.Generation)
		}
	}
	return generations
}

// Withholds reports whether a cluster is sent nothing of an app for now. The empty name stands for its one-offs.
func (l *Ledger) Withholds(site *Site, app string) bool {
	return !message.Public(app) && (l.WasRaised(site) || l.Doubts(site) || l.Relapsed(site))
}

// WhyWithheld says what ends that.
func (l *Ledger) WhyWithheld(site *Site) string {
	switch {
	case l.WasRaised(site):
		return fmt.Sprintf("nothing is sent, since the ground has lost the raising of this cluster's level; run `lodestar levels raise %s %s`", spec.GroundName, site.Name)
	case l.Relapsed(site):
		return fmt.Sprintf("nothing is sent until its emptied controllers have upgraded again, since their installed program would overlook the crew's holds; "+
			"if they cannot, install the new package, or run `lodestar remove %s --cluster %s`", spec.SelfApp, site.Name)
	case site.Moment == nil:
		return "nothing is sent until this cluster reports, since the ground may have lost the raising of its level; " + keepIf
	}
	return fmt.Sprintf("nothing is sent, since the ground may have lost the raising of this cluster's level; run `lodestar levels raise %s %s`, or %s", spec.GroundName, site.Name, keepIf)
}

const keepIf = "if no level was raised, run `lodestar fleet apply DIR --keep-levels`"
