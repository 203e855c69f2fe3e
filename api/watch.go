package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"time"

	"lodestar/internal/platform/wait"
)

// WatchPulse is the longest that a healthy watch stays silent.
const WatchPulse = 2 * time.Second

// SinceHeader holds the cursor from which a watch goes on, or any other text to begin. A watch that
// has it is sent Update.Heard, and no whole update that it does not need.
const SinceHeader = "Lodestar-Since"

// OnceHeader has a watch end after its first event, which a proxy that buffers then passes on.
const OnceHeader = "Lodestar-Once"

// Update is one event of a watch.
type Update struct {
	// Whole is set if Rows holds every match, and not only those that changed.
	Whole bool     `json:"whole"`
	Rows  []Status `json:"rows"`
	// Heard has the clusters whose last report has another time, or has become overdue.
	// That holds for each of their rows, except those in Rows.
	Heard []Heard `json:"heard,omitempty"`
	// Now is the ground's time. An update with no rows says that nothing changed.
	Now time.Time `json:"now"`
	// Cursor lets a watch with the same query go on from here, on any replica.
	Cursor string `json:"cursor,omitempty"`
}

// Heard is when a cluster last reported.
type Heard struct {
	Cluster string    `json:"cluster"`
	Time    time.Time `json:"time"`
	Overdue bool      `json:"overdue,omitempty"`
}

// Pulse is one event of the stream that tells a reader when to read again.
type Pulse struct {
	Now time.Time `json:"now"`
	// Changed is set if any status has changed since the last pulse.
	Changed bool `json:"changed"`
}

// ErrStop ends a watch without an error, when its callback returns it.
var ErrStop = errors.New("stop watching")

// Watch calls each with the status, and then with every change, until it returns an error.
// When a replica fails, the watch goes on at another. No update is older than the one before.
// A row is not repeated because it has aged: Status.Aged takes an update's Now.
func (c *Client) Watch(ctx context.Context, query Query, each func(Update) error) error {
	var known mirror
	for silent := false; ; {
		if err := c.preferCurrent(ctx); err != nil {
			return err
		}
		header := http.Header{SinceHeader: {cmp.Or(known.cursor, "start")}}
		if silent {
			header.Set(OnceHeader, "true")
		}
		var own error
		heard := time.Now()
		err := stream(ctx, c, "/v1/watch?"+query.values().Encode(), header, func(update Update) error {
			own = each(known.take(update))
			heard = time.Now()
			return own
		})
		silent = time.Since(heard) >= 3*WatchPulse
		switch {
		case errors.Is(err, ErrStop):
			return nil
		case own != nil, KindOf(err) != Unavailable:
			return err
		case !wait.For(ctx, retryAfter):
			return ctx.Err()
		}
	}
}

// Pulses calls each at least every WatchPulse, until it returns an error or the replica fails.
func (c *Client) Pulses(ctx context.Context, each func(Pulse) error) error {
	if err := c.preferCurrent(ctx); err != nil {
		return err
	}
	return stream(ctx, c, "/v1/pulse", nil, each)
}

// preferCurrent finds a replica that is current, since a stream tries only the preferred one.
func (c *Client) preferCurrent(ctx context.Context) error {
	_, err := get[any](ctx, c, "/v1/caller", nil)
	return err
}

// mirror has the rows of a watch, by cluster and app.
type mirror struct {
	rows   map[string]map[string]Status
	cursor string
}

// take gives an update with the rows that its Heard stands for.
func (m *mirror) take(update Update) Update {
	m.cursor = update.Cursor
	if update.Whole || m.rows == nil {
		m.rows = map[string]map[string]Status{}
	}
	sent := len(update.Rows)
	for _, heard := range update.Heard {
		for _, row := range m.rows[heard.Cluster] {
			if _, newer := slices.BinarySearchFunc(update.Rows[:sent], row, CompareRows); !newer {
				update.Rows = append(update.Rows, row.HeardAt(Sighting{Time: heard.Time, Overdue: heard.Overdue}).Aged(update.Now))
			}
		}
	}
	if len(update.Rows) > sent {
		slices.SortFunc(update.Rows, CompareRows)
	}
	for _, row := range update.Rows {
		if m.rows[row.Cluster] == nil {
			m.rows[row.Cluster] = map[string]Status{}
		}
		m.rows[row.Cluster][row.App] = row.Aged(update.Now) // a copy, which the caller cannot change
	}
	return update
}

// CompareRows orders by app and then cluster.
func CompareRows(a, b Status) int {
	return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Cluster, b.Cluster))
}

func stream[T any](ctx context.Context, c *Client, path string, header http.Header, each func(T) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(3*WatchPulse, cancel)
	defer silence.Stop()
	to := c.routes[c.preferred.Load()].unpinned()
	request, err := newRequest(onBytes(ctx, func() { silence.Reset(3 * WatchPulse) }), http.MethodGet, to.url+path, nil)
	if err != nil {
		return err
	}
	maps.Copy(request.Header, header)
	response, err := c.do(to, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	events := bufio.NewReader(response.Body)
	for failed := false; ; {
		line, err := events.ReadBytes('\n')
		if err != nil {
			return Errorf(Unavailable, "the watch ended: %v", err)
		}
		failed = failed || bytes.HasPrefix(line, []byte("event: error"))
		data, ok := bytes.CutPrefix(line, []byte("data:"))
		if !ok {
			continue
		}
		if failed {
			refusal := Errorf(Unavailable, "the replica ended the watch")
			_ = json.Unmarshal(data, refusal) // It may say no more.
			return refusal
		}
		var event T
		if err := json.Unmarshal(data, &event); err != nil {
			return err
		}
		silence.Stop()
		if err := each(event); err != nil {
			return err
		}
		silence.Reset(3 * WatchPulse)
	}
}
