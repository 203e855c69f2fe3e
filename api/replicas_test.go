package api_test

import (
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/platform/wait"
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

func TestAChangeOfComputersIsNotCalledRefusedWhileAReplicaMayStillMakeIt(t *testing.T) {
	for name, c := range map[string]struct {
		slow  http.HandlerFunc
		takes time.Duration
		want  api.Kind
	}{
		"it makes it":      {func(w http.ResponseWriter, _ *http.Request) { _ = json.NewEncoder(w).Encode(api.Amendment{}) }, 5 * time.Second, api.KindOf(nil)},
		"it refuses too":   {refusing(api.Conflict), 5 * time.Second, api.Conflict},
		"it never answers": {nil, time.Hour, api.Unavailable},
	} {
		nettest.Test(t, func(t *testing.T) {
			slow := func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				if wait.For(r.Context(), c.takes) {
					c.slow(w, r)
				}
			}
			client := func() *api.Client {
				return dial(t, time.Minute, slow, refusing(api.Conflict), refusing(api.Unavailable))
			}
			_, replaced := client().ReplaceReplica(t.Context(), api.Replacement{})
			if _, set := client().SetStandby(t.Context(), api.NewStandby{}); api.KindOf(replaced) != c.want || api.KindOf(set) != c.want {
				t.Errorf("%s: got %v and %v", name, replaced, set)
			}
		})
	}
}
