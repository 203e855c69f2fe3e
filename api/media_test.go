package api_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"lodestar/api"
)

func TestAnExportPassesOverAReplicaThatFailsAfterItsProbe(t *testing.T) {
	replica := func(export http.HandlerFunc) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/v1/exports" {
				export(w, r)
			}
		}
	}
	sound := func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "media") }
	client := dial(t, time.Minute, replica(refusing(api.Unavailable)), replica(sound))
	var content []byte
	err := client.Export(t.Context(), "mars", time.Hour, func(file io.Reader) (err error) {
		content, err = io.ReadAll(file)
		return err
	})
	if err != nil || string(content) != "media" {
		t.Errorf("got %q, %v", content, err)
	}
}
