package stage

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"sync/atomic"
	"time"

	"lodestar/internal/platform/wait"
)

// A shared run's time is the first host's. The others measure their offset from
// it as NTP does, since an error in their clocks counts --speed times over.

const (
	// samples are taken together, and the one with the shortest round trip is used.
	samples = 6
	// remeasureAfter lets a clock that drifts by 100 ppm be out by half a millisecond.
	remeasureAfter = 5 * time.Second
	// worstDrift is how fast an earlier measurement is taken to lose its worth.
	worstDrift = 200e-6
)

// offset is how far the first host's clock is ahead of this one's.
type offset struct {
	url string
	now func() time.Time
	by  atomic.Int64
	// doubt bounded the error in by when it was measured.
	doubt    time.Duration
	measured time.Time
}

// timeClient keeps its connection, whose set-up would make a round trip lopsided.
var timeClient = &http.Client{Transport: &http.Transport{}, Timeout: farewell}

func serveTime(w http.ResponseWriter, _ *http.Request) {
	_ = json.NewEncoder(w).Encode(time.Now()) // the asker has gone
}

// measure keeps the earlier result if a busy host or network made this one worse.
func (o *offset) measure(ctx context.Context) error {
	for range samples {
		sent := o.now()
		theirs, err := o.ask(ctx)
		if err != nil {
			return fmt.Errorf("reading the first host's clock: %w", err)
		}
		doubt := o.now().Sub(sent) / 2
		if aged := o.doubt + time.Duration(worstDrift*float64(sent.Sub(o.measured))); doubt <= aged {
			o.doubt, o.measured = doubt, sent
			o.by.Store(int64(theirs.Sub(sent.Add(doubt).Round(0))))
		}
	}
	return nil
}

func (o *offset) ask(ctx context.Context) (theirs time.Time, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, o.url, nil)
	if err != nil {
		return theirs, err
	}
	response, err := timeClient.Do(request)
	if err != nil {
		return theirs, err
	}
	defer response.Body.Close()
	return theirs, json.NewDecoder(response.Body).Decode(&theirs)
}

// KeepTime measures Offset, and goes on doing so until ctx ends. Call it once,
// after a first meeting.
func (b *Barrier) KeepTime(ctx context.Context) error {
	if b.coordinator != nil {
		return nil
	}
	b.offset.doubt, b.offset.measured = math.MaxInt64/2, b.offset.now()
	if err := b.offset.measure(ctx); err != nil {
		return err
	}
	go func() {
		for wait.For(ctx, remeasureAfter) {
			_ = b.offset.measure(ctx) // the last one holds meanwhile
		}
	}()
	return nil
}

// Offset is what to add to this host's clock to get the first host's.
func (b *Barrier) Offset() time.Duration { return time.Duration(b.offset.by.Load()) }
