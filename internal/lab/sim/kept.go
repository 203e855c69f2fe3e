package sim

import (
	"fmt"
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/units"
)

// Kept is the most that a ground replica held at the end of one day.
type Kept struct {
	// Steps are the generations that its ledger has in memory, counted for each cluster.
	Steps int `json:"steps"`
	// Releases and Patches are in bytes.
	Releases int64 `json:"releases"`
	Patches  int64 `json:"patches"`
}

func (r *run) noteKept() {
	if r.now() < time.Duration(len(r.kept)+1)*24*time.Hour {
		return
	}
	var most Kept
	for index := range lan.Replicas {
		if n := r.groundReplica(index); n.host.Reachable() {
			releases, patches := n.depot.Stored()
			most = Kept{max(most.Steps, n.ground.Steps()), max(most.Releases, releases), max(most.Patches, patches)}
		}
	}
	r.kept = append(r.kept, most)
}

// keptLines has one for each sixth of a long run.
func keptLines(days []Kept) (lines []string) {
	const parts = 6
	for part := 1; part <= parts && len(days) >= parts; part++ {
		day := len(days) * part / parts
		kept := days[day-1]
		lines = append(lines, fmt.Sprintf("after day %d the ground kept %d generations in memory, %s of releases and %s of patches",
			day, kept.Steps, units.Size(kept.Releases), units.Size(kept.Patches)))
	}
	return lines
}
