package fleet

import (
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/protocol/message"
)

// A cluster that does not answer seems to lack all that it was ever sent. Booking
// that again at every turn costs more each day, and only moves it from relay to
// relay. So a patch that has waited long at a last hop is dormant: that relay still
// offers it, but no booking counts it. The cluster's next word wakes them all.

const (
	// dormantAfter is how long a patch must have been wanted. The plan must have
	// reached the cluster in the first half of that time.
	dormantAfter = 36 * time.Hour
	// dormantGap is the time between two reviews.
	dormantGap = 30 * time.Minute
)

type dormancy struct {
	// dormant has the priority at which each was wanted. A better one wakes it.
	dormant map[digest.Short]message.Priority
	// reviewed is when they were found, and heard the cluster's KnownAt then.
	reviewed, heard time.Time
}

// ReviewDormant finds a cluster's dormant patches, unless it did so lately.
// started is when this node did.
func (f *Fleet) ReviewDormant(cluster *Site, now, started time.Time) {
	if now.Sub(cluster.reviewed).Abs() < dormantGap && cluster.heard.Equal(cluster.KnownAt) {
		return
	}
	cluster.dormancy = dormancy{reviewed: now, heard: cluster.KnownAt}
	then := now.Add(-dormantAfter)
	if len(cluster.Jobs) == 0 || Later(cluster.KnownAt, started).After(then) {
		return
	}
	if arrives, planned := f.Arrival(f.Ground.Node, cluster.Node, then); !planned || arrives.Sub(then) > dormantAfter/2 {
		return
	}
	// A relay that is silent too may be why the cluster is, and another route must be tried.
	lastHops := slices.DeleteFunc(slices.Clone(cluster.Region.Relays), func(relay *Site) bool {
		next, planned := f.NextContact(relay, cluster, now)
		return !planned || next.Start.Sub(now) > dormantAfter || relay != f.Self && relay.KnownAt.Before(then)
	})
	if f.hasSoundLink(cluster, now) {
		lastHops = slices.DeleteFunc(lastHops, func(relay *Site) bool { return f.FailingFor(relay, cluster, now) > 0 })
	}
	cluster.dormant = map[digest.Short]message.Priority{}
	for _, j := range cluster.Jobs {
		for _, p := range j.Patches {
			if asked := cluster.Asked[p.Short]; (asked == nil || asked.At.Before(then)) && f.awaitsOnlyLastHop(cluster, p, lastHops) {
				cluster.dormant[p.Short] = p.Wanted[cluster.Node]
			}
		}
	}
}

// awaitsOnlyLastHop is false for urgent pieces that are not presumed delivered.
// Those must be at whichever relay has the next window.
func (f *Fleet) awaitsOnlyLastHop(cluster *Site, p *pieces.Patch, lastHops []*Site) bool {
	left := f.Lacks(cluster, p)
	if p.Wanted[cluster.Node] == message.Urgent {
		return len(left) == 0
	}
	for _, relay := range lastHops {
		if relay == f.Self {
			left = left.Minus(p.Held)
		} else {
			left = left.Minus(relay.Has[p.Short])
		}
	}
	return len(left) == 0
}

// unheard reports whether a cluster has dormant patches, and has said nothing since they were found.
func (s *Site) unheard() bool { return len(s.dormant) > 0 && s.heard.Equal(s.KnownAt) }

// Dormant reports whether a patch that a cluster wants is.
func (s *Site) Dormant(p *pieces.Patch) bool {
	priority, dormant := s.dormant[p.Short]
	return dormant && s.unheard() && p.Wanted[s.Node] >= priority
}

// Awake lists a job's patches that are not dormant.
func (j *Job) Awake() []*pieces.Patch {
	if !j.Cluster.unheard() {
		return j.Patches
	}
	return slices.DeleteFunc(slices.Clone(j.Patches), j.Cluster.Dormant)
}

// Dormant reports whether every cluster that wants something has dormant patches, and one does.
func (r *Region) Dormant() bool {
	return r.HasJobs() && !slices.ContainsFunc(r.Clusters, func(cluster *Site) bool { return len(cluster.Jobs) > 0 && !cluster.unheard() })
}
