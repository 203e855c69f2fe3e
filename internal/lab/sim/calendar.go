package sim

import (
	"fmt"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/usage"
	"lodestar/internal/protocol/spec"
)

func windowOf(s usage.Settings) spec.Window {
	if !s.Window {
		return spec.Window{}
	}
	return spec.Window{Cron: spec.Schedule(fmt.Sprintf("0 */%d * * *", usage.WindowPeriod/time.Hour)), For: spec.Duration(usage.WindowLength)}
}

// attemptFreezing is the attempt of a freeze, or of a lift.
func attemptFreezing(given *usage.Given, id string) attempt {
	freezing := api.Freezing{Targets: api.Targets{Clusters: given.Clusters}, Lift: given.Lifts, RequestID: id}
	if given.Verb == usage.Freeze {
		freezing.From = scenario.Epoch.Add(given.At + given.Staged)
		freezing.Until = freezing.From.Add(given.For)
	}
	return func(n *node, done func(api.Saved, uint64, error)) {
		n.ground.Freeze(administrator, freezing, func(freezes []api.Freeze, err error) {
			if len(freezes) > 0 && given.To == usage.Never {
				given.Freeze = freezes[0].ID
			}
			done(api.Saved{}, 0, err)
		})
	}
}
