package api_test

import (
	"io"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/wire"
)

func TestABusyReplicaIsLeftToItsWorkForAsLongAsThatShouldTake(t *testing.T) {
	for name, c := range map[string]struct {
		takes, saysSoFor time.Duration
		asked            int32
	}{
		"it says so":       {takes: 8 * time.Second, saysSoFor: time.Hour, asked: 1},
		"it freezes":       {takes: 8 * time.Second, saysSoFor: time.Second, asked: 2},
		"it says nothing":  {takes: 2 * time.Second, asked: 2},
		"its disk is dead": {takes: 25 * time.Second, saysSoFor: time.Hour, asked: 2},
	} {
		nettest.Test(t, func(t *testing.T) {
			submission, small := smallDeploy(t)
			halfGigabyte, err := release.OfFiles(map[string][]release.Chunk{"file": slices.Repeat([]release.Chunk{{Size: release.MaxChunk}}, 2000)})
			if err != nil {
				t.Fatal(err)
			}
			var asked atomic.Int32
			var job atomic.Pointer[string]
			began := time.Now()
			replica := func(w http.ResponseWriter, r *http.Request) {
				switch operation := path.Base(r.URL.Path); {
				case operation == "missing" || operation == "begin":
					_, _ = w.Write(wire.Encode([]uint32{}))
				case strings.Contains(r.URL.Path, "/jobs/") && (operation != *job.Load() || time.Since(began) >= c.saysSoFor):
					w.WriteHeader(http.StatusNoContent)
				case operation == "generations" && asked.Add(1) == 1:
					job.Store(new(r.Header.Get(api.JobHeader)))
					time.Sleep(c.takes)
					fallthrough
				default:
					_, _ = io.WriteString(w, "{}")
				}
			}
			if _, err := dial(t, time.Minute, replica, replica, replica).Deploy(t.Context(), submission, small.As(halfGigabyte), nil); err != nil || asked.Load() != c.asked {
				t.Errorf("%s: %d replicas were asked: %v", name, asked.Load(), err)
			}
			time.Sleep(c.takes)
		})
	}
}
