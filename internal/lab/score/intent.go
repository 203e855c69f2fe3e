package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// nothing is the version of a removal.
const nothing = -1

// intent is a saved op as one cluster sees it.
type intent struct {
	op         *scenario.Op
	generation uint64
	version    int
	outcome    string // the state that it should settle in
	lost       bool   // with every copy of the ground's, so it need not arrive
	// gated is set if its wave cannot open, since a cluster of an earlier one ends waiting for a deploy.
	gated bool
	// second is set on the first intent of a hotfix. counted is the op of its pair, or nil if it has none.
	second  *intent
	counted *scenario.Op

	floor    float64
	carried  float64 // the earliest that media can have brought it
	waived   float64 // when an operator abandoned it
	began    float64 // its first hook or start
	possible float64 // the earliest that its outcome can have been true
	settled  float64 // when its outcome was witnessed
	full     float64 // and when that was beyond doubt
	done     float64 // when it, or a permitted newer one, settled
	doneFrom float64 // when that one began
	shown    float64 // when the ground showed that
}

// checkAnswers checks what the operators were told, and makes the intents.
func (c *checker) checkAnswers(events []record.Event) {
	const refused = 0 // generations start at 1
	answers := map[int][]uint64{}
	for _, e := range events {
		if e.Kind != record.Saved && e.Kind != record.Refused || e.Line < 1 || e.Line > len(c.scenario.Ops) {
			continue
		}
		if !slices.Contains(answers[e.Line], e.Generation) {
			answers[e.Line] = append(answers[e.Line], e.Generation)
		}
		if e.Kind == record.Saved {
			c.Saves = append(c.Saves, e.T-c.scenario.Ops[e.Line-1].At.Seconds())
		}
	}
	c.findLostOps(events)
	newest := map[string]uint64{}
	for i := range c.scenario.Ops {
		op := &c.scenario.Ops[i]
		if len(answers[op.Line]) != 1 {
			c.broke(Saved, "op %d got %d different answers, not one", op.Line, len(answers[op.Line]))
			continue
		}
		generation, tooBig := answers[op.Line][0], c.scenario.OverQuota(op)
		switch {
		case tooBig && generation != refused:
			c.broke(NeverDropped, "op %d was saved although it is over the quota", op.Line)
		case !tooBig && generation == refused && c.hasNoWayBack(op, events):
		case !tooBig && generation == refused:
			c.broke(NeverDropped, "op %d was refused although it is within the quota", op.Line)
		case !tooBig:
			if passed := max(newest[op.App], c.relearnt(op, events)); generation <= passed {
				c.broke(Saved, "op %d got generation %d, not above %d", op.Line, generation, passed)
			}
			if lost, ok := c.lostOp(op); !ok || lost.noticed {
				newest[op.App] = generation
			}
			c.addIntents(op, generation, events)
		}
	}
}

func (c *checker) addIntents(op *scenario.Op, generation uint64, events []record.Event) {
	if _, ok := c.firstSaved[op.App]; !ok {
		c.firstSaved[op.App] = generation
	}
	reach := c.network.reach(c.network.ground, op.At.Seconds())
	for _, cluster := range op.Clusters {
		h := c.history(placement{cluster, op.App})
		in := &intent{
			op: op, counted: op, generation: generation, version: op.Version, outcome: record.Running,
			floor:   c.network.arrival(reach, h.site.node),
			carried: never, waived: never, began: never, possible: never, settled: never, full: never, done: never, shown: never,
		}
		_, in.lost = c.lostOp(op)
		if in.lost {
			in.waived = 0 // no later intent names it
		}
		for _, journey := range h.site.media {
			if op.At.Seconds() <= journey.from {
				in.floor, in.carried = min(in.floor, journey.to), min(in.carried, journey.to)
			}
		}
		switch {
		case op.Kind == scenario.Remove:
			in.version = nothing
		case op.Kind == scenario.Rollback:
			in.version = c.rollbackVersion(h, op, generation, events)
		case op.Broken:
			in.outcome = record.Failed
		}
		if in.version == nothing {
			in.outcome = record.Removed
		}
		if op.Abandon {
			h.abandon(op.At.Seconds())
		}
		if c.scenario.MayHaveHotfix(op) {
			h.addHotfix(in, c.hotfixes)
		}
		h.intents = append(h.intents, in)
	}
}

// abandon waives the required generations, which an operator should have to do
// only for one that the controllers may have lost with their log, or with the keepers that the crew gave up.
func (h *history) abandon(t float64) {
	forgotten := func(in *intent) bool {
		saved := in.op.At.Seconds()
		return in.op.Required && (h.site.mayHaveReformed(saved, t) || h.site.overrodeUnheard(saved, t))
	}
	if !slices.ContainsFunc(h.intents, forgotten) {
		h.broke(NeverDropped, t, "waited for an operator although its controllers lost nothing")
	}
	for _, in := range h.intents {
		in.waived = min(in.waived, t)
	}
}

// beforeLatest leaves out the intents of the latest op.
func (h *history) beforeLatest() []*intent {
	n := len(h.intents)
	if n > 1 && h.intents[n-2].second != nil { // it is undone with its second generation
		n--
	}
	return h.intents[:max(0, n-1)]
}

func (h *history) versionBeforeLatest() int {
	switch earlier := h.beforeLatest(); {
	case len(earlier) > 0:
		return earlier[len(earlier)-1].version
	case len(h.intents) > 0 && h.preinstalled:
		return 0
	}
	return nothing
}
