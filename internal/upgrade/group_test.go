package upgrade

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync/atomic"
	"testing"

	"lodestar/internal/digest"
	"lodestar/internal/lan"
	"lodestar/internal/spec"
)

func TestAReplicaStaysUpIfAnotherBeginsATrialWhileItUnpacks(t *testing.T) {
	var unpacked atomic.Bool
	others := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(Status{Ready: true, Settled: r.URL.Path != "/1"+StatusPath || !unpacked.Load()})
	}))
	defer others.Close()
	group := &Group{Client: others.Client(), URL: func(peer lan.Peer) string { return fmt.Sprint(others.URL, "/", peer.Index) }}
	keeper := &Keeper{dir: t.TempDir(), log: slog.New(slog.DiscardHandler), Node: Node{
		Install: func(_ digest.Sum, dir string) error {
			script(t, filepath.Join(dir, "program"), "")
			unpacked.Store(true)
			return nil
		},
		Stop:  func(error) { t.Error("two replicas are down at once") },
		Speed: 1,
	}}
	ctx, end := context.WithCancel(t.Context())
	keeper.Follow(ctx, 0, group, func() (Want, bool) {
		if unpacked.Load() {
			end()
		}
		return Want{Release: digest.Of(nil), Generation: 1, Spec: spec.App{Command: []string{"program"}}}, true
	})
	if !keeper.running().Settled {
		t.Error("it still claims the turn")
	}
}
