package custody

import (
	"cmp"
	"math"
	"slices"
	"time"
)

// agingTime is how long a job waits for its rank to improve as if it had
// shrunk by a factor of e. So a large job cannot starve behind small ones.
const agingTime = 12 * time.Hour

// rank orders some clusters' jobs, and one more if it is not nil: by priority,
// and then by fewest remaining bytes for each intent that they settle.
func (n *Node) rank(clusters []*site, extra *job) []*job {
	var jobs []*job
	now := n.Now()
	for _, cluster := range clusters {
		list := cluster.jobs
		if extra != nil && extra.cluster == cluster {
			list = append(slices.Clone(list), extra)
		}
		var bytes int64
		var worth float64
		for k, j := range list {
			// A job is of no use without its app's earlier ones.
			if k > 0 && list[k-1].app != j.app {
				bytes, worth = 0, 0
			}
			j.lacking = j.lacking[:0]
			for i, p := range j.patches {
				j.lacking = append(j.lacking, n.lacks(cluster, p))
				bytes += bytesOf(p.size, j.lacking[i])
			}
			age := min(max(0, now.Sub(j.since).Seconds()/agingTime.Seconds()), 100)
			worth += math.Exp(age) * float64(max(1, j.waiting))
			j.remaining, j.score = bytes, float64(bytes)/worth
		}
		for k := len(list) - 2; k >= 0; k-- {
			if list[k].app == list[k+1].app && list[k].priority == list[k+1].priority {
				list[k].score = min(list[k].score, list[k+1].score)
			}
		}
		jobs = append(jobs, list...)
	}
	slices.SortStableFunc(jobs, func(a, b *job) int {
		if a.priority != b.priority {
			return cmp.Compare(a.priority, b.priority)
		}
		return cmp.Compare(a.score, b.score)
	})
	return jobs
}
