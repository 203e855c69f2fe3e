package api_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
)

func TestAVouchingGoesToAnOlderReplicaOnlyIfTheGroundRunsThatProgram(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		newer, running := &api.Replica{Phase: "waiting", Epoch: 1, Digest: "00"}, &api.Replica{Phase: "running", Epoch: 1, Digest: "00"}
		older, emptied := &api.Replica{Phase: "waiting", Epoch: 1}, &api.Replica{Phase: "waiting"}
		const nobody = -1
		for name, c := range map[string]struct {
			replicas []*api.Replica
			want     int32
		}{
			"the survivor comes last":        {[]*api.Replica{emptied, emptied, newer}, 2},
			"the survivor is starting":       {[]*api.Replica{nil, emptied, emptied}, nobody},
			"the survivor has not restarted": {[]*api.Replica{running, emptied, nil}, nobody},
			"the older one has its disk":     {[]*api.Replica{running, older, nil}, 1},
			"the ground is older":            {[]*api.Replica{older, emptied, nil}, 0},
			"all are older and empty":        {[]*api.Replica{emptied, emptied, emptied}, 0},
		} {
			var asked atomic.Int32
			asked.Store(nobody)
			var handlers []http.HandlerFunc
			for index, account := range c.replicas {
				handlers = append(handlers, func(w http.ResponseWriter, r *http.Request) {
					switch {
					case account == nil:
						refusing(api.Unavailable)(w, r)
					case r.URL.Path == "/v1/replica":
						_ = json.NewEncoder(w).Encode(api.Replica{Index: index, Leader: -1, Phase: account.Phase, Epoch: account.Epoch, Digest: account.Digest})
					default:
						if r.URL.Path == "/v1/vouch" {
							asked.Store(int32(index))
						}
						_ = json.NewEncoder(w).Encode(struct{}{})
					}
				})
			}
			if err := dial(t, time.Minute, handlers...).Vouch(t.Context()); asked.Load() != c.want || (err != nil) != (c.want == nobody) {
				t.Errorf("%s: replica %d was asked, not %d: %v", name, asked.Load(), c.want, err)
			}
		}
	})
}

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
