package api_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/api"
)

func TestAWaitEndsForAWaveThatIsHalted(t *testing.T) {
	const row = `{"cluster": "b", "desired": {"generation": 2}, "queued": true, "halted": true, "pending": "halted: it failed on a"}`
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
