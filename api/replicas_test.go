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

// balanced has one address give each request to the next of some replicas, and starts over after the last.
// An older replica answers for itself, whichever one was named.
func balanced(t *testing.T, turns []api.Replica, vouched *atomic.Int32) *api.Client {
	var turn atomic.Int32
	return dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		switch replica := turns[int(turn.Add(1)-1)%len(turns)]; {
		case r.URL.Path == "/v1/replica":
			_ = json.NewEncoder(w).Encode(replica)
		case r.URL.Path == "/v1/vouch" && r.Method != http.MethodPost && replica.Older():
			http.Error(w, "Method Not Allowed", http.StatusMethodNotAllowed)
		default:
			if r.URL.Path == "/v1/vouch" {
				vouched.Store(int32(replica.Index))
			}
			_ = json.NewEncoder(w).Encode(struct{}{})
		}
	})
}

func TestABalancerHandsNoVouchingToAnEmptiedOlderReplica(t *testing.T) {
	survivor := api.Replica{Index: 0, Leader: -1, Phase: "waiting", Epoch: 1, Digest: "00"}
	emptied := api.Replica{Index: 1, Leader: -1, Phase: "waiting"}
	const nobody = -1
	for name, c := range map[string]struct {
		turns []api.Replica
		want  int32
	}{
		"the survivor has the vouching's turn": {[]api.Replica{survivor, emptied, emptied, survivor}, 0},
		"the older one has it":                 {[]api.Replica{survivor, survivor, survivor, emptied}, nobody},
	} {
		var vouched atomic.Int32
		vouched.Store(nobody)
		err := balanced(t, c.turns, &vouched).Vouch(t.Context())
		if vouched.Load() != c.want || (api.KindOf(err) == api.Conflict) != (c.want == nobody) {
			t.Errorf("%s: replica %d was asked, not %d: %v", name, vouched.Load(), c.want, err)
		}
	}
}

func TestAnOlderReplicaThatAnswersTwiceCountsOnce(t *testing.T) {
	var vouched atomic.Bool
	client := dial(t, time.Minute, func(w http.ResponseWriter, r *http.Request) {
		vouched.CompareAndSwap(false, r.URL.Path == "/v1/vouch")
		// The survivor is replica 2, and the balancer gives its question to replica 0.
		index := map[string]int{"1": 1}[r.Header.Get(api.ReplicaHeader)]
		_ = json.NewEncoder(w).Encode(api.Replica{Index: index, Leader: -1, Phase: "waiting"})
	})
	if err := client.Vouch(t.Context()); api.KindOf(err) != api.Conflict || vouched.Load() {
		t.Errorf("two emptied replicas were taken for the whole ground: %v", err)
	}
}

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
