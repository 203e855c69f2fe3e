package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/status"
)

// mostForecastUnasked is how many targets an answer may have and still be whole for a caller who prefers a brief one.
// Each forecast takes the loop some 0.3 ms, and would be made before the release itself is sent.
const mostForecastUnasked = 256

// Forecast gives the whole answer to the submission that saved a generation, as of now.
func Forecast(g *Ground, caller api.Caller, app string, generation uint64, done func(api.Saved, error)) {
	// Any replica can forecast, and only the leader can send.
	saved, _ := g.ledger.Generation(app, generation)
	if state := g.group.Status(); state.Leading && len(saved.Clusters) > mostForecastUnasked && g.gate.IsStrained() {
		refusal := g.gate.overloaded("leaves wide forecasts to the others")
		g.loop.Post(func() { done(api.Saved{}, refusal) })
		return
	}
	Read(g, caller, func(view status.View) (api.Saved, error) {
		saved, err := status.Foresee(view, app, generation)
		return withLargest(saved, view.Ledger.LargestFiles(app, generation)), err
	}, done)
}
