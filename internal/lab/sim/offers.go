package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

// A pipeline waits offerPatience for an answer, and gives a build up after offerAttempts.
const offerPatience, offerAttempts = 2 * time.Minute, 5

// pipeline sends a run's builds ahead. The run does not wait for it, since a build may be lost.
type pipeline struct {
	run *run
	// offered has the app of each release.
	offered map[digest.Short]string
	// allowed holds the releases that have been found deployed to each cluster.
	allowed map[placed]bool
}

type placed struct {
	cluster string
	release digest.Short
}

// playOffers makes every release now, since sites read the catalog while they play. With no offers there is no pipeline.
func playOffers(r *run, offers []scenario.Offer) *pipeline {
	if len(offers) == 0 {
		return nil
	}
	p := &pipeline{run: r, offered: map[digest.Short]string{}, allowed: map[placed]bool{}}
	for k, offer := range offers {
		offer.Line = k + 1
		release := r.catalog.Release(offer.App, offer.Version)
		if offer.Change > 0 {
			release = cmp.Or(r.catalog.Fix(offer.Edit(), release), release)
		}
		p.offered[release.Short()] = offer.App
		build := appProgram.Build(offer, release)
		if slices.Contains(r.neverAhead, offer.App) {
			build.Spec.Rollout.SendAhead = spec.Never
		}
		r.world.At(offer.Time(), func() { p.attempt(build, offerAttempts) })
	}
	return p
}

func (p *pipeline) attempt(build api.Build, left int) {
	r, answered := p.run, false
	r.world.After(offerPatience, func() {
		if !answered && left > 1 {
			p.attempt(build, left-1)
		}
	})
	n := r.anyReplica()
	if n == nil || n.ground == nil {
		return
	}
	replica := n.ground
	n.depot.Upload(build.Release, func(error) { // after a failed upload, the request fails in turn
		ground.SendAhead(replica, api.Administrator("pipeline"), build, func(_ api.SentAhead, err error) {
			r.world.Logger("lab").Info("sending ahead", "app", build.App, "release", build.Release.Short(), "sites", build.Targets.Clusters, "withdraw", build.Withdraw, "error", err)
			answered = answered || err == nil || api.Refused(err)
		})
	})
}

// readable names a build that a controller has, or has the key to, although nobody has yet deployed it there.
// A build that is on no controller cannot run either.
func (p *pipeline) readable(cluster string, n *node) string {
	if p == nil {
		return ""
	}
	var releases []digest.Short
	for _, release := range n.depot.Releases() {
		releases = append(releases, release.Short())
	}
	for _, job := range n.custody.Shipment().Jobs {
		for _, patch := range job.Patches {
			releases = append(releases, patch.Target)
		}
	}
	for _, release := range releases {
		app, offered := p.offered[release]
		if !offered || p.allowed[placed{cluster, release}] {
			continue
		}
		if !p.deployed(cluster, app, release) {
			return fmt.Sprintf("build %v of %s in a form that it can read, although that was not deployed there", release, app)
		}
		p.allowed[placed{cluster, release}] = true
	}
	return ""
}

// deployed goes by what people have tried so far, and not by the ledger.
func (p *pipeline) deployed(cluster, app string, release digest.Short) bool {
	r := p.run
	is := func(version int) bool { return r.catalog.Release(app, version).Short() == release }
	if described := r.scenario.App(app); described != nil {
		return slices.Contains(described.Preinstalled, cluster) && is(0) || slices.ContainsFunc(slices.Concat(r.scenario.Ops, r.decider.ops), func(op scenario.Op) bool {
			return op.Kind == scenario.Deploy && op.App == app && op.At <= r.now() && slices.Contains(op.Clusters, cluster) && is(op.Version)
		})
	}
	// A deploy that reuses a release may take that of any earlier one.
	var reuses, anywhere bool
	for _, given := range r.commander.Given {
		if given.Verb != usage.Deploy || given.App != app {
			continue
		}
		here := slices.Contains(given.Clusters, cluster)
		if here && is(given.Version) {
			return true
		}
		reuses, anywhere = reuses || here && given.Back > 0, anywhere || is(given.Version)
	}
	return reuses && anywhere
}
