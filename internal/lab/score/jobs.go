package score

import (
	"fmt"
	"slices"
	"time"

	"lodestar/internal/lab/scenario"
)

// Jobs is what the simulator witnessed of one job. Each list is in order of time.
type Jobs struct {
	// AloneUntil is when each small cluster ceased to have a single voter.
	AloneUntil map[string]time.Duration
	Deploys    []JobDeploy
	Runs       []*JobRun
	Outcomes   []Outcome
	Faults     []scenario.Fault
	// Calm is when the last fault ended, of those that do.
	Calm time.Duration
}

// JobDeploy is a saved generation. Every is zero if it has no schedule.
type JobDeploy struct {
	Generation uint64
	Saved      time.Duration
	Clusters   []string
	Every      time.Duration
	Broken     bool
}

// JobRun is one start of the job. It is Cut if it was ended before its time.
type JobRun struct {
	Cluster    string
	Machine    int
	Generation uint64
	// Version counts the deploys from 1.
	Version  int
	From, To time.Duration
	Cut      bool
}

func (j Jobs) deploy(cluster string, generation uint64) (JobDeploy, bool) {
	at := slices.IndexFunc(j.Deploys, func(d JobDeploy) bool { return d.Generation == generation })
	if at < 0 || !slices.Contains(j.Deploys[at].Clusters, cluster) {
		return JobDeploy{}, false
	}
	return j.Deploys[at], true
}

// CheckJobs judges a job's runs, and what the ground showed of them.
func CheckJobs(j Jobs) []Finding {
	result, before := &Result{}, map[string][]*JobRun{}
	for _, run := range j.Runs {
		if problem := j.checkRun(run, before[run.Cluster]); problem != "" {
			result.broke(Ordered, "the job on %s at %.0f s: generation %d %s", run.Cluster, run.From.Seconds(), run.Generation, problem)
		}
		before[run.Cluster] = append(before[run.Cluster], run)
	}
	for _, o := range j.Outcomes {
		d, saved := j.deploy(o.Site, o.Generation)
		ran := slices.ContainsFunc(before[o.Site], func(r *JobRun) bool {
			return r.Generation == o.Generation && j.Deploys[r.Version-1].Generation == o.Generation && !r.Cut && r.To <= o.At
		})
		switch {
		case !saved, !o.Failed && d.Every == 0 && (d.Broken || !ran):
			result.broke(Honest, "the job on %s at %.0f s: generation %d was shown settled, and had not succeeded", o.Site, o.At.Seconds(), o.Generation)
		case o.Failed && (!d.Broken || d.Every > 0) && !disturbed(j.Faults, o.Site, d.Saved, o.At) && !j.barred(o):
			result.broke(Honest, "the job on %s at %.0f s: generation %d was shown as failed, with no cause", o.Site, o.At.Seconds(), o.Generation)
		}
	}
	for _, problem := range j.Unfinished() {
		result.broke(NeverDropped, "%s", problem)
	}
	return result.Broken
}

func (j Jobs) checkRun(run *JobRun, before []*JobRun) (problem string) {
	own, saved := j.deploy(run.Cluster, run.Generation)
	if !saved || run.Version > len(j.Deploys) {
		return "was never saved for this cluster"
	}
	// After a failure, the last good schedule goes on under the failed generation's number.
	d := j.Deploys[run.Version-1]
	if d.Generation != own.Generation && (d.Every == 0 || d.Generation > own.Generation || !slices.Contains(d.Clusters, run.Cluster)) {
		return fmt.Sprintf("ran the command of generation %d", d.Generation)
	} else if len(before) == 0 {
		return ""
	}
	switch last := before[len(before)-1]; {
	case last.Generation > run.Generation:
		return fmt.Sprintf("ran after %d", last.Generation)
	case last.To > run.From:
		return fmt.Sprintf("ran while machine %d still ran %d", last.Machine, last.Generation)
	case d.Every == 0 && slices.ContainsFunc(before, func(b *JobRun) bool { return b.Version == run.Version }):
		return "ran twice"
	case last.Version != run.Version, j.skewed():
	default:
		// A run is dated by its claim, which a fault can put long before its start, but not before the run before.
		since := last.From - noticing*time.Second
		if disturbed(j.Faults, run.Cluster, since, run.From) {
			since = 0
			if len(before) > 1 {
				since = before[len(before)-2].From
			}
		}
		if since > 0 && since/d.Every == (run.From+noticing*time.Second)/d.Every {
			return "ran twice for one time of its schedule"
		}
	}
	return ""
}

// skewed counts every node's clock, since sites set theirs by their neighbours'.
func (j Jobs) skewed() bool {
	return slices.ContainsFunc(j.Faults, func(f scenario.Fault) bool { return f.Kind == scenario.SkewClock && f.Target.Role != scenario.Machine })
}

// Unfinished says where the last generation has yet to be shown settled or, with a
// schedule, to run after the last fault.
func (j Jobs) Unfinished() (problems []string) {
	var seen []string
	for _, d := range slices.Backward(j.Deploys) {
		for _, cluster := range d.Clusters {
			at := slices.IndexFunc(j.Outcomes, func(o Outcome) bool { return o.Site == cluster && o.Generation == d.Generation })
			switch {
			case slices.Contains(seen, cluster):
			case at < 0:
				problems = append(problems, fmt.Sprintf("the job on %s was never shown to settle generation %d", cluster, d.Generation))
			case d.Every > 0 && !slices.ContainsFunc(j.Runs, func(r *JobRun) bool { return r.Cluster == cluster && r.Generation == d.Generation && r.From > j.Calm }):
				problems = append(problems, fmt.Sprintf("the job on %s never ran generation %d after %.0f s", cluster, d.Generation, j.Calm.Seconds()))
			}
			seen = append(seen, cluster)
		}
	}
	return problems
}

// barred reports whether a job may have been saved before the ground heard that a lone voter had lost its disk.
// A failure that was shown between the loss and the save proves that it had heard.
func (j Jobs) barred(o Outcome) bool {
	d, _ := j.deploy(o.Site, o.Generation)
	return slices.ContainsFunc(j.Faults, func(f scenario.Fault) bool {
		heard := slices.ContainsFunc(j.Outcomes, func(other Outcome) bool {
			return other.Site == o.Site && other.Failed && f.At < other.At && other.At < d.Saved
		})
		return f.Target.Role == scenario.Controller && f.Target.Site == o.Site && losesDisk(f) && f.At <= o.At && f.At < j.AloneUntil[o.Site] && !heard
	})
}
