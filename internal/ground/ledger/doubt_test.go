package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"lodestar/api"
	lt "lodestar/internal/ground/ledger/ledgertest"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// canaries saves a generation that goes to a and b, and then to c although one of them is silent.
func canaries(at level.Level) (d *lt.Fixture, hear func(message.AppStatus), opened func() bool) {
	d = lt.NewAt(at)
	submission := lt.Deploy(1, "a", "b", "c")
	submission.Waves = &api.Waves{First: []api.Targets{lt.On("a", "b")}, Tolerate: 1}
	d.Submit(submission)
	hear = func(status message.AppStatus) {
		status.App, status.Generation = lt.App, 1
		d.Hear("a", message.Report{Machines: 3, Down: message.Bitmap{1}, Apps: []message.AppStatus{status}})
	}
	return d, hear, func() bool { return !d.Pair("c", lt.App).Steps[0].Queued }
}

func TestAnUnhealthyCanaryHaltsTheWavesWhateverIsTolerated(t *testing.T) {
	t.Parallel()
	for name, status := range map[string]message.AppStatus{
		"down":          {State: message.Running, Replicas: 1},
		"crashing":      {State: message.Running, Replicas: 3, Healthy: 1, Note: "machine 1: exit status 1"},
		"flapping":      {State: message.Running, Replicas: 1, Healthy: 1, Flapping: true},
		"reverting":     {State: message.RollingOut, Replicas: 3, Healthy: 2, Reverting: true},
		"failing runs":  {State: message.Running, Runs: message.Runs{Failing: true, Failed: lt.New().Now.Unix()}},
		"unable to run": {State: message.Running, Stuck: true},
	} {
		d, hear, opened := canaries(level.Top)
		hear(status)
		if d.Report("b", 1, message.Running, 1); opened() {
			t.Errorf("a canary that is %s opened a wave", name)
		}
		d.Submit(lt.Deploy(2, "a"))
		d.Load(d.State)
		if d.Report("a", 2, message.Running, 2); opened() {
			t.Errorf("a fix for a canary that was %s let the broken release out", name)
		}
	}
}

func TestAWaveOpensOnceItsCanaryIsSeenToWork(t *testing.T) {
	t.Parallel()
	for name, statuses := range map[string][2]message.AppStatus{
		"it recovers":           {{Replicas: 1}, {Replicas: 1, Healthy: 1}},
		"one machine is down":   {{Replicas: 3}, {Replicas: 3, Healthy: 2, Note: "machine 0 is out of reach"}},
		"a job's first run":     {{Unproven: true}, {}},
		"the fix of a job runs": {{Runs: message.Runs{Failing: true}}, {}},
	} {
		_, hear, opened := canaries(level.Top)
		for i, status := range statuses {
			status.State = message.Running
			if hear(status); opened() != (i == 1) {
				t.Errorf("%s: after report %d, the wave is open: %v", name, i, opened())
			}
		}
	}
}

func TestAScheduledJobThatWasReplacedUnseenOpensNoWave(t *testing.T) {
	t.Parallel()
	d, job := lt.New(), lt.Deploy(1, "a", "b")
	job.Spec.Job, job.Spec.Schedule, job.Waves = true, "0 3 * * *", &api.Waves{First: []api.Targets{lt.On("a")}}
	d.Submit(job)
	d.Submit(lt.Deploy(2, "a"))
	d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Running, Outcomes: []message.Outcome{{Generation: 1, State: message.Running}}}}})
	if !d.Pair("b", lt.App).Newest().Queued {
		t.Error("the wave opened")
	}
}

func TestAReplacedGenerationOpensItsWaveOnlyIfItHadPassed(t *testing.T) {
	t.Parallel()
	for _, seen := range []bool{false, true} {
		for _, passed := range []bool{false, true} {
			d, deploy := lt.New(), lt.Deploy(1, "a", "b")
			deploy.Spec.Rollout.Probation, deploy.Waves = spec.Duration(time.Hour), &api.Waves{First: []api.Targets{lt.On("a")}}
			d.Submit(deploy)
			if d.Submit(lt.Deploy(2, "a")); seen {
				d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 1, State: message.Running, Unproven: true, Probation: message.Probation{Left: 1}}}})
			}
			told := []message.Outcome{{Generation: 1, State: message.Running, OnProbation: !passed}}
			d.Hear("a", message.Report{Apps: []message.AppStatus{{App: lt.App, Generation: 2, State: message.Running, Outcomes: told}}})
			step, _ := d.Step("a", lt.App, 1)
			equal(t, fmt.Sprintf("seen %v, passed %v: open, and cut short", seen, passed),
				[]bool{!d.Pair("b", lt.App).Newest().Queued, d.Pair("a", lt.App).CutShort(step)}, []bool{passed, !passed})
		}
	}
}
