package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/platform/nettest"
)

func TestABackupPassesOverReplicasThatFail(t *testing.T) {
	replica := func(index int, backup http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/backup" {
				backup(w, r)
				return
			}
			_ = json.NewEncoder(w).Encode(api.Replica{Index: index, Phase: "running", Lacking: index})
		}
	}
	sending := func(text string) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, text) }
	}
	client := dial(t, time.Minute, replica(0, refusing(api.Unavailable)), replica(1, sending("who")), replica(2, sending("whole")))
	err := client.Backup(t.Context(), func(file io.Reader, _ api.Replica) error {
		if data, _ := io.ReadAll(file); string(data) != "whole" {
			return api.Errorf(api.Unavailable, "it is cut short")
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestAMirrorFollowsAGroundWhoseReplicasHaveAllMoved(t *testing.T) {
	var moved atomic.Bool
	newer := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Replica{Index: 1, Phase: "running"})
	}))
	newer.StartTLS()
	defer newer.Close()
	installed := dial(t, time.Second, func(w http.ResponseWriter, r *http.Request) {
		if moved.Load() {
			refusing(api.Unavailable)(w, r)
			return
		}
		_ = json.NewEncoder(w).Encode(api.Replica{Phase: "running", Computers: []api.Computer{{Index: 1, URL: newer.URL}}})
	})
	current := installed
	for range 2 {
		err := current.Mirror(t.Context(), func(source api.BackupSource) error {
			current = installed.Including(source)
			return nil
		})
		if moved.Store(true); err != nil {
			t.Fatal(err)
		}
	}
}
