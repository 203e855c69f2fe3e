package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/score"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/spec"
)

// Job is the next generation of the one app that is a job.
type Job struct {
	At       time.Duration
	Clusters []string
	// Every is its schedule, in minutes that divide an hour. With none it runs once.
	Every  int `json:",omitempty"`
	Takes  time.Duration
	Broken bool `json:",omitempty"`
	// repeats is the version whose release it has, if the script did not plan it.
	repeats int
}

const (
	jobApp     = "job"
	jobTimeout = 5 * time.Minute
)

func (r *run) playJobs() {
	jobs, version := r.plannedJobs, len(r.jobs.Deploys)+1
	if version > len(jobs) {
		return
	}
	job, wanted := jobs[version-1], spec.DefaultApp()
	wanted.Job, wanted.Command, wanted.Timeout = true, []string{"./job"}, spec.Duration(jobTimeout)
	wanted.Env = map[string]string{play.VersionEnv: strconv.Itoa(version)}
	if job.Broken {
		wanted.Env[play.BrokenEnv] = "1"
	}
	if job.Every > 0 {
		wanted.Schedule = spec.Schedule(fmt.Sprintf("*/%d * * * *", job.Every))
	}
	submission := api.Submission{
		Action: api.Deploy, App: jobApp, RequestID: fmt.Sprint("job-", version), Targets: api.Targets{Clusters: job.Clusters},
		Release: r.catalog.Release(jobApp, cmp.Or(job.repeats, version)), Spec: wanted,
	}
	r.deploy(job.At, submission, func(generation uint64) {
		r.jobs.Deploys = append(r.jobs.Deploys, score.JobDeploy{
			Generation: generation, Saved: r.now(), Clusters: job.Clusters, Every: time.Duration(job.Every) * time.Minute, Broken: job.Broken,
		})
		r.playJobs()
	})
}

// witnessRun notes when a run will end, unless it is cut short.
func (r *runtime) witnessRun(in *instance) {
	version, _ := strconv.Atoi(in.Env[play.VersionEnv]) // the lab wrote it
	takes := r.run.plannedJobs[version-1].Takes
	in.run = &score.JobRun{Cluster: r.cluster, Machine: r.machine, Generation: in.Generation, Version: version, From: r.run.now(), To: r.run.now() + takes}
	r.run.jobs.Runs = append(r.run.jobs.Runs, in.run)
}

func (r *run) noteJob(status api.Status) {
	r.jobs.Outcomes = r.withOutcome(r.jobs.Outcomes, status)
	if r.doubted != 0 && asksForDeploy(status) && mayHaveLostRecord(r, status.Cluster) {
		deployJobAgain(r, status)
	}
}

// mayHaveLostRecord asks the cluster itself, so that the ground's status is not its own excuse.
func mayHaveLostRecord(r *run, cluster string) bool {
	leader, report := r.leading(cluster)
	return leader == nil || report.Epoch != replica.FirstEpoch
}

// deployJobAgain does as status asks of a job whose past both the ground and its cluster have lost. The new generation must then settle.
func deployJobAgain(r *run, status api.Status) {
	for index, job := range slices.Backward(r.plannedJobs) {
		if !slices.Contains(job.Clusters, status.Cluster) {
			continue
		}
		if index < len(r.jobs.Deploys) && r.jobs.Deploys[index].Generation == status.Desired.Generation {
			idle := len(r.jobs.Deploys) == len(r.plannedJobs)
			job.At, job.Clusters, job.repeats = r.now(), []string{status.Cluster}, cmp.Or(job.repeats, index+1)
			r.plannedJobs = append(slices.Clip(r.plannedJobs), job)
			if idle {
				r.playJobs()
			}
		}
		return
	}
}

// withOutcome adds a row's generation, if it is shown settled for the first time.
func (r *run) withOutcome(outcomes []score.Outcome, status api.Status) []score.Outcome {
	if !status.Observed.Settled() {
		return outcomes
	}
	outcome := score.Outcome{Site: status.Cluster, Generation: status.Observed.Generation, Failed: status.Observed.State == "failed"}
	if slices.ContainsFunc(outcomes, func(old score.Outcome) bool { old.At = 0; return old == outcome }) {
		return outcomes
	}
	outcome.At = r.now()
	return append(outcomes, outcome)
}

func (r *run) jobsSoFar() score.Jobs {
	jobs := r.jobs
	jobs.Faults, jobs.Calm, jobs.AloneUntil = r.scenario.Felt(r.played), r.calmAfter, r.aloneUntil()
	return jobs
}
