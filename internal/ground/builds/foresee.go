package builds

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Growth is how many times the best effort's bytes a task would take, at the effort
// that it would be given for some clusters if it were the only one, and at the most hurried.
func (q *Queue[W]) Growth(clusters []contact.Node, t Task, priority message.Priority) (likely, most float64) {
	all := make([]destination, len(clusters))
	for i, cluster := range clusters {
		all[i] = destination{cluster, priority}
	}
	choices := q.choices(t, true)
	times := func(c choice) float64 { return float64(max(c.Bytes, 1)) / float64(max(choices[0].Bytes, 1)) }
	return times(q.weigher.cheapest(choices, all, 0)), times(choices[len(choices)-1])
}
