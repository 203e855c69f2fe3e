package server

import (
	"context"
	"io"
	"net/http"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/internal/content/media"
)

func (s *Server) addBackup() {
	operation := huma.Operation{OperationID: "backup", Method: http.MethodGet, Path: "/v1/backup", Summary: "The ground's state and its releases, in one file"}
	huma.Register(s.api, operation, func(ctx context.Context, _ *nothing) (*huma.StreamResponse, error) {
		if refusal := callerOf(ctx).CheckBackup(); refusal != nil {
			return nil, refusal
		}
		return s.backupStream(func(w *revocable) error {
			label, err := onLoop(ctx, s, func(done func(media.Label, error)) { s.ground.Backup(callerOf(ctx), w, done) })
			if err != nil {
				return err
			}
			return s.config.Media.Load(ctx, w, label)
		}), nil
	})
}

// backupStream only logs a failure. The client checks what it gets, and so notices if that stops short.
func (s *Server) backupStream(write func(*revocable) error) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", "application/octet-stream")
		w := &revocable{w: response.BodyWriter()}
		defer w.revoke()
		if err := write(w); err != nil {
			s.config.Loop.Log().Warn("a backup failed", "error", err)
		}
	}}
}

// revocable keeps the loop's writer from using a response that has ended.
type revocable struct {
	mu sync.Mutex
	w  io.Writer
}

func (r *revocable) Write(data []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.w == nil {
		return 0, io.ErrClosedPipe
	}
	return r.w.Write(data)
}

func (r *revocable) revoke() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.w = nil
}
