package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

const (
	// agingTime is how long a job waits for its rank to improve as if it had
	// shrunk by a factor of e. So a large job cannot starve behind small ones.
	agingTime = 12 * time.Hour
	// A routine intent's minute of waiting counts as one, and these as so many.
	urgentWorth, bulkWorth = 30, 0.75
)

// ranked is a job with what is left of it.
type ranked struct {
	*fleet.Job
	// Priority is the job's, or that of an extra job which waits for it.
	Priority message.Priority
	// Patches are the job's, or those of them that are awake.
	Patches []*pieces.Patch
	// before is the same app's job that must arrive first.
	before *ranked
	// For each patch: wanted pieces are not known to be on the cluster, and lacking
	// ones should not have got there yet either. past is what became of the others.
	wanted, lacking []span.Set
	past            outcome
	// bytes is the size of lacking, and remaining counts the app's earlier jobs too.
	bytes, remaining int64
	// urgent is set if an urgent intent waits for this job itself, and not for a later one.
	urgent       bool
	worth, score float64
}

// tier is the part of a priority that is strict. Routine and bulk differ only in worth.
func tier(priority message.Priority) message.Priority { return min(priority, message.Routine) }

// list gives some clusters' jobs and any extra ones, each app's in the order in which they apply.
// It leaves out dormant patches, unless all is set.
func (in *Input) list(clusters []*fleet.Site, extra []*fleet.Job, all bool) (jobs []*ranked) {
	for _, cluster := range clusters {
		add := func(job *fleet.Job, before *ranked) *ranked {
			j := &ranked{Job: job, Priority: job.Priority, Patches: job.Patches, before: before, past: outcome{arrives: -never}, urgent: job.Priority == message.Urgent}
			if !all {
				j.Patches = job.Awake()
			}
			if before != nil && j.urgent {
				before.urgent = false
			}
			for earlier := before; earlier != nil && earlier.Priority > j.Priority; earlier = earlier.before {
				earlier.Priority = j.Priority
			}
			for _, p := range j.Patches {
				j.wanted = append(j.wanted, in.Fleet.Lacks(cluster, p))
			}
			j.lacking, jobs = j.wanted, append(jobs, j)
			return j
		}
		last := map[string]*ranked{}
		for _, job := range cluster.Jobs {
			if in.insertion.books(cluster.Node, job.App) {
				last[job.App] = add(job, last[job.App])
			}
		}
		for _, job := range extra {
			if job.Cluster == cluster {
				last[job.App] = add(job, last[job.App])
			}
		}
	}
	return jobs
}

// rankRegion ranks all the region's jobs by what is left of them once the contacts
// of which there is no news yet have done their part. Those went by rank, whatever
// order is chosen now.
func (in *Input) rankRegion(extra []*fleet.Job) []*ranked {
	jobs := in.list(in.Region.Clusters, extra, false)
	b := in.newBooking(len(jobs), true)
	if slices.ContainsFunc(b.edges, (*edge).deliversInThePast) {
		b.deadline = 0
		for _, j := range in.rank(jobs) {
			j.lacking = b.bookJob(j, j.wanted, &j.past)
			j.past.window = nil // it is not in the bookings that follow
		}
	}
	return in.rank(jobs)
}

// rank puts urgent jobs first, and then goes by fewest bytes for their worth.
func (in *Input) rank(listed []*ranked) []*ranked {
	for _, j := range listed {
		j.bytes = 0
		for i, p := range j.Patches {
			j.bytes += pieces.Bytes(p.Size, j.lacking[i])
		}
		j.remaining = j.bytes
		if j.before != nil {
			j.remaining += j.before.remaining
		}
		j.worth = float64(max(1, j.Waiting))
		if j.urgent {
			j.worth += urgentWorth
		} else if j.Priority == message.Bulk {
			j.worth *= bulkWorth
		}
		j.worth *= j.aging(in.Now)
	}
	scoreRuns(listed)
	jobs := slices.Clone(listed)
	byScore := func(a, b *ranked) int {
		return cmp.Or(cmp.Compare(tier(a.Priority), tier(b.Priority)), cmp.Compare(a.score, b.score))
	}
	slices.SortStableFunc(jobs, byScore)
	if slices.ContainsFunc(jobs, func(j *ranked) bool { return j.Team != jobs[0].Team }) {
		in.shareFairly(jobs)
		slices.SortStableFunc(jobs, byScore)
	}
	return jobs
}

// scoreRuns is Smith's rule for chains. A job is of no use without its app's earlier
// ones, so one that would outrank them joins them in a run, which has one score.
func scoreRuns(listed []*ranked) {
	type run struct {
		first        *ranked
		bytes, worth float64
	}
	runs := make(map[*ranked]run, len(listed)) // by each run's last job
	for _, j := range listed {
		r := run{j, float64(j.bytes), j.worth}
		for last := r.first.before; last != nil && tier(last.Priority) == tier(j.Priority); last = r.first.before {
			earlier := runs[last]
			if earlier.bytes/earlier.worth < r.bytes/r.worth {
				break
			}
			delete(runs, last)
			r = run{earlier.first, earlier.bytes + r.bytes, earlier.worth + r.worth}
		}
		runs[j] = r
	}
	for last, r := range runs {
		for j := last; j != r.first.before; j = j.before {
			j.score = r.bytes / r.worth
		}
	}
}

// shareFairly scores ranked jobs by when each would end if every team had an
// equal part of the links. Each team's own order stays.
func (in *Input) shareFairly(jobs []*ranked) {
	taken, worth := map[share]float64{}, map[share]float64{}
	for _, j := range jobs {
		key := share{j.Team, tier(j.Priority)}
		if _, seen := taken[key]; !seen {
			taken[key] = in.Usage[key].at(in.Uptime)
		}
		taken[key] += float64(j.bytes) / j.aging(in.Now)
		j.score, worth[key] = taken[key], worth[key]+j.worth/j.aging(in.Now)
	}
	// The teams are worth the same in all, or the search would favour the busiest.
	for _, j := range jobs {
		j.worth *= float64(len(jobs)) / worth[share{j.Team, tier(j.Priority)}]
		if j.Priority == message.Urgent {
			j.worth *= urgentWorth
		}
	}
}

func (j *ranked) aging(now time.Time) float64 {
	return math.Exp(min(max(0, now.Sub(j.Since).Seconds()/agingTime.Seconds()), 100))
}

// share is one team's work in one tier.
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

// Usage is what each team was sent lately, in one region.
type Usage map[share]service

// Charge counts a piece against the team that last asked for its patch.
func (u Usage) Charge(f *fleet.Sending, uptime time.Duration) {
	key := share{f.Patch.Team, tier(fleet.PriorityOf(f.Class))}
	u[key] = service{u[key].at(uptime) + float64(message.PieceLen(f.Patch.Size, f.Index)), uptime}
}
