package amend

import (
	"fmt"

	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/spec"
)

// checkWidth keeps a ground that may go back to 3.1 to the fleets that 3.1 takes.
func checkWidth(fleet spec.Fleet, ground level.Level) error {
	const most = 10_000
	if sites := len(fleet.Relays) + len(fleet.Clusters); sites > most && ground < level.Fourth {
		return fmt.Errorf("the fleet has %d relays and clusters, and a ground of level %v holds at most %d; run `lodestar levels raise %s`", sites, ground, most, spec.GroundName)
	}
	return nil
}
