package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/disk/files"
)

// partsLife is how long a body is kept without a request.
const partsLife = 30 * time.Minute

// parts holds the bodies that are sent ahead of their requests, each in a file.
type parts struct {
	dir    string
	disk   *files.Watchdog
	mu     sync.Mutex
	expiry map[string]*time.Timer
}

// path is where a caller's body lies. Asking keeps it for longer.
func (p *parts) path(ctx context.Context, id string) string {
	path := filepath.Join(p.dir, digest.Of([]byte(callerOf(ctx).Name+"\n"+id)).String())
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.expiry[path] == nil {
		p.expiry[path] = time.AfterFunc(partsLife, func() { p.drop(path) })
	}
	p.expiry[path].Reset(partsLife)
	return path
}

func (p *parts) drop(path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if timer := p.expiry[path]; timer != nil {
		timer.Stop()
	}
	delete(p.expiry, path)
	_ = os.Remove(path) // The next start clears what stays.
}

type part struct {
	ID      string `path:"id" maxLength:"128" doc:"Any name, of the caller's choice"`
	Offset  int64  `query:"offset" minimum:"0"`
	content io.Reader
}

// Resolve implements huma.Resolver.
func (p *part) Resolve(ctx huma.Context) []error {
	p.content = ctx.BodyReader()
	return nil
}

func (s *Server) addParts() {
	s.parts = &parts{dir: s.config.PartsDir, disk: files.NewWatchdog(filepath.Dir(s.config.PartsDir)), expiry: map[string]*time.Timer{}}
	operation := huma.Operation{
		OperationID: "put-part", Method: http.MethodPut, Path: "/v1/parts/{id}", Summary: "Send part of a later request's body, and learn how much of it is here",
		RequestBody: &huma.RequestBody{Content: map[string]*huma.MediaType{"application/octet-stream": {}}},
	}
	huma.Register(s.api, operation, func(ctx context.Context, in *part) (*body[api.Parts], error) {
		// The request that the parts are for has its own check.
		if err := checkDeployer(callerOf(ctx).InDryRun()); err != nil {
			return nil, err
		}
		path := s.parts.path(ctx, in.ID)
		size, err := files.Guard(s.parts.disk, func() (int64, error) { return writePart(path, in.Offset, in.content) })
		if size > release.MaxSize {
			s.parts.drop(path)
			return nil, api.Errorf(api.Invalid, "a body has at most %d bytes", release.MaxSize)
		} else if err != nil {
			return nil, api.Errorf(api.Unavailable, "this replica cannot store the part: %v", err)
		}
		return &body[api.Parts]{api.Parts{Size: size}}, nil
	})
}

// writePart leaves no hole: it passes over a part that begins beyond the end.
func writePart(path string, offset int64, content io.Reader) (size int64, err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return 0, err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return 0, err
	}
	if size, err = file.Seek(0, io.SeekEnd); err == nil && offset <= size {
		var written int64
		written, err = io.Copy(io.NewOffsetWriter(file, offset), io.LimitReader(content, release.MaxSize+1-offset))
		size = max(size, offset+written)
	}
	return size, errors.Join(err, file.Close())
}

// withParts gives a request the body that its api.BodyHeader names, once.
func (s *Server) withParts(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		named := r.Header.Get(api.BodyHeader)
		if named == "" {
			next.ServeHTTP(w, r)
			return
		}
		var id string
		var size int64
		if _, err := fmt.Sscan(named, &id, &size); err != nil {
			refuse(w, api.Errorf(api.Invalid, "%s must hold an id and a size", api.BodyHeader))
			return
		}
		path := s.parts.path(r.Context(), id)
		if info, err := os.Stat(path); err != nil || info.Size() != size {
			refuse(w, api.Errorf(api.Unavailable, "this replica does not have all of that body; send its parts again"))
			return
		}
		file, err := os.Open(path)
		if err != nil {
			refuse(w, api.Errorf(api.Unavailable, "%v", err))
			return
		}
		defer file.Close()
		r.Body, r.ContentLength = file, size
		// A caller that lost the connection will ask again.
		next.ServeHTTP(w, r)
		if r.Context().Err() == nil {
			s.parts.drop(path)
		}
	})
}
