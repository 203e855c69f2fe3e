package cli

import (
	"maps"
	"slices"

	"lodestar/internal/platform/exit"
)

// checkCircles refuses files that need each other's new generations. The ground
// sees such a circle only when the last of them is saved.
func checkCircles(changes []*change) error {
	byApp := map[string]*change{}
	for _, c := range changes {
		byApp[c.App] = c
	}
	for _, c := range changes {
		for _, cluster := range c.Differing {
			if other := waiterFor(c, c, cluster, byApp, map[*change]bool{}); other != nil {
				return exit.BadInput.Errorf("%s: spec.needs: %s waits for this generation of %s on %s, so neither could begin", c.file.Path, other.App, c.App, cluster)
			}
		}
	}
	return nil
}

// waiterFor follows from's needs of the other new generations, and gives one of those that needs first's.
func waiterFor(first, from *change, cluster string, byApp map[string]*change, seen map[*change]bool) *change {
	needs := from.deploy.Spec.Needs
	for _, app := range slices.Sorted(maps.Keys(needs)) {
		next := byApp[app]
		if next == nil || next == from || seen[next] || needs[app] != next.Newest+1 || !slices.Contains(next.Differing, cluster) {
			continue
		}
		if seen[next] = true; next == first {
			return from
		}
		if found := waiterFor(first, next, cluster, byApp, seen); found != nil {
			return found
		}
	}
	return nil
}
