package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"lodestar/api"
)

func TestALeaderThatWakesFromAFreezePostsNoOldAlerts(t *testing.T) {
	t.Parallel()
	s := newStation(t)
	var asked, late atomic.Bool
	var seconds atomic.Int32
	thawed := make(chan struct{})
	far := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var event api.AlertEvent
		switch {
		case json.NewDecoder(r.Body).Decode(&event) != nil || event.Data.Kind != api.RolloutHalted:
		case !asked.Swap(true):
			<-thawed
		case event.Data.App == "second":
			if seconds.Add(1); late.Load() {
				t.Errorf("after it had left the queue, this came again: %s", event.Text)
			}
		}
	}))
	defer far.Close()
	thaw := sync.OnceFunc(func() { close(thawed) })
	defer thaw()
	for _, app := range []string{"first", "second"} {
		s.run("deploy --cluster mars,moon --wave moon --manual -f "+writeApplied(t, t.TempDir(), app, "{clusters: [mars, moon]}", ""), 0)
		s.run("rollout pause "+app+" --cluster mars", 0)
	}
	s.run("alerts webhook add "+far.URL, 0)
	eventually(t, "the first post", asked.Load)

	frozen := s.leader()
	s.ground[frozen].Signal(syscall.SIGSTOP)
	defer s.ground[frozen].Signal(syscall.SIGCONT)
	client := s.client()
	eventually(t, "the next leader's posts", func() bool {
		if seconds.Load() == 0 {
			return false
		}
		hooks, err := client.Webhooks(t.Context())
		return err == nil && hooks[0].Waiting == 0
	})
	late.Store(true)
	thaw()
	s.ground[frozen].Signal(syscall.SIGCONT)
	s.awaitReplicas("its return", func(replicas []api.Replica) bool {
		return !slices.ContainsFunc(replicas, func(r api.Replica) bool { return !r.Healthy || r.Leader != replicas[0].Leader })
	})
	s.ground[frozen].interrupt().exits(0)
}
