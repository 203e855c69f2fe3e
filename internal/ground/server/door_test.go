package server

import (
	"net/http"
	"net/http/httptest"
	"net/url"
	"testing"

	"lodestar/api"
)

func TestAnOverloadedReplicaRefusesARoutineUploadAtItsStart(t *testing.T) {
	r := newRig(t)
	server := New(Config{Loop: r.loop(), Ground: r.ground})
	for r.ground.Load().TurnedAway == 0 {
		r.ground.Submit(admin, api.Submission{Action: api.Deploy}, func(api.Saved, error) {})
	}
	// None has a token, so one that is let in is refused for that. The first of those ends the overload.
	ask := func(path, purpose string) *httptest.ResponseRecorder {
		request, answer := httptest.NewRequestWithContext(t.Context(), http.MethodPost, path, http.NoBody), httptest.NewRecorder()
		request.Header.Set(api.PurposeHeader, url.QueryEscape(purpose))
		server.ServeHTTP(answer, request)
		return answer
	}
	for _, path := range beginnings {
		if answer := ask(path, `{"routine":true}`); answer.Code != http.StatusServiceUnavailable || answer.Header().Get("Retry-After") != "1" {
			t.Errorf("%s gave %d, with %v", path, answer.Code, answer.Header())
		}
	}
	if answer := ask("/v1/uploads/begin", `{"app":"fix"}`); answer.Code != http.StatusUnauthorized {
		t.Errorf("an urgent upload gave %d", answer.Code)
	}
}
