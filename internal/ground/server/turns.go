package server

import (
	"context"
	"sync"
	"time"

	"lodestar/api"
)

const (
	// fewRows go to a watcher at once. More wait for a turn: one app's rows on 40,000 sites
	// take some 50 MB while they are sent, and a thousand watchers may want them together.
	fewRows = 500
	// mostTurns is how many large updates are made at once.
	mostTurns = 4
	// longestTurn keeps a watcher on a slow line from holding up the rest.
	longestTurn = 2 * time.Second
)

// turns has an element for each that is taken. They are given in the order of asking.
type turns chan struct{}

// take calls waiting as often as a watch must show that it lives, and gives up at its first error.
func (t turns) take(ctx context.Context, waiting func() error) (end func(), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	var pulses sync.WaitGroup
	defer pulses.Wait()
	defer cancel(nil)
	pulses.Go(func() {
		for pulse := time.Tick(api.WatchPulse); ctx.Err() == nil; {
			select {
			case <-ctx.Done():
			case <-pulse:
				failure := waiting()
				if failure != nil {
					cancel(failure)
				}
			}
		}
	})
	select {
	case t <- struct{}{}:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	release := sync.OnceFunc(func() { <-t })
	overdue := time.AfterFunc(longestTurn, release)
	return func() {
		overdue.Stop()
		release()
	}, nil
}
