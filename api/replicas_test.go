package api_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
)

func TestTheOnlyReplicaInReachMayStallForSeconds(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		replicas, err := dial(t, time.Minute, refusing(api.Unavailable), func(w http.ResponseWriter, _ *http.Request) {
			time.Sleep(5 * time.Second)
			_ = json.NewEncoder(w).Encode(api.Replica{Index: 1, Phase: "waiting"})
		}, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }).Replicas(t.Context())
		if err != nil || replicas[1].Phase != "waiting" || !strings.Contains(replicas[2].Error, "deadline exceeded") {
			t.Errorf("got %+v and %v", replicas, err)
		}
	})
}
