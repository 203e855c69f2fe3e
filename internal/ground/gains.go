package ground

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/wanted"
)

// copiedAVisit bounds the clusters and jobs that one visit copies, but for the rest of its last region.
const copiedAVisit = 512

// gains holds the loop only to copy each region's waiting work, and books the copies on the question's own goroutine.
func (v *visitor) gains(terms wanted.Terms, site contact.Node, app string) (gains []wanted.Gain) {
	type backlog struct {
		in    *schedule.Input
		extra []*fleet.Job
	}
	backlogs := custody.Backlogs{Node: v.g.config.Node}
	var regions []contact.Node
	v.visit(func() { regions = backlogs.Regions(site) })
	for len(regions) > 0 {
		var copies []backlog
		v.visit(func() {
			for copied := 0; copied < copiedAVisit && len(regions) > 0; regions = regions[1:] {
				in, extra, looked := backlogs.Copy(regions[0], app, v.unbuilt)
				copied += looked
				if in != nil {
					copies = append(copies, backlog{in, extra})
				}
			}
		})
		for _, one := range copies {
			gains = append(gains, wanted.Gains(one.in, one.extra, terms)...)
		}
	}
	return gains
}

// unbuilt first tells the planner what has just been saved for the cluster.
func (v *visitor) unbuilt(cluster contact.Node) []custody.Guess {
	v.g.follower.agenda.Finish(v.g.ledger.Fleet().Name(cluster))
	return v.g.planner.Unbooked(cluster)
}
