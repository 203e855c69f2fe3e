package cli

import (
	"bytes"
	"encoding/pem"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"lodestar/api"
	"lodestar/internal/content/media"
)

// exportFrom gives the journeys that an export asked for, and the file that it left. serve is told which request it has.
func exportFrom(t *testing.T, patience time.Duration, serve func(w http.ResponseWriter, request int)) (journeys []string, file []byte, _ error) {
	var mu sync.Mutex
	ground := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.URL.Path == "/v1/exports" {
			journeys = append(journeys, r.URL.Query().Get("journeySeconds"))
			serve(w, len(journeys))
		}
	}))
	defer ground.Close()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: ground.Certificate().Raw})
	client, err := api.NewClient(api.ClientConfig{URLs: []string{ground.URL}, CACert: authority, Patience: patience})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	path := filepath.Join(t.TempDir(), "moon.media")
	_, err = saveExport(t.Context(), client, "moon", path, time.Hour)
	file, _ = os.ReadFile(path)
	mu.Lock()
	defer mu.Unlock()
	return journeys, file, err
}

func wholeMedia(t *testing.T) []byte {
	var file bytes.Buffer
	if err := media.Write(t.Context(), &file, media.Label{Site: "moon"}, nil); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestAnExportThatIsCutShortIsCalledOff(t *testing.T) {
	t.Parallel()
	whole := wholeMedia(t)
	journeys, file, err := exportFrom(t, 15*time.Second, func(w http.ResponseWriter, _ int) { _, _ = w.Write(whole[:len(whole)-1]) })
	if err == nil || file != nil || !slices.Equal(slices.Compact(journeys), []string{"3600", "0"}) {
		t.Fatalf("the export ended with %v, and was not called off: %v", err, journeys)
	}
}

func TestAnExportBeginsAgainWhenItsReplicaFailsInMidFile(t *testing.T) {
	whole := wholeMedia(t)
	journeys, file, err := exportFrom(t, time.Minute, func(w http.ResponseWriter, request int) {
		_, _ = w.Write(whole[:len(whole)/2])
		switch _ = http.NewResponseController(w).Flush(); request {
		case 1: // it dies
			panic(http.ErrAbortHandler)
		case 2: // it cannot read its disk
		default:
			_, _ = w.Write(whole[len(whole)/2:])
		}
	})
	if err != nil || !bytes.Equal(file, whole) || slices.Contains(journeys, "0") {
		t.Fatalf("the export ended with %v and %d bytes, after asking for %v", err, len(file), journeys)
	}
}
