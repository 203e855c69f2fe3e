package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// rollbackVersion is the one from before the latest deploy. It is an older one only if the ground's
// answer named that, and all that came between waited under the crew's hold and never began.
func (c *checker) rollbackVersion(h *history, op *scenario.Op, events []record.Event) int {
	usual := h.versionBeforeLatest()
	answer := slices.IndexFunc(events, func(e record.Event) bool {
		return e.Kind == record.Returned && e.Line == op.Line && e.Cluster == h.cluster
	})
	if answer < 0 || events[answer].Generation == 0 || !c.known(h, events[answer].Generation) {
		return usual
	}
	named := 0 // the preinstalled version has no intent
	if at := slices.IndexFunc(h.intents, func(in *intent) bool { return in.generation == events[answer].Generation }); at >= 0 {
		named = h.intents[at].version
	}
	for _, in := range slices.Backward(h.beforeLatest()) {
		held := slices.ContainsFunc(h.site.holds, func(hold stretch) bool { return hold.from <= op.At.Seconds() && hold.to >= in.floor })
		began := slices.ContainsFunc(events, func(e record.Event) bool {
			return (e.Kind == record.Hook || e.Kind == record.Start) && e.Cluster == h.cluster && e.App == h.app && e.Generation == in.generation
		})
		if in.version == named {
			return named
		} else if began || !held {
			return usual
		}
	}
	if h.preinstalled && named == 0 {
		return named
	}
	return usual
}
