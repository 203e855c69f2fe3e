package custody

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lodestar/internal/message"
)

// agingTime is how long a job waits for its rank to improve as if it had
// shrunk by a factor of e. So a large job cannot starve behind small ones.
const agingTime = 12 * time.Hour

// rank orders some clusters' jobs, and any extra ones: by priority,
// and then by fewest remaining bytes for each intent that they settle.
func (n *Node) rank(clusters []*site, extra []*job) []*job {
	var jobs []*job
	now := n.Now()
	for _, cluster := range clusters {
		list := cluster.jobs
		if k := slices.IndexFunc(extra, func(j *job) bool { return j.cluster == cluster }); k >= 0 {
			list = append(slices.Clone(list), extra[k])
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
			worth += j.aging(now) * float64(max(1, j.waiting))
			j.remaining, j.score = bytes, float64(bytes)/worth
		}
		for k := len(list) - 2; k >= 0; k-- {
			if list[k].app == list[k+1].app && list[k].priority == list[k+1].priority {
				list[k].score = min(list[k].score, list[k+1].score)
			}
		}
		jobs = append(jobs, list...)
	}
	byScore := func(a, b *job) int { return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.score, b.score)) }
	slices.SortStableFunc(jobs, byScore)
	if slices.ContainsFunc(jobs, func(j *job) bool { return j.team != jobs[0].team }) {
		n.shareFairly(jobs, now)
		slices.SortStableFunc(jobs, byScore)
	}
	return jobs
}

// shareFairly scores ranked jobs by when each would end if every team had an
// equal part of the links. Each team's own order stays.
func (n *Node) shareFairly(jobs []*job, now time.Time) {
	taken := map[share]float64{}
	for _, j := range jobs {
		key := share{j.team, j.priority}
		if _, seen := taken[key]; !seen {
			taken[key] = j.cluster.region.served[key].at(n.loop.Elapsed())
		}
		for _, p := range j.patches {
			taken[key] += float64(bytesOf(p.size, n.lacks(j.cluster, p))) / j.aging(now)
		}
		j.score = taken[key]
	}
}

func (j *job) aging(now time.Time) float64 {
	return math.Exp(min(max(0, now.Sub(j.since).Seconds()/agingTime.Seconds()), 100))
}

// share is one team's work at one priority.
type share struct {
	team     string
	priority message.Priority
}

// serviceMemory is how long bytes sent count against a team: about one contact.
const serviceMemory = time.Hour

// service is the bytes that a share was sent lately.
type service struct {
	bytes float64
	asOf  time.Duration
}

func (s service) at(now time.Duration) float64 {
	return s.bytes * math.Exp(-(now-s.asOf).Seconds()/serviceMemory.Seconds())
}

// charge counts a piece against the team that last asked for its patch.
func (n *Node) charge(r *region, f *flight) {
	if r.served == nil {
		r.served = map[share]service{}
	}
	key, now := share{f.patch.team, pieceBlock{Class: f.class}.priority()}, n.loop.Elapsed()
	r.served[key] = service{r.served[key].at(now) + float64(message.PieceLen(f.patch.size, f.index)), now}
}
