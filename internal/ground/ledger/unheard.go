package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/spec"
)

// Between a restore and a cluster's next report, the ledger knows that it may lack generations there, but not which.

// MayLack reports whether the last vouching may have lost generations of a cluster that has not reported since. It is false below level 3.
func (l *Ledger) MayLack(site *Site) bool {
	suspension := l.Suspension()
	return site.Moment == nil && !site.RelayOrGround && suspension.Epoch != 0 && (suspension.Epoch == l.meta.Reformed || suspension.Holds())
}

// lostFloor is above every generation that both the ledger and a cluster which asks for an epoch may have lost, or zero.
// A removal starts nothing, and a site that was wiped needs its upgrade, so neither waits for a person.
func (u *update) lostFloor(pair *Pair) uint64 {
	floor, reported := pair.LostFloor, pair.Reported()
	newest := pair.Newest()
	removed := newest.Removes() && (newest.Settled() || newest.NotBefore == 0 && !newest.HeldBack())
	if exempt := removed || pair.App == spec.SelfApp; !exempt && u.MayLack(pair.site) && pair.Steps[0].Generation <= u.meta.RestoreBoundary {
		floor = u.meta.RestoreBoundary
	} else if reported.Generation != 0 && reported.Floor == 0 { // it has recovered by itself, and said how far it had come
		floor = min(floor, max(reported.Generation, pair.Missed))
	}
	if floor != pair.LostFloor {
		pair = pair.clone()
		pair.LostFloor, pair.LostIn = floor, pair.site.Issued
		u.savePair(pair)
	}
	return floor
}

// IsBelowFloor reports whether the cluster will begin none of the pair's steps, since it may have had a later one.
func (p *Pair) IsBelowFloor() bool { return p.floor() > p.Newest().Generation }

// floor is the one that the latest report shows or implies. A report leaves out an app that has nothing but a floor.
func (p *Pair) floor() uint64 {
	if status := p.Reported(); findStatus(p.site.Report.Apps, p.App) != nil || p.site.Moment == nil || p.site.Report.Epoch < p.LostIn || !p.site.hasGap() {
		return status.Floor
	}
	return p.LostFloor
}

// One part in unheardShare of a quota may be added before a report says what is free, so that a fix waits for no round trip.
const unheardShare = 20

// checkUnheardRoom refuses a deploy that adds more than that, unless an admin has ended the restore's suspension.
func (l *Ledger) checkUnheardRoom(next *Pair, quota int64) *api.Error {
	if !l.MayLack(next.site) || !l.Suspension().Holds() || next.Newest().Action != api.Deploy {
		return nil
	}
	added := l.addedSinceLoss(next)
	for app, pair := range next.site.pairs {
		if app != next.App {
			added += l.addedSinceLoss(pair)
		}
	}
	if added <= quota/unheardShare {
		return nil
	}
	return api.Errorf(api.Conflict, "%s has not reported since the ground was restored, and releases that the backup lacks may fill its quota. Until then it takes %s, and %s would make that %s; "+
		"if you know that there is room, and have repeated every revocation, run `lodestar keys resume`", next.Cluster, units.Size(quota/unheardShare), next.App, units.Size(added))
}

func (l *Ledger) addedSinceLoss(pair *Pair) (added int64) {
	for _, holding := range pair.Holdings {
		first := slices.IndexFunc(pair.Steps, func(step Step) bool { return step.Release == holding.Release })
		if first >= 0 && pair.Steps[first].Generation > l.meta.RestoreBoundary && !holding.Whole {
			added += holding.Added
		}
	}
	return added
}
