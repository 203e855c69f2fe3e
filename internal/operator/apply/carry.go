package apply

import (
	"slices"

	"lodestar/api"
)

// Carry adds to what differs the clusters where an app is as its file says, but would never run after these changes and removals.
func Carry(changes []*api.Difference, removals []api.Member) {
	type pair struct{ app, cluster string }
	differs, described := map[pair]bool{}, map[pair]bool{}
	for _, removal := range removals {
		for _, cluster := range removal.Submission.Targets.Clusters {
			differs[pair{removal.Submission.App, cluster}] = true
		}
	}
	for _, c := range changes {
		for _, cluster := range c.Targeted {
			described[pair{c.App, cluster}] = true
		}
		for _, cluster := range c.Differing {
			differs[pair{c.App, cluster}] = true
		}
	}
	for _, c := range changes {
		for cluster, group := range c.RevertedWith {
			if slices.ContainsFunc(group, func(app string) bool { return differs[pair{app, cluster}] }) {
				c.Differing = append(c.Differing, cluster)
			}
		}
		// One that differs takes the place of what was waited for. Of one that has no file here, nothing is known.
		for cluster, apps := range c.Stranded {
			allDescribed := !slices.ContainsFunc(apps, func(app string) bool { return !described[pair{app, cluster}] })
			if allDescribed && (len(apps) == 0 || slices.ContainsFunc(apps, func(app string) bool { return !differs[pair{app, cluster}] })) {
				c.Differing = append(c.Differing, cluster)
			}
		}
		for _, wave := range c.Queued {
			if wave.Shut || slices.ContainsFunc(wave.Behind, func(cluster string) bool { return slices.Contains(c.Differing, cluster) }) {
				c.Differing = append(c.Differing, wave.Clusters...)
			}
		}
		slices.Sort(c.Differing)
		c.Differing = slices.Compact(c.Differing)
	}
}
