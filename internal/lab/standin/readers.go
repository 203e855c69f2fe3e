package standin

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/platform/wait"
)

// reader calls served once it has its first answer, and goes on until its context ends.
type reader func(ctx context.Context, client *api.Client, number int, served func()) error

// readers each open the console's first page, and keep it open.
func (r *run) readers(ctx context.Context) error {
	return r.crowd(ctx, "the first screen", r.console)
}

// watchers each watch one app on every site.
func (r *run) watchers(ctx context.Context) error {
	return r.crowd(ctx, "a watch of one app, first rows", r.watch)
}

// crowd has readers all begin at once, each on a connection of its own. Once all are served, a release goes to every site.
func (r *run) crowd(ctx context.Context, figure string, read reader) error {
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var readers errgroup.Group
	var served sync.WaitGroup
	began := time.Now()
	for number := range r.Readers {
		served.Add(1)
		firstRows := sync.OnceFunc(func() {
			r.result.since(figure, began)
			served.Done()
		})
		readers.Go(func() error {
			defer firstRows()
			client, err := r.ground.client(r.Patience)
			if err != nil {
				return err
			}
			defer client.Close()
			if err := read(watching, client, number, firstRows); watching.Err() == nil {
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

func (r *run) watch(ctx context.Context, client *api.Client, number int, served func()) error {
	shown := map[string]uint64{}
	return client.Watch(ctx, api.Query{App: commonApp(number % r.Apps)}, func(update api.Update) error {
		served()
		for _, row := range update.Rows {
			shown[row.Cluster] = r.truth.shown(row, shown[row.Cluster])
		}
		return nil
	})
}

// console asks what the page Today does, and as often. One in four has filtered it to a tenth of the apps.
func (r *run) console(ctx context.Context, client *api.Client, number int, served func()) error {
	const soonest, latest, restPerWait = time.Second, 10 * time.Second, 4
	searches := []api.Search{{}}
	if number%4 == 3 {
		searches = append(searches, api.Search{Apps: fmt.Sprintf("app-*%d", number%10)})
	}
	var asked time.Time
	var took time.Duration
	changed := false
	onPulse := func(pulse api.Pulse) error {
		rest := latest
		changed = changed || pulse.Changed
		if changed {
			rest = min(max(soonest, restPerWait*took), latest)
		}
		if time.Since(asked) < rest {
			return nil
		}
		first, began := asked.IsZero(), time.Now()
		size, err := r.screen(ctx, client, searches)
		asked, took, changed = began, time.Since(began), false
		if err == nil && first {
			r.result.add("the first screen, JSON before compression", bytes, float64(size))
			served()
		} else if err == nil {
			r.result.since("a later screen", began)
		}
		return err
	}
	// As the console does, it begins again when its replica stops answering, as in an election.
	for {
		_, err := client.Caller(ctx)
		if err == nil {
			err = client.Pulses(ctx, onPulse)
		}
		if api.KindOf(err) != api.Unavailable || !wait.For(ctx, soonest) {
			return err
		}
		fmt.Fprintln(r.Progress, "a console lost its replica:", err)
		r.result.add("a console lost its replica", count, 1)
	}
}

// screen gives the size of its answers.
func (r *run) screen(ctx context.Context, client *api.Client, searches []api.Search) (int64, error) {
	var requests errgroup.Group
	var size atomic.Int64
	weigh := func(answer any, err error) error {
		encoded, _ := json.Marshal(answer) // It came as JSON.
		size.Add(int64(len(encoded)))
		return err
	}
	for _, search := range searches {
		requests.Go(func() error { return weigh(client.AlertSummary(ctx, search)) })
		requests.Go(func() error {
			summary, err := client.Summary(ctx, search)
			if err == nil && (summary.Clusters != len(r.layout.fleet.Clusters) || search.Apps == "" && summary.Rows < r.Sites*r.Apps) {
				r.truth.find("a summary has %d rows on %d clusters", summary.Rows, summary.Clusters)
			}
			return weigh(summary, err)
		})
	}
	err := requests.Wait()
	return size.Load(), err
}
