package place

import (
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// One rule says whether an instance that serves may be stopped, in a rollout, a revert, a surge, a
// restart or a drain: enough others must go on serving, and only proven ones make up for a proven one.
// Otherwise a release that is healthy for a minute, and broken, would take the last good replica's place.

// Stake is what the app would lose with a machine's instances.
type Stake struct {
	// Serves is true if one counts as available.
	Serves bool
	// Proven is true if one has been proven, or is of the last good version. It may
	// not count as available just now, as when its agent has yet to check it.
	Proven bool
}

// availability counts the machines that serve, and those of them that are proven.
type availability struct{ serving, proven int }

func (a *availability) add(s Stake, times int) {
	a.serving += times * oneIf(s.Serves)
	a.proven += times * oneIf(s.Serves && s.Proven)
}

// spares reports whether some number of others would serve without a machine.
func (a availability) spares(s Stake, least int) bool {
	a.add(s, -1)
	if s.Proven {
		return a.proven >= least
	}
	return a.serving >= least
}

// HasStandIn reports whether an earlier instance serves beside the slot's own version, as in a surge.
func (s *Slot) HasStandIn() bool { return s.Outgoing.Version != 0 }

// LosesStandIn reports whether giving the slot a version would stop such an instance.
func (s *Slot) LosesStandIn(next *order.Version) bool {
	return s.HasStandIn() && s.outgoingAfter(next).Version == 0
}

// mayServe reports whether anything is lost by emptying the slot.
func (s *Slot) mayServe() bool { return s.Up() || s.HasStandIn() }

// stake weighs what a machine has now.
func (d *draft) stake(s *Slot) Stake {
	return Stake{Serves: d.serves(s) && !d.standsInForNone(s.Machine), Proven: d.isTrusted(s)}
}

// isTrusted is Stake.Proven.
func (d *draft) isTrusted(s *Slot) bool {
	r := d.Record
	switch {
	case s.proven(), d.target != nil && d.passes(s):
		return true
	case s.HasStandIn():
		return s.Outgoing.Version == app.IDOf(app.Serving(r)) || s.Outgoing.Version == s.Settled.Good
	}
	// A rollback must not wait out a long minHealthy for a machine that cannot get its release.
	cannotGiveWay := r.Rollback && r.Phase == app.Rolling && s.problem() != ""
	return s.Up() && (d.isGood(s) || cannotGiveWay)
}

// isGood reports whether a slot has the version that the generation found serving.
func (d *draft) isGood(s *Slot) bool {
	good := app.Serving(d.Record)
	return good != nil && (s.Version == good.ID || d.isOf(s, good))
}

// serves reports whether a machine counts as available. A version that is taking the place of
// others must have earned that. Its stand-in does not count, or a surge would take every machine at once.
func (d *draft) serves(s *Slot) bool {
	switch {
	case s.Version == 0:
		return false
	case s.Version == app.IDOf(d.target):
		return d.passes(s)
	case s.HasStandIn():
		return true
	case s.Phase != order.Healthy:
		return s.proven()
	case s.Version == app.IDOf(d.Fallback) && d.pace == paused:
		return false
	}
	// A good version that has only just started may be exiting over and over.
	return !d.isGood(s) || d.passed(s.HealthySince, order.BriefProof)
}

// standsInForNone reports whether a machine has left an app that runs on each. No other machine's instance is made up for by its own.
func (d *draft) standsInForNone(machine int) bool {
	return d.target != nil && d.target.Spec.Replicas == spec.All && d.Excused(machine) && !slices.Contains(d.seats, d.slot(machine))
}
