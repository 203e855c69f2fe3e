package score

import (
	"slices"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
)

// checkWaves checks that a generation began on a cluster only once it can have
// succeeded on every cluster of the waves before. An operator who has abandoned it on one of
// those promotes it by hand. The histories must have been replayed.
func (c *checker) checkWaves() {
	for i := range c.scenario.Ops {
		if op := &c.scenario.Ops[i]; len(op.Waves) > 0 {
			c.checkWavesOf(op, func(in *intent) bool { return in.op == op })
			c.checkWavesOf(op, func(in *intent) bool { return in.second != nil && in.second.op == op })
		}
	}
}

// checkWavesOf is for the intents of one of an op's generations.
func (c *checker) checkWavesOf(op *scenario.Op, chosen func(*intent) bool) {
	intentOn := func(cluster string) (*history, *intent) {
		if h := c.histories[placement{cluster, op.App}]; h != nil {
			if at := slices.IndexFunc(h.intents, chosen); at >= 0 {
				return h, h.intents[at]
			}
		}
		return nil, nil
	}
	for _, cluster := range op.Clusters {
		h, own := intentOn(cluster)
		promoted := own != nil && slices.ContainsFunc(slices.Concat(op.Waves...), func(canary string) bool {
			_, earlier := intentOn(canary)
			return earlier != nil && earlier.waived <= own.began
		})
		succeeded := func(in *intent) bool { return in != nil && in.outcome == record.Running && own.began >= in.possible }
		for _, wave := range op.Waves {
			if own == nil || own.began == never || promoted || slices.Contains(wave, cluster) {
				break
			}
			for _, canary := range wave {
				// A canary that lacks the app, or has a hotfix's second generation at once, runs only that.
				second := func(in *intent) bool { return in.op == op && succeeded(in) }
				if _, earlier := intentOn(canary); !succeeded(earlier) && !slices.ContainsFunc(c.histories[placement{canary, op.App}].intents, second) {
					h.broke(Ordered, own.began, "generation %d began before it had succeeded on %s, in an earlier wave", own.generation, canary)
				}
			}
		}
	}
}

// findGated marks the intents that wait for a canary on which they were never shown settled, and which rightly starts nothing in the end.
func (c *checker) findGated() {
	for _, h := range c.histories {
		for _, in := range h.intents {
			for _, wave := range in.op.Waves {
				if in.gated || slices.Contains(wave, h.cluster) {
					break
				}
				in.gated = slices.ContainsFunc(wave, func(cluster string) bool {
					canary := c.histories[placement{cluster, h.app}]
					return canary != nil && canary.awaitsDeploy(c.end) && canary.firstShownSettled(in.generation) == never
				})
			}
		}
	}
}
