package ledger

import (
	"fmt"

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

// Withholds reports whether a cluster is sent nothing of an app for now. The empty name stands for its one-offs.
func (l *Ledger) Withholds(site *Site, app string) bool {
	return !message.Public(app) && (l.WasRaised(site) || l.Doubts(site))
}

// WhyWithheld says what ends that.
func (l *Ledger) WhyWithheld(site *Site) string {
	switch {
	case l.WasRaised(site):
		return fmt.Sprintf("nothing is sent, since the ground has lost the raising of this cluster's level; run `lodestar levels raise %s %s`", spec.GroundName, site.Name)
	case site.Moment == nil:
		return "nothing is sent until this cluster reports, since the ground may have lost the raising of its level; " + keepIf
	}
	return fmt.Sprintf("nothing is sent, since the ground may have lost the raising of this cluster's level; run `lodestar levels raise %s %s`, or %s", spec.GroundName, site.Name, keepIf)
}

const keepIf = "if no level was raised, run `lodestar fleet apply DIR --keep-levels`"
