package apply

import (
	"maps"
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/spec"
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

// Groups lists the apps that their needs join, in either direction. Each group is in order, and so is the list.
func Groups(needs map[string]spec.Needs) (groups [][]string) {
	joined := map[string][]string{}
	for app, needed := range needs {
		for other := range needed {
			if _, among := needs[other]; among {
				joined[app], joined[other] = append(joined[app], other), append(joined[other], app)
			}
		}
	}
	seen := map[string]bool{}
	for _, first := range slices.Sorted(maps.Keys(needs)) {
		var group []string
		for next := []string{first}; len(next) > 0; next = next[1:] {
			if app := next[0]; !seen[app] {
				seen[app], group, next = true, append(group, app), append(next, joined[app]...)
			}
		}
		slices.Sort(group)
		if len(group) > 0 {
			groups = append(groups, group)
		}
	}
	return groups
}
