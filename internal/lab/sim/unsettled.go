package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/message"
)

// explained is how many unsettled rows a report describes.
const explained = 10

// unsettled says, for rows that never settled, what the ground shows and how
// far each of the app's patches got.
func (r *run) unsettled() (lines []string) {
	var rows []api.Status
	if n := r.groundReplica(r.leader(scenario.Target{Role: scenario.Ground, Index: scenario.Leader})); n.host.Reachable() && !r.board.Settled() {
		n.ground.Status(api.Administrator("watcher"), api.Query{}, func(all []api.Status, _ error) { rows = all })
		r.world.RunUntil(time.Minute, func() bool { return rows != nil })
	}
	rows = slices.DeleteFunc(rows, func(s api.Status) bool {
		return s.Observed.Settled() && s.Observed.Generation >= s.Desired.Generation
	})
	for _, s := range rows[:min(explained, len(rows))] {
		seen := cmp.Or(s.Observed, &api.Observed{})
		lines = append(lines, fmt.Sprintf("UNSETTLED %s on %s: wants generation %d (%s), shows %d %s %q; pending %q; waiting %v",
			s.App, s.Cluster, s.Desired.Generation, s.Desired.Release[:min(16, len(s.Desired.Release))], seen.Generation, seen.State, seen.Reason, s.Pending, s.Waiting))
		for _, patch := range r.catalog.Patches(s.App) {
			if line := r.progress(patch); line != "" {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

// progress counts the pieces of a patch that ever reached each site, if any
// site lacks some.
func (r *run) progress(patch digest.Sum) string {
	about := r.catalog.Describe(patch)
	count, sites, partial := message.PieceCount(about.Size), "", false
	for _, site := range r.scenario.Fleet.Sites() {
		copies, arrived := r.watch.copies[sitePatch{site.Node, patch}], 0
		for _, j := range copies {
			if j.arrived != 0 {
				arrived++
			}
		}
		if len(copies) > 0 {
			sites, partial = sites+fmt.Sprintf(", %s %d", site.Name, arrived), partial || arrived < count
		}
	}
	if sites != "" && !partial {
		return ""
	}
	return fmt.Sprintf("  %s patch %v, built at %.0f s: %d pieces%s", about.App, patch.Short(), about.Built.Seconds(), count, sites)
}
