package cluster

import (
	"fmt"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
)

// mostAgreedError is how far ahead a time may lie, and be believed, if others agreed with it and now agree with an earlier one.
const mostAgreedError = 24 * time.Hour

// covered has the times of a job's schedule that must not run again. A run under a clock that others have since
// shown to be fast was not for the time that the clock read.
func (c *Controller) covered(a *tracked, job *order.Version) known.Covered {
	covered, now := a.Known.Run.Covered, c.node.Now()
	if runsOf(a).Count == 0 || covered.Schedule != job.Spec.Schedule {
		return known.Covered{Schedule: job.Spec.Schedule}
	}
	return covered.Without(func(s known.Stretch) bool {
		ahead := time.Unix(s.To, 0).Sub(now)
		return c.node.TimeIsSeconded() && ahead > clockDoubt && (!s.Seconded || ahead > mostAgreedError)
	})
}

// redatedRun is the last run without the date that it got from a fast clock, if others have shown that. It must be recorded
// while it is far ahead, since it would be believed again as that date came near.
func (c *Controller) redatedRun(a *tracked, job *order.Version) (run known.Run, refuted bool) {
	run = a.Known.Run
	if runsOf(a).Count == 0 || run.Covered.Schedule != job.Spec.Schedule || c.covered(a, job) == run.Covered {
		return run, false
	}
	run.Declared, run.Number = max(run.Declared, c.keeper.Site().Declared), run.Number+1
	run.Covered, run.Runs.Last = c.covered(a, job), min(run.Runs.Last, c.now())
	return run, true
}

// nextUncovered is the first time of a job's schedule after another that has had no run, or zero.
func nextUncovered(job *order.Version, covered known.Covered, after time.Time) time.Time {
	for {
		next := job.Spec.NextRun(after)
		stretch, ran := covered.At(next.Unix())
		if !ran {
			return next
		}
		after = time.Unix(stretch.To, 0)
	}
}

// coveredByRun adds a run that starts now. It joins the last one's stretch, unless it is so late that the clock may have jumped.
// It has no time that an override wrote off: givenUpAt guards those, and gives them back if its clock proves to have been fast.
func (c *Controller) coveredByRun(a *tracked, job *order.Version) known.Covered {
	covered, now, last := c.covered(a, job), c.node.Now(), time.Unix(runsOf(a).Last, 0)
	from := now.Add(-clockDoubt)
	if runsOf(a).Count > 0 && !last.After(now) && nextUncovered(job, covered, last).After(from) {
		from = last
	}
	return covered.With(known.Stretch{From: max(from.Unix(), min(c.givenUpAt(a), now.Unix())), To: now.Unix(), Seconded: c.node.TimeIsSeconded()})
}

// repeatedTimes says so if a job must wait for over clockDoubt, since the clock has gone back to times that it has run.
func (c *Controller) repeatedTimes(a *tracked, job *order.Version) string {
	now := c.node.Now()
	stretch, ran := c.covered(a, job).At(job.Spec.NextRun(now).Unix())
	if until := time.Unix(stretch.To, 0); ran && until.Sub(now) > clockDoubt {
		return fmt.Sprintf("the cluster's clock has gone back, and the job has had its runs until %s; set the clock, or change the schedule", until.UTC().Format(time.RFC3339))
	}
	return ""
}
