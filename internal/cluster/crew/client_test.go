package crew

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"testing"

	"lodestar/internal/cluster"
	"lodestar/internal/platform/nettest"
)

func TestARevertOutlastsAnElectionAndKeepsToItsGeneration(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		var asked atomic.Uint64
		reverted := make(chan uint64, 10)
		server := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var command Command
			err := json.NewDecoder(r.Body).Decode(&command)
			if command.Verb == Revert {
				reverted <- command.Generation
			}
			// Each command finds no leader twice, and the app moves on all the while.
			count := asked.Add(1)
			if count%3 != 0 {
				err = cluster.ErrNotLeader
			}
			respond(w, Status{Apps: []App{{Name: "web", Generation: count}}}, err)
		}))
		server.StartTLS()
		defer server.Close()
		if _, err := askThrough(t.Context(), nettest.ClientOf(server), []string{server.Listener.Addr().String()}, Command{Verb: Revert, App: "web"}); err != nil || len(reverted) != 3 {
			t.Fatalf("after %d reverts: %v", len(reverted), err)
		}
		for range 3 {
			if generation := <-reverted; generation != 3 {
				t.Errorf("a revert named generation %d", generation)
			}
		}
	})
}
