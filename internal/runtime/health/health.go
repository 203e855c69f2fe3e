// Package health paces an instance's checks, and turns them into events.
// Each runtime brings its own check, and the agent decides what follows.
package health

import (
	"context"
	"errors"
	"strings"
	"time"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/platform/wait"
)

// The pace of health checks, in wall time.
const (
	quickestCheck = 5 * time.Millisecond
	retryCheck    = time.Second
	steadyCheck   = 10 * time.Second
	checkTimeout  = 5 * time.Second
	// mostMisses is how many checks in a row a proven instance may fail.
	mostMisses = 3
)

// Blind is the error of a check that could not be made, and so says nothing of the release.
type Blind struct{ Cause error }

func (b Blind) Error() string { return b.Cause.Error() }

// Timed is the error of a check that is reported even if the last one said the same, with how long it took in the fleet's time.
type Timed struct {
	Cause error
	Took  time.Duration
}

func (t Timed) Error() string { return t.Cause.Error() }

func (t Timed) Unwrap() error { return t.Cause }

// Watch reports changes of health, and each check that passes, until ctx ends. Checks
// start quick and slow down with age, so a start is noticed within an eighth of the time that it took.
// With a nil check, the instance is healthy at once.
func Watch(ctx context.Context, instance agent.Instance, speed float64, check func(context.Context) error, emit func(agent.Event)) {
	var last agent.Event
	report := func(err error) {
		event := agent.Event{ID: instance.ID, Healthy: err == nil, Checked: err == nil && check != nil, Refused: errors.As(err, new(Blind))}
		if err != nil {
			event.Problem = strings.ToValidUTF8(err.Error(), "?")
		}
		timed, isTimed := errors.AsType[Timed](err)
		event.Took = timed.Took
		if (event != last || event.Checked || isTimed) && ctx.Err() == nil {
			last = event
			emit(event)
		}
	}
	if check == nil {
		report(nil)
		return
	}
	trial := time.Duration(float64(instance.Spec.Rollout.MinHealthy) / speed)
	changed, misses, proven := time.Now(), 0, false
	trialGap := min(max(trial/4, quickestCheck), retryCheck)
	for gap := quickestCheck; wait.For(ctx, gap); {
		limited, cancel := context.WithTimeout(ctx, checkTimeout)
		err := check(limited)
		cancel()
		misses++
		if err == nil {
			misses, proven = 0, last.Healthy && time.Since(changed) > trial
		}
		if err == nil || !proven || misses >= mostMisses {
			if last.Healthy != (err == nil) {
				changed = time.Now()
			}
			report(err)
		}
		switch {
		case proven && err == nil: // the agent's count began later, and it may need one more
			gap = min(max(time.Since(changed)-trial, trialGap), steadyCheck)
		case proven:
			gap, proven = retryCheck, last.Healthy
		case last.Healthy:
			gap = trialGap
		default:
			gap = min(max(time.Since(changed)/8, quickestCheck), retryCheck)
		}
	}
}
