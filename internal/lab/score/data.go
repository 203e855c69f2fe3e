package score

import (
	"slices"

	"lodestar/internal/lab/record"
)

// checkData checks that each purge deleted all that came before it, and nothing else.
func (h *history) checkData() {
	for _, e := range h.data {
		at := slices.IndexFunc(h.intents, func(in *intent) bool { return in.op.Purge && in.generation > e.Writer })
		switch {
		case e.Kind == record.Found && at >= 0 && h.intents[at].generation < e.Generation:
			h.broke(Ordered, e.T, "machine %d still has the data of generation %d, which %d purged", e.Machine, e.Writer, h.intents[at].generation)
		case e.Kind == record.Purged && (at < 0 || e.T < h.intents[at].floor-rounding):
			h.broke(Ordered, e.T, "machine %d deleted the data of generation %d, which nobody had purged", e.Machine, e.Writer)
		}
	}
}

// checkStaged checks that no generation began before its time, unless a clock was wrong.
func (h *history) checkStaged(skewed bool) {
	for _, in := range h.intents {
		if due := (in.op.At + in.op.Staged).Seconds(); in.op.Staged > 0 && !skewed && in.began < due-h.site.notice {
			h.broke(Ordered, in.began, "generation %d began before its time, %.0f s", in.generation, due)
		}
	}
}
