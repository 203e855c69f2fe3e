package server

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"lodestar/api"
)

func TestLargeUpdatesTakeTurnsAndTheirWatchersAreNotLeftInSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalled = 10 * mostTurns
		queue, began := make(turns, mostTurns), time.Now()
		var watchers sync.WaitGroup
		for place := range stalled {
			watchers.Go(func() {
				heard := began
				_, err := queue.take(t.Context(), func() error {
					heard = time.Now()
					return nil
				})
				waited, due := time.Since(began), time.Duration(place/mostTurns)*longestTurn
				if err != nil || waited != due || time.Since(heard) > api.WatchPulse {
					t.Errorf("watcher %d waited %v, the last %v in silence: %v", place, waited, time.Since(heard), err)
				}
			})
			synctest.Wait()
		}
		gone := errors.New("the watcher has gone")
		_, err := queue.take(t.Context(), func() error { return gone })
		if !errors.Is(err, gone) {
			t.Errorf("one that has gone meets %v", err)
		}
		watchers.Wait()
	})
}
