package score

import (
	"slices"

	"lodestar/internal/lab/record"
)

// checkWaves checks that a generation began on a cluster only once it can have
// succeeded on every cluster of the waves before. An operator who has abandoned it on one of
// those promotes it by hand. The histories must have been replayed.
func (c *checker) checkWaves() {
	for i := range c.scenario.Ops {
		op := &c.scenario.Ops[i]
		if len(op.Waves) == 0 {
			continue
		}
		intentOn := func(cluster string) (*history, *intent) {
			if h := c.histories[placement{cluster, op.App}]; h != nil {
				if at := slices.IndexFunc(h.intents, func(in *intent) bool { return in.op == op }); at >= 0 {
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
			for _, wave := range op.Waves {
				if own == nil || own.began == never || promoted || slices.Contains(wave, cluster) {
					break
				}
				for _, canary := range wave {
					if _, earlier := intentOn(canary); earlier.outcome != record.Running || own.began < earlier.possible {
						h.broke(Ordered, own.began, "generation %d began before it had succeeded on %s, in an earlier wave", own.generation, canary)
					}
				}
			}
		}
	}
}
