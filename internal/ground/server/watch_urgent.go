package server

import (
	"context"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2/sse"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/board"
	"lodestar/internal/ground/status"
	"lodestar/internal/platform/wait"
)

// urgentWatch follows ground.UrgentRows without the board, which reads a change to all sites before any later one.
// So its cursor is the board's first, from which a watch is sent the few rows again.
type urgentWatch struct {
	*Server
	query   api.Query
	changed chan struct{}
	// shown are the rows that were last sent, with no ages.
	shown []api.Status
	// clusters are those whose changes wake it. They and stop belong to the loop.
	clusters []string
	stop     func()
}

// watchWhileUrgent returns at once, with nothing sent, if the rows are not urgent.
func watchWhileUrgent(ctx context.Context, s *Server, in *watched, send sse.Sender) (caller api.Caller, sent bool, err error) {
	w := &urgentWatch{Server: s, query: in.query(), changed: make(chan struct{}, 1)}
	defer s.config.Loop.Post(w.unsubscribe)
	for caller = callerOf(ctx); ; sent = true {
		update, err := onLoop(ctx, s, func(done func(*api.Update, error)) { w.read(caller, done) })
		if err != nil || update == nil {
			return caller, sent, err
		}
		if in.Since != "" {
			update.Cursor = board.Cursor{}.String()
		}
		if err = send.Data(w.news(*update, !sent || in.Since == "")); err != nil || in.Once {
			return caller, true, err
		}
		wait.For(ctx, updateEvery)
		select {
		case <-w.changed:
		case <-ctx.Done():
		case <-time.After(api.WatchPulse - updateEvery):
		}
		if caller, err = s.authenticate(ctx, ctx.Value(credentialKey{}).(credential).token); err != nil {
			return caller, true, err
		}
	}
}

// read gives nil if the rows are not urgent. The caller has just been authenticated.
func (w *urgentWatch) read(caller api.Caller, done func(*api.Update, error)) {
	if !ground.UrgentRows(w.ground, w.query) {
		done(nil, nil)
		return
	}
	if w.stop == nil {
		w.stop = w.ground.Watch(w.notice)
	}
	ground.ReadRows(w.ground, caller, w.query, func(view status.View) (*api.Update, error) {
		rows, err := view.Status(w.query)
		return &api.Update{Whole: true, Rows: rows, Now: view.Now()}, err
	}, func(update *api.Update, err error) {
		w.clusters = nil
		for i := 0; err == nil && i < len(update.Rows); i++ {
			w.clusters = append(w.clusters, update.Rows[i].Cluster)
		}
		done(update, err)
	})
}

func (w *urgentWatch) notice(cluster, app string) {
	if (app == "" || app == w.query.App) && (cluster == "" || slices.Contains(w.clusters, cluster)) {
		select {
		case w.changed <- struct{}{}:
		default:
		}
	}
}

func (w *urgentWatch) unsubscribe() {
	if w.stop != nil {
		w.stop()
	}
}

// news empties an update that has none, unless it must be whole.
func (w *urgentWatch) news(update api.Update, whole bool) api.Update {
	rows := make([]api.Status, len(update.Rows))
	for i, row := range update.Rows {
		rows[i] = row.Aged(time.Time{})
	}
	if !whole && reflect.DeepEqual(rows, w.shown) {
		update.Whole, update.Rows = false, []api.Status{}
	}
	w.shown = rows
	return update
}
