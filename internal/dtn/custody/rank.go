package custody

import (
	"cmp"
	"slices"
)

// rank orders some clusters' jobs, and one more if it is not nil: by priority,
// and then as they were saved.
func (n *Node) rank(clusters []*site, extra *job) []*job {
	var jobs []*job
	for _, cluster := range clusters {
		jobs = append(jobs, cluster.jobs...)
	}
	if extra != nil {
		jobs = append(jobs, extra)
	}
	slices.SortStableFunc(jobs, func(a, b *job) int { return cmp.Or(cmp.Compare(a.priority, b.priority), a.since.Compare(b.since)) })
	return jobs
}
