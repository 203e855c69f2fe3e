package wait

import (
	"context"
	"sync"
	"time"
)

// The first answer is waited for longer than the rest, since the asker can do nothing without one.
const firstPatience, restPatience = 10 * time.Second, 3 * time.Second

// ForEach asks all of a group's replicas at once, and returns how each question ended.
// A silent one holds it up only briefly once another has answered.
func ForEach(ctx context.Context, count int, ask func(ctx context.Context, index int) error) []error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeUp := time.AfterFunc(firstPatience, func() { cancel(context.DeadlineExceeded) })
	defer timeUp.Stop()
	answered := sync.OnceFunc(func() { timeUp.Reset(restPatience) })
	errs := make([]error, count)
	var asking sync.WaitGroup
	for i := range count {
		asking.Go(func() {
			errs[i] = ask(ctx, i)
			if errs[i] == nil {
				answered()
			}
		})
	}
	asking.Wait()
	return errs
}
