package live

import (
	"context"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/lab/play"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/stage"
	"lodestar/internal/platform/wait"
)

// watchReplica reads one ground replica's status onto the board: an app's rows
// as soon as a watch says that they changed, and all rows now and then, which
// would catch a replica that went back without saying so.
func (r *run) watchReplica(ctx context.Context, replica int, client *api.Client) {
	var reading sync.Mutex // keeps one replica's answers in order
	read := func(app string) {
		reading.Lock()
		defer reading.Unlock()
		attempt, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		asked := r.clock.Now()
		rows, err := client.Status(attempt, api.Query{App: app})
		if err != nil {
			return
		}
		answered := r.clock.Now()
		for _, row := range rows {
			shown := play.ReadingOf(row)
			shown.Replica, shown.Asked, shown.Answered = replica, max(0, asked), max(0, answered)
			r.board.Show(shown)
		}
	}
	go func() {
		for pause := time.Duration(0); wait.For(ctx, pause); {
			began := time.Now()
			read("")
			pause = min(max(time.Second, 20*time.Since(began)), 5*time.Second)
		}
	}()
	for pause := time.Duration(0); wait.For(ctx, pause); pause = 100 * time.Millisecond {
		// A watch ends when its replica is down, which faults call for.
		_ = client.Watch(ctx, api.Query{}, func(update api.Update) error {
			if update.Whole {
				read("")
				return nil
			}
			for i, row := range update.Rows {
				if i == 0 || row.App != update.Rows[i-1].App {
					read(row.App)
				}
			}
			return nil
		})
	}
}

// weighRelay samples a relay's disk until ctx ends, and records the most.
func (r *run) weighRelay(ctx context.Context, relay *stage.Process) {
	var peak int64
	note := func() { r.log.Add(record.Event{Kind: record.Relay, Name: relay.Site, PeakBytes: peak}) }
	for pause := time.Duration(0); wait.For(ctx, pause); {
		began := time.Now()
		if used := relay.DiskUse(); used > peak {
			peak = used
			if r.mayLosePower() {
				note()
			}
		}
		pause = max(100*time.Millisecond, 20*time.Since(began))
	}
	note()
}
