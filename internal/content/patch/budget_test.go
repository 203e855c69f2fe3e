package patch

import (
	"context"
	"testing"
	"testing/synctest"

	"lodestar/internal/platform/urgency"
)

func TestUrgentUnitsWaitForNoRoutineOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 1 << 20
		var gate urgency.Gate
		budget, granted := NewBudget(size), make(chan func(), 3)
		ask := func(ctx context.Context) (got bool) {
			before := len(granted)
			go func() {
				if giveBack, err := budget.take(ctx, size); err == nil {
					granted <- giveBack
				}
			}()
			synctest.Wait()
			return len(granted) > before
		}
		routine, _ := gate.Begin(t.Context(), false)
		queued, second := gate.Begin(t.Context(), false)
		if !ask(routine) || ask(routine) || ask(queued) {
			t.Fatal("routine units did not take turns")
		}
		<-granted // it stays taken, as by a paused unit
		urgent, _ := gate.Begin(t.Context(), true)
		if !ask(urgent) {
			t.Fatal("an urgent unit waits behind routine ones")
		}
		second.Hurry()
		if synctest.Wait(); len(granted) != 1 {
			t.Fatal("urgent units passed their share")
		}
		(<-granted)()
		if synctest.Wait(); len(granted) != 1 {
			t.Fatal("a unit that was hurried while it waited stays behind routine ones")
		}
	})
}
