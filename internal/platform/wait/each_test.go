package wait

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestTheFirstAnswerIsWaitedForLongerThanTheRest(t *testing.T) {
	const late = "context deadline exceeded"
	for _, c := range []struct {
		seconds []int
		want    string
	}{
		{[]int{0, 1}, "[<nil> <nil>] after 1s"},
		{[]int{0, 2, 4}, "[<nil> <nil> " + late + "] after 3s"},
		{[]int{9, 11, 60}, "[<nil> <nil> " + late + "] after 12s"},
		{[]int{60}, "[" + late + "] after 10s"},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			errs := ForEach(t.Context(), len(c.seconds), func(ctx context.Context, i int) error {
				For(ctx, time.Duration(c.seconds[i])*time.Second)
				return context.Cause(ctx)
			})
			if got := fmt.Sprint(errs, " after ", time.Since(began)); got != c.want {
				t.Errorf("with answers after %d s: got %s, want %s", c.seconds, got, c.want)
			}
		})
	}
}
