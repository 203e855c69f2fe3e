package remotewrite

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"lodestar/internal/ground/archive"
	"lodestar/internal/logbook"
)

func TestOnlyAnAnswerAboutTheSamplesGivesThemUp(t *testing.T) {
	for status, want := range map[int]string{204: "taken", 400: "refused", 302: "again", 401: "again", 404: "again", 429: "again", 503: "again"} {
		receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if w.Header().Set("Location", "/login"); r.Header.Get("X-Tenant") == "polar" && r.Method == http.MethodPost {
				w.WriteHeader(status)
			}
		}))
		err := Write(t.Context(), receiver.URL, map[string]string{"x-tenant": "polar"}, nil)
		if receiver.Close(); (err == nil) != (want == "taken") || errors.Is(err, archive.ErrRefused) != (want == "refused") {
			t.Errorf("%d gives %v", status, err)
		}
	}
}

func TestAnAppsLabelsCannotPassForOurs(t *testing.T) {
	key := logbook.KeyOf("machine/3", "api", "up", map[string]string{"site": "other", "exported_site": "third", "empty": ""})
	if got := fmt.Sprint(labelsOf("pole", key)); got != "map[__name__:up app:api exported_exported_site:other exported_site:third instance:machine/3 site:pole]" {
		t.Error(got)
	}
}

func TestSamplesThatAreTooOldAreGivenUpWhateverTheStatus(t *testing.T) {
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "too old sample", http.StatusInternalServerError)
	}))
	defer receiver.Close()
	if err := Write(t.Context(), receiver.URL, nil, nil); !errors.Is(err, archive.ErrRefused) {
		t.Error(err)
	}
}
