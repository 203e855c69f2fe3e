package api_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
)

func TestAWaitEndsForAWaveThatIsHalted(t *testing.T) {
	const row = `{"cluster": "b", "desired": {"generation": 2}, "queued": true, "halted": true, "wait": {"kind": "canary-failed"}, "pending": "halted: it failed on a"}`
	client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/watch"):
			fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\n", row)
			w.(http.Flusher).Flush()
			<-r.Context().Done()
		case strings.HasSuffix(r.URL.Path, "/status"):
			fmt.Fprintf(w, "[%s]", row)
		default:
			fmt.Fprint(w, `[{"generation": 2, "clusters": [{"name": "a", "state": "failed"}, {"name": "b"}]}]`)
		}
	})
	_, err := client.Wait(t.Context(), api.Query{App: "web", Targets: api.Targets{Clusters: []string{"b"}}}, 0)
	if api.KindOf(err) != api.Failed || !strings.Contains(err.Error(), "it failed on a") {
		t.Fatal(err)
	}
}

func TestAWaitEndsOnceAClusterThatItAwaitsHasGone(t *testing.T) {
	const near = `{"cluster": "a", "desired": {"generation": 2}, "observed": {"generation": 2, "state": "running"}}`
	const lost = `{"cluster": "b", "desired": {"generation": 2}}`
	for left, want := range map[string]api.Kind{near: api.KindOf(nil), "": api.NotFound} {
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.HasSuffix(r.URL.Path, "/watch"):
				fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\ndata: not for a wait that has ended\n\n", left)
			case strings.HasSuffix(r.URL.Path, "/status"):
				fmt.Fprintf(w, "[%s]", strings.TrimPrefix(left+","+lost, ","))
			default:
				fmt.Fprint(w, `[{"generation": 2, "clusters": [{"name": "a", "state": "running"}, {"name": "b"}]}]`)
			}
		})
		if _, err := client.Wait(t.Context(), api.Query{App: "web"}, 0); api.KindOf(err) != want || (err == nil) != (left == near) {
			t.Errorf("with [%s] left: %v", left, err)
		}
	}
}

func TestAWaitForAnUpgradeLastsUntilTheStandbysRunIt(t *testing.T) {
	const lags = `{"cluster": "a", "desired": {"generation": 2}, "observed": {"generation": 2, "state": "running", "lagging": [3]}}`
	client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasSuffix(r.URL.Path, "/watch"):
			fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\ndata: {\"rows\": [%s]}\n\n", lags, strings.Replace(lags, "[3]", "[]", 1))
		case strings.HasSuffix(r.URL.Path, "/status"):
			fmt.Fprintf(w, "[%s]", lags)
		default:
			fmt.Fprint(w, `[{"generation": 2, "clusters": [{"name": "a", "state": "running"}]}]`)
		}
	})
	rows, err := client.Wait(t.Context(), api.Query{App: "lodestar"}, 0)
	if err != nil || len(rows[0].Observed.Lagging) > 0 {
		t.Errorf("it ends with %+v, %v", rows[0].Observed, err)
	}
}

func TestAWaitEndsBehindAProxyThatBuffers(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		const row = `{"cluster": "a", "desired": {"generation": 1}, "observed": {"generation": 1, "state": "running"}}`
		client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
			switch {
			case strings.HasSuffix(r.URL.Path, "/watch") && r.Header.Get(api.OnceHeader) == "":
				<-r.Context().Done()
			case strings.HasSuffix(r.URL.Path, "/watch"):
				fmt.Fprintf(w, "data: {\"whole\": true, \"rows\": [%s]}\n\n", row)
			case strings.HasSuffix(r.URL.Path, "/status"):
				fmt.Fprintf(w, "[%s]", row)
			default:
				fmt.Fprint(w, `[{"generation": 1, "clusters": [{"name": "a", "state": "running"}]}]`)
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := client.Wait(ctx, api.Query{App: "web"}, 0); err != nil {
			t.Fatal(err)
		}
	})
}
