package ground

import (
	"cmp"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

// Most of what is deployed to an absent cluster is superseded before it could
// arrive. So its patches are made as late as costs little.

const (
	// preparation is how long before a cluster's return its patches are
	// made. The links to its relays have that long to carry them.
	preparation = 7 * 24 * time.Hour
	// eve is how long before a planned return each deploy is patched at once.
	eve = 24 * time.Hour
	// A pair with no more steps than this is never deferred.
	mostUndeferred = 4
	// reviewGap is the longest between two looks at what is deferred.
	reviewGap = 6 * time.Hour
	// mostBatchDelay bounds what a batch may cost a cluster that hears, but is not heard.
	mostBatchDelay = 5 * time.Hour
	// Behind more than mostPiled steps that no other supersedes, a deploy's patch may
	// wait pileDelay for each. That is less than they take to roll out.
	mostPiled, pileDelay = 64, 4 * time.Second
)

// clock is the part of the store-and-forward node that says when things arrive.
type clock interface {
	Now() time.Time
	Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool)
}

// deferral says which of a pair's steps get no patch for now.
type deferral struct {
	// until is when that may change, or zero.
	until time.Time
	// all of them wait, or else all but the ends of batches.
	all, batched bool
}

func (d *demands) deferralOf(pair *ledger.Pair) deferral {
	if d.clock == nil || pair.Site().RelayOrGround || len(pair.Steps) <= mostUndeferred {
		return deferral{}
	}
	fleet, now := d.ledger.Fleet(), d.clock.Now()
	ground, cluster := fleet.Spec.Ground.Node, fleet.Node(pair.Cluster)
	arrives, planned := d.clock.Arrival(ground, cluster, now)
	// A cluster that has just been heard is in a contact that the plan lacks.
	if returns := arrives.Add(-preparation); planned && returns.After(now) && (pair.Site().Moment == nil || now.Sub(time.Unix(pair.Site().Moment.Received, 0)) > time.Hour) {
		return deferral{until: returns, all: true}
	}
	if !planned || !pair.Silent() {
		return deferral{}
	}
	// While the plan explains the silence, a batch may cost no window.
	var allowed time.Duration
	if due, ok := d.clock.Arrival(cluster, ground, time.Unix(pair.Heard(), 0).Add(ledger.LongAbsence/2)); ok && now.Sub(due) > ledger.LongAbsence/2 {
		allowed = mostBatchDelay
	}
	// On the eve of its return, the contacts on the way to it count too, since a later one may fail.
	if allowed == 0 && arrives.Sub(now) < eve {
		return deferral{batched: true}
	}
	closes := time.Unix(ledger.BatchEnd(pair.Newest().Saved), 0)
	if later, ok := d.clock.Arrival(ground, cluster, closes.Add(time.Hour)); !closes.After(now) || !ok || later.Sub(arrives) > allowed {
		return deferral{batched: true}
	}
	return deferral{until: closes, batched: true}
}

// postpone leaves a pile's demand as it is for a while, if all that has happened is one
// more deploy which cannot begin soon. Planning, shipping and booking take as long as
// the pile is high, so the higher it is, the more deploys share one turn of them.
func (d *demands) postpone(pair *ledger.Pair, last *told) bool {
	step := pair.Newest()
	binding, deferred := pair.Piled()
	piled := binding + deferred
	if piled <= mostPiled || last.rewrites != pair.Rewrites() || last.report != pair.Site().Report.Index ||
		last.generation != pair.Steps[len(pair.Steps)-2].Generation || step.Action != api.Deploy || step.Priority == message.Urgent {
		return false
	}
	now, until := d.clock.Now(), last.Until
	if until.IsZero() {
		until = now.Add(min(time.Duration(piled)*pileDelay, mostBatchDelay))
	}
	if !until.After(now) || binding <= mostPiled && !step.HeldBack() && step.NotBefore < until.Add(ledger.LongAbsence).Unix() {
		return false
	}
	// A demand that was deferred already has its reasons. Any other must lose no window.
	if last.Until.IsZero() {
		ground, cluster := d.ledger.Fleet().Spec.Ground.Node, d.ledger.Fleet().Node(pair.Cluster)
		arrives, planned := d.clock.Arrival(ground, cluster, now)
		if later, still := d.clock.Arrival(ground, cluster, until.Add(time.Hour)); planned && (!still || later.Sub(arrives) > until.Sub(now)+time.Hour) {
			return false
		}
	}
	holding, _ := pair.Holding(step.Release)
	last.generation, last.postponed = step.Generation, true
	last.Until, last.Deferred = until, last.Deferred+cmp.Or(holding.Guess, holding.Added)
	return true
}
