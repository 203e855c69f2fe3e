package status

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
)

const (
	// waivedStall is how long a cluster lets a waived rollout go without proving an instance, besides its trial.
	waivedStall = 15 * time.Minute
	// mostTimed bounds the specs that one forecast reads of the required steps before it.
	mostTimed = 8
)

// requiredEnd is the earliest that the required rollouts before a step can be out of its way.
func (v View) requiredEnd(pair *ledger.Pair, step ledger.Step) (ends time.Time) {
	if pair.Begun(step) {
		return ends
	}
	current := pair.Reported().Generation
	for i := range pair.Steps {
		if waived := &pair.Steps[i]; waived.Generation == current && waived.Abandoned && !waived.Settled() {
			app := v.specOf(pair, *waived, ledger.Generation{})
			ends = v.lastAdvance(pair).Add(waivedStall + time.Duration(app.Rollout.MinHealthy))
		}
	}
	required := requiredBefore(pair, step)
	for _, earlier := range required[:min(len(required), mostTimed)] {
		begins, _ := v.intentArrival(pair, *earlier)
		if pair.Begun(*earlier) {
			begins = v.lastAdvance(pair)
		}
		begins = slices.MaxFunc([]time.Time{begins, ends, api.Unix(earlier.NotBefore)}, time.Time.Compare)
		app := v.specOf(pair, *earlier, ledger.Generation{})
		begins, _ = v.admits(pair, *earlier, app, begins)
		ends = begins.Add(v.trials(pair, *earlier, app))
	}
	return ends
}

// requiredBefore lists the steps that must settle before one may begin.
func requiredBefore(pair *ledger.Pair, step ledger.Step) (required []*ledger.Step) {
	for i := range pair.Steps {
		if earlier := &pair.Steps[i]; earlier.Generation <= step.After && earlier.Required && !earlier.Abandoned && !earlier.Settled() {
			required = append(required, earlier)
		}
	}
	return required
}

// firstRequired is the generation that a waiver would let a step pass, or zero.
func firstRequired(pair *ledger.Pair, step ledger.Step) uint64 {
	if required := requiredBefore(pair, step); len(required) > 0 && !pair.Begun(step) {
		return required[0].Generation
	}
	return 0
}

// behind is what a required step means for those that follow it. next is set if none is before it.
func (v View) behind(pair *ledger.Pair, required *ledger.Step, next bool) (wait obstacle) {
	switch {
	case pair.Begun(*required):
		wait = v.underWay(pair, *required)
	case required.HeldBack():
		wait = endless(v.pending(pair, *required))
	case required.NotBefore > v.now.Unix():
		wait = obstacle{Wait: api.Wait{Kind: api.WaitStaged, Time: api.Unix(required.NotBefore)}, until: api.Unix(required.NotBefore)}
	}
	// Hundreds may be piled up, and each spec is read from the disk.
	if (next || required.Needs) && !pair.Begun(*required) {
		app := v.specOf(pair, *required, ledger.Generation{})
		wait = wait.or(v.needsOf(pair, app))
		if why := v.misfit(pair, *required, app); why != "" {
			wait = wait.or(endless(api.Wait{Kind: api.WaitMachine, Detail: why, Halted: true}))
		}
	}
	if wait.open || !wait.until.IsZero() {
		wait.Behind = required.Generation
	}
	return wait
}

// underWay is the wait for a rollout that has begun to settle.
func (v View) underWay(pair *ledger.Pair, step ledger.Step) obstacle {
	reported, app := pair.Reported(), v.specOf(pair, step, ledger.Generation{})
	ends := v.lastAdvance(pair).Add(v.trials(pair, step, app))
	switch {
	case hasTrouble(pair, api.RolloutStuck):
		return endless(api.Wait{Kind: api.WaitStuck, Detail: cmp.Or(reported.Note, "it gives no cause"), Halted: true})
	case reported.Reverting:
		return endless(api.Wait{Kind: api.WaitReverting})
	case app.Job:
		return endless(api.Wait{Kind: api.WaitRun})
	}
	wait := obstacle{Wait: api.Wait{Kind: api.WaitUnderWay, Healthy: reported.Healthy, Replicas: reported.Replicas}, until: ends}
	// Until one is healthy, nothing says that it will be before the deadline.
	wait.open = reported.Healthy == 0
	if wait.open && len(app.Hooks.BeforeRollout) > 0 {
		ends = ends.Add(time.Duration(app.Hooks.Timeout))
	}
	if v.unconfirmed(pair, ends) {
		wait.open, wait.Halted = true, true
		wait.Time, wait.Detail = v.lastAdvance(pair), time.Duration(app.Rollout.Deadline).String()
	}
	return wait
}
