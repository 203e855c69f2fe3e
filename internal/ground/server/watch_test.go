package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/danielgtaylor/huma/v2/sse"
)

type writeDeadline struct {
	*httptest.ResponseRecorder
	at time.Time
}

func (w *writeDeadline) SetWriteDeadline(at time.Time) error {
	w.at = at
	return nil
}

func TestAnEventMayTakeMinutesToCrossASlowLine(t *testing.T) {
	mux, began := http.NewServeMux(), time.Now()
	operation := huma.Operation{OperationID: "events", Method: http.MethodGet, Path: "/events"}
	sse.Register(humago.New(mux, huma.DefaultConfig("events", "1")), operation, map[string]any{"message": ""}, func(_ context.Context, _ *struct{}, send sse.Sender) {
		_ = send.Data("the whole fleet")
	})
	response := &writeDeadline{ResponseRecorder: httptest.NewRecorder()}
	mux.ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/events", nil))
	if allowed := response.at.Sub(began); allowed < stallLimit {
		t.Errorf("it is cut off after %v", allowed)
	}
}
