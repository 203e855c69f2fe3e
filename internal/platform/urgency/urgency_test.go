package urgency

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// pauseOf is how long a Yield takes, if then happens a second after it began.
func pauseOf(ctx context.Context, then func()) time.Duration {
	began := time.Now()
	time.AfterFunc(time.Second, then)
	_ = Yield(ctx)
	took := time.Since(began)
	time.Sleep(time.Minute)
	return took
}

func TestRoutineWorkPausesOnlyWhileUrgentWorkHasSomethingToDo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		check := func(what string, got, want time.Duration) {
			t.Helper()
			if got != want {
				t.Errorf("%s: paused for %v, want %v", what, got, want)
			}
		}
		nothing := func() {}
		routine, job := gate.Begin(t.Context(), false)
		check("alone", pauseOf(routine, nothing), 0)

		urgent, ahead := gate.Begin(t.Context(), true)
		check("urgent work itself", pauseOf(urgent, nothing), 0)
		check("work of no job", pauseOf(t.Context(), nothing), 0)
		check("behind urgent work that never ends", pauseOf(routine, nothing), longestPause)
		endUnit := ahead.Work()
		ahead.Idle(func() {
			check("while a part of an idle job works", pauseOf(routine, endUnit), time.Second)
			check("while all of it is idle", pauseOf(routine, nothing), 0)
		})
		check("until it ends", pauseOf(routine, ahead.End), time.Second)

		later, other := gate.Begin(t.Context(), false)
		job.Hurry()
		check("until it is hurried too", pauseOf(later, other.Hurry), time.Second)
	})
}

func TestAPausedJobCanBeCancelled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate Gate
		gate.Begin(t.Context(), true)
		ctx, cancel := context.WithCancel(t.Context())
		ctx, _ = gate.Begin(ctx, false)
		if took := pauseOf(ctx, cancel); took != time.Second || !errors.Is(Yield(ctx), context.Canceled) {
			t.Errorf("paused for %v, and then got %v", took, Yield(ctx))
		}
	})
}
