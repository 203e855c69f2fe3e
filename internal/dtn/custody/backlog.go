package custody

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
)

// Backlogs gives copies of a node's waiting work, to be booked off its loop.
type Backlogs struct{ Node *Node }

// Regions names each by one of its clusters, since the fleet may change before the next call.
// Unless site is zero, it has only those that the site belongs to.
func (b Backlogs) Regions(site contact.Node) (clusters []contact.Node) {
	f := b.Node.fleet
	regions := f.Regions()
	if s := f.Sites[site]; s != nil && s != f.Ground {
		regions = s.Regions
	}
	for _, r := range regions {
		if len(r.Clusters) > 0 {
			clusters = append(clusters, r.Clusters[0].Node)
		}
	}
	return clusters
}

// Copy is the work of a cluster's region, with an extra job for each patch that unbuilt guesses. It is nil if none of
// that is for app, unless that is empty, or if no contact of the region ever ends. looked is a measure of the time taken.
func (b Backlogs) Copy(cluster contact.Node, app string, unbuilt func(contact.Node) []Guess) (in *schedule.Input, extra []*fleet.Job, looked int) {
	n := b.Node
	site := n.fleet.Sites[cluster]
	if site == nil || site.Region == nil {
		return nil, nil, 1
	}
	r := site.Region
	var guesses []Guess
	waits := false
	for _, s := range r.Clusters {
		guesses = append(guesses, unbuilt(s.Node)...)
		waits = waits || slices.ContainsFunc(s.Jobs, func(j *fleet.Job) bool { return app == "" || j.App == app })
	}
	waits = waits || slices.ContainsFunc(guesses, func(g Guess) bool { return app == "" || g.App == app })
	if !waits || !b.hasWindows(r) {
		return nil, nil, len(r.Clusters)
	}
	in = schedule.Copy(n.input(r))
	return in, guessedJobs(in.Fleet, guesses, in.Now), len(r.Clusters) + r.Jobs() + len(guesses)
}

func (b Backlogs) hasWindows(r *fleet.Region) bool {
	f, now := b.Node.fleet, b.Node.links.Now()
	closes := func(from *fleet.Site, onward []*fleet.Site) bool {
		return slices.ContainsFunc(onward, func(to *fleet.Site) bool {
			c, planned := f.NextContact(from, to, now)
			return planned && c.End.Before(contact.Forever)
		})
	}
	return closes(f.Self, r.Peers) || slices.ContainsFunc(r.Relays, func(relay *fleet.Site) bool { return closes(relay, relay.Onward) })
}
