package planner

import (
	"reflect"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Demand is what the ledger knows of one app on one cluster.
type Demand struct {
	Cluster contact.Node
	App     string
	// Team is that of the newest of Intents.
	Team string
	// Intents are those with a release, oldest first, from the last one that
	// the cluster has reported settled and running. A removal clears them.
	Intents []Intent
	// Batched is set while the cluster is silent, and only the last deploy of each batch
	// is among Intents. Skipped are the open ones that are left out for that.
	Batched bool
	Skipped []Intent
	// Passed is the newest generation that the cluster has begun, or that removes the app.
	Passed uint64
	// Until is set if newer intents are left out until then. They add about Deferred bytes.
	Until    time.Time
	Deferred int64
	// Held are the app's releases that the latest report says are whole, and Carried.
	Held []digest.Sum
	// Recalled are the reported releases that an open intent has let go, and a later one wants.
	Recalled []digest.Sum
	// Carried are on media that may take days. Another app's patch draws on them only
	// for an intent that was saved after CarriedUntil, in Unix seconds.
	Carried      []digest.Sum
	CarriedUntil int64
	// Gone are those of the releases named here that the ground may have let go.
	// Patches that exist still serve, but no new one starts or ends there.
	Gone []digest.Sum
	// Keep is the newest intent's.
	Keep []digest.Short
	// Format is the newest patch format that the cluster reads. Zero means the newest that there is.
	Format version.Number
	// Encrypted is set if the app's patches are to be.
	Encrypted bool
	// Damaged is from the latest report.
	Damaged []message.Damage
}

// Intent is the part of an intent that bears on what to send.
type Intent struct {
	Generation uint64
	Release    digest.Sum
	Priority   message.Priority
	Saved      time.Time
	// Needed is set on the newest intent, and on required ones that are
	// neither settled nor abandoned.
	Needed bool
	// Open is set until the cluster reports this generation, or a newer one,
	// settled. A superseded intent still lends its priority while it is open.
	Open bool
	// Rollback is set if it is no deploy.
	Rollback bool
	// Hotfix is set if it was made to run before the next intent, however urgent that is.
	Hotfix bool
	// AfterGap is set if superseded intents before it have been left out.
	AfterGap bool
	// Size is that of the release's chunks, and Work that of its patch from the one before.
	Size int64
	Work depot.Work
	// Shortcut is the guess of a smaller patch, from a release that the cluster has, or zero.
	Shortcut int64
}

// plannedAlike reports whether two demands differ only in what no plan reads.
func (d Demand) plannedAlike(other Demand) bool {
	if !slices.Equal(d.Intents, other.Intents) {
		return false
	}
	d.Intents, d.Skipped, d.Passed, d.Until, d.Deferred = other.Intents, other.Skipped, other.Passed, other.Until, other.Deferred
	return reflect.DeepEqual(d, other)
}

// keeps reports whether the newest intent has the cluster keep a release.
func (d Demand) keeps(release digest.Sum) bool {
	return slices.Contains(d.Keep, release.Short()) || len(d.Intents) > 0 && d.Intents[len(d.Intents)-1].Release == release
}

// withoutUprooted leaves out, while a release is recalled, any that the cluster may have deleted,
// because for a while neither the newest intent nor the shipped path had it kept.
// A replica that has not watched the path cannot rule that out.
func (one *pair) withoutUprooted(demand Demand, watched bool) Demand {
	var uprooted []digest.Sum
	// A path that is empty only until its patches are built says nothing.
	settled := len(one.path) > 0 || watched && !one.stale && !one.building && one.Until.IsZero()
	for _, release := range demand.Held {
		left := settled && slices.Contains(one.Held, release) && !one.keeps(release) &&
			!slices.ContainsFunc(one.path, func(e *edge) bool { return e.From == release.Short() })
		recalled := slices.Contains(demand.Recalled, release)
		if (left || recalled && !watched || slices.Contains(one.uprooted, release)) && (recalled || !demand.keeps(release)) {
			uprooted = append(uprooted, release)
		}
	}
	one.uprooted = uprooted
	demand.Held = slices.DeleteFunc(slices.Clone(demand.Held), func(release digest.Sum) bool {
		return slices.Contains(uprooted, release) && len(demand.Recalled) > 0
	})
	return demand
}

// throughTip puts back the intent to which the shipped path leads, if batching has left it out.
//
// A cluster that hears but is not heard follows that path, and deletes each step
// behind it. A patch from any earlier release could never apply there, nor could
// any that came after it. One from the tip serves a cluster that is deaf as well.
func (p *Planner) throughTip(one *pair, demand Demand) Demand {
	if !demand.Batched {
		return demand
	}
	tip := one.tip
	if len(one.path) == 0 {
		// After a start, only the catalogue tells what may have been shipped.
		for _, skipped := range demand.Skipped {
			if len(p.byTarget[skipped.Release.Short()]) > 0 {
				tip = skipped
			}
		}
	}
	demand.Intents = slices.Clone(demand.Intents)
	if tip.Generation > demand.Passed && p.depot.Has(tip.Release) {
		tip.Needed, tip.AfterGap = false, true
		switch at := slices.IndexFunc(demand.Intents, func(i Intent) bool { return i.Generation >= tip.Generation }); {
		case at < 0 && !demand.Until.IsZero():
			demand.Intents = append(demand.Intents, tip)
		case at >= 0 && demand.Intents[at].Generation != tip.Generation:
			demand.Intents = slices.Insert(demand.Intents, at, tip)
		}
		demand.Gone = slices.DeleteFunc(slices.Clone(demand.Gone), func(release digest.Sum) bool { return release == tip.Release })
	}
	if !demand.Until.IsZero() && len(demand.Intents) > 0 {
		demand.Intents[len(demand.Intents)-1].Needed = true // it stands in for the newest
	}
	return demand
}

// withOvertakenTip puts back the intent to which the shipped path leads, if the cluster has run a later
// fix before the next release's patch is made. That patch may well start from the tip.
func (p *Planner) withOvertakenTip(one *pair, demand Demand) Demand {
	tip, next := one.tip, slices.IndexFunc(demand.Intents, func(i Intent) bool { return i.Open && !i.Rollback })
	listed := slices.Contains(demand.Held, tip.Release) || slices.ContainsFunc(demand.Intents, func(i Intent) bool { return i.Release == tip.Release })
	overtaken := !tip.Release.IsZero() && tip.Generation < demand.Passed && !listed
	if overtaken && next >= 0 && p.depot.Has(tip.Release) {
		tip.Needed, tip.Open, tip.AfterGap, tip.Priority = false, true, true, message.Bulk
		demand.Intents = slices.Insert(slices.Clone(demand.Intents), next, tip)
	}
	return demand
}

// findTip is the newest intent for the release at the end of a pair's path.
func (one *pair) findTip() Intent {
	if len(one.path) > 0 {
		for _, intent := range slices.Backward(one.Intents) {
			if intent.Release.Short() == one.path[len(one.path)-1].Patch.Target {
				return intent
			}
		}
	}
	return Intent{}
}
