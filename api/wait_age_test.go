package api_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
)

// expiring is a context whose deadline passes when the test says.
type expiring struct {
	context.Context
	passed chan struct{}
}

func (e expiring) Done() <-chan struct{} { return e.passed }

func (e expiring) Err() error {
	select {
	case <-e.passed:
		return context.DeadlineExceeded
	default:
		return nil
	}
}

func TestAWaitThatTimesOutGivesTheAgeAsOfThen(t *testing.T) {
	var age atomic.Int64
	ctx := expiring{t.Context(), make(chan struct{})}
	client := dial(t, time.Hour, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/watch"):
			if age.Swap(900) == 0 {
				close(ctx.passed)
			}
			<-r.Context().Done()
		case strings.HasSuffix(r.URL.Path, "/status"):
			fmt.Fprintf(w, `[{"cluster": "a", "desired": {"generation": 2}, "observed": {"generation": 1, "ageSeconds": %d}}]`, age.Load())
		default:
			fmt.Fprint(w, `[{"generation": 2, "clusters": [{"name": "a"}]}]`)
		}
	})
	rows, err := client.Wait(ctx, api.Query{App: "web"}, 0)
	if !errors.Is(err, context.DeadlineExceeded) || len(rows) != 1 || rows[0].Observed.AgeSeconds != 900 {
		t.Fatalf("%+v, %v", rows, err)
	}
}
