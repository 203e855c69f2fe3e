package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/spec"
)

// WatchPulse is the longest that a healthy watch stays silent.
const WatchPulse = 2 * time.Second

// Update is one event of a watch.
type Update struct {
	// Whole is set if Rows holds every match, and not only those that changed.
	Whole bool     `json:"whole"`
	Rows  []Status `json:"rows"`
	// Now is the ground's time. An update with no rows says that nothing changed.
	Now time.Time `json:"now"`
}

// ErrStop ends a watch without an error, when its callback returns it.
var ErrStop = errors.New("stop watching")

// Watch calls each with the status, and then with every change, until it
// returns an error. When a replica fails, the watch starts again on another
// with a whole update. No update is older than the one before.
func (c *Client) Watch(ctx context.Context, query Query, each func(Update) error) error {
	for {
		// A linearizable read finds a replica that works, and any lasting error.
		// One app is enough for that.
		if _, err := c.Status(ctx, Query{App: cmp.Or(query.App, spec.SelfApp), Targets: query.Targets, NoForecast: true}); err != nil {
			return err
		}
		err := c.stream(ctx, "/v1/watch?"+query.values().Encode(), each)
		switch {
		case errors.Is(err, ErrStop):
			return nil
		case KindOf(err) != Unavailable:
			return err
		case !wait.For(ctx, retryAfter):
			return ctx.Err()
		}
	}
}

func (c *Client) stream(ctx context.Context, path string, each func(Update) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(3*WatchPulse, cancel)
	defer silence.Stop()
	response, err := c.open(onBytes(ctx, func() { silence.Reset(3 * WatchPulse) }), c.routes[c.preferred.Load()].unpinned(), http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	events := bufio.NewReader(response.Body)
	for {
		line, err := events.ReadBytes('\n')
		if err != nil {
			return Errorf(Unavailable, "the watch ended: %v", err)
		}
		if bytes.HasPrefix(line, []byte("event: error")) {
			return Errorf(Unavailable, "the replica ended the watch")
		}
		data, ok := bytes.CutPrefix(line, []byte("data:"))
		if !ok {
			continue
		}
		var update Update
		if err := json.Unmarshal(data, &update); err != nil {
			return err
		}
		silence.Stop()
		if err := each(update); err != nil {
			return err
		}
		silence.Reset(3 * WatchPulse)
	}
}
