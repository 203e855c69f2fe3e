package standin

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
)

// readers all begin at once, each on a connection of its own, and each watches one app on every site.
// Once all have their first rows, a release goes to every site.
func (r *run) readers(ctx context.Context) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var readers errgroup.Group
	var served sync.WaitGroup
	began := time.Now()
	for reader := range r.Readers {
		served.Add(1)
		firstRows := sync.OnceFunc(func() {
			r.result.since("a watch of one app, first rows", began)
			served.Done()
		})
		readers.Go(func() error {
			defer firstRows()
			if err := r.watch(watching, commonApp(reader%r.Apps), firstRows); watching.Err() == nil {
				return err
			}
			return nil
		})
	}
	impatient := time.AfterFunc(r.Patience, stop)
	served.Wait()
	err := context.DeadlineExceeded
	if impatient.Stop() {
		err = r.releaseToAll(ctx)
	}
	stop()
	if failure := readers.Wait(); failure != nil {
		return failure
	}
	return err
}

func (r *run) watch(ctx context.Context, app string, served func()) error {
	client, err := r.ground.client()
	if err != nil {
		return err
	}
	defer client.Close()
	shown := map[string]uint64{}
	return client.Watch(ctx, api.Query{App: app}, func(update api.Update) error {
		served()
		for _, row := range update.Rows {
			shown[row.Cluster] = r.truth.shown(row, shown[row.Cluster])
		}
		return nil
	})
}
