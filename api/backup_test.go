package api_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"lodestar/api"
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
