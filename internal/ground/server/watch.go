package server

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/sse"

	"lodestar/api"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
)

const (
	// Ages, forecasts and overdue reports change with time alone, so a watch
	// sends everything again this often.
	wholeEvery = 30 * time.Second
	// updateEvery gathers a burst of changes into one update.
	updateEvery = 20 * time.Millisecond
)

// A large fleet's whole status is one event, which a slow line cannot carry in huma's five seconds.
func init() { sse.WriteTimeout = stallLimit }

func (s *Server) addWatch() {
	operation := huma.Operation{OperationID: "watch", Method: http.MethodGet, Path: "/v1/watch", Summary: "The status, and then each change"}
	sse.Register(s.api, operation, map[string]any{"message": api.Update{}, "error": api.Error{}}, func(ctx context.Context, in *Selection, send sse.Sender) {
		if err := s.watch(ctx, in.query(), send); err != nil {
			_ = send.Data(api.Errorf(api.KindOf(err), "%v", err))
		}
	})
}

// watch ends when the client goes, its token is revoked, or this replica can
// no longer prove itself current. The client then finds another.
func (s *Server) watch(ctx context.Context, query api.Query, send sse.Sender) error {
	// These belong to the loop.
	var stop func()
	touched := status.Touched{}

	wake := make(chan struct{}, 1)
	s.config.Loop.Post(func() {
		stop = s.ground.Watch(func(cluster, app string) {
			otherCluster := cluster != "" && len(query.Targets.Clusters) > 0 && !slices.Contains(query.Targets.Clusters, cluster)
			if otherCluster || (app != "" && query.App != "" && app != query.App) {
				return
			}
			touched.Add(cluster, app)
			select {
			case wake <- struct{}{}:
			default:
			}
		})
	})
	defer s.config.Loop.Post(func() { stop() })

	var lastWhole time.Time
	forecasts := forecastWatch{sent: map[[2]string]time.Time{}}
	for {
		caller, err := s.authenticate(ctx, ctx.Value(credentialKey{}).(credential).token)
		if err != nil {
			return err
		}
		whole := time.Since(lastWhole) > wholeEvery
		again := forecasts.due(time.Now())
		update, err := onLoop(ctx, s, func(done func(api.Update, error)) {
			// The question runs off the loop. What changes from here on is for the next one.
			changed := touched
			if touched = (status.Touched{}); whole {
				changed.Add("", "")
			}
			ground.Read(s.ground, caller, func(view status.View) (api.Update, error) {
				update, err := view.Update(query, changed)
				if err != nil || update.Whole {
					return update, err
				}
				others, err := view.Update(query, again)
				update.Rows = forecasts.withMoved(update.Rows, others.Rows)
				return update, err
			}, done)
		})
		if err != nil || send.Data(update) != nil {
			return err
		}
		forecasts.note(update, !whole, time.Now())
		if update.Whole {
			lastWhole = time.Now()
		}
		select {
		case <-wake:
			time.Sleep(updateEvery)
		case <-time.After(api.WatchPulse):
		case <-ctx.Done():
			return nil
		}
	}
}
