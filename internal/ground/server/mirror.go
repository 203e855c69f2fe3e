package server

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/content/release"
)

type ledgerQuery struct {
	Since string `query:"since" doc:"The version that the caller has. If it is the ledger's still, the answer is 204"`
}

// ReleasePath is exported for huma, which skips other embedded fields.
type ReleasePath struct {
	ID string `path:"id"`
}

type chunksQuery struct {
	ReleasePath
	Body api.ChunkList
}

func (s *Server) addMirror() {
	const base = "/v1/backup"
	huma.Register(s.api, huma.Operation{OperationID: "backup-ledger", Method: http.MethodGet, Path: base + "/ledger", Summary: "A backup that only lists its releases, for a mirror"}, s.mirrorLedger)
	huma.Register(s.api, huma.Operation{OperationID: "backup-manifest", Method: http.MethodGet, Path: base + "/releases/{id}", Summary: "A release's manifest, for a mirror"}, s.mirrorManifest)
	huma.Register(s.api, huma.Operation{OperationID: "backup-chunks", Method: http.MethodPost, Path: base + "/releases/{id}/chunks", Summary: "Some of a release's chunks, for a mirror"}, s.mirrorChunks)
	huma.Register(s.api, huma.Operation{OperationID: "backup-done", Method: http.MethodPost, Path: base + "/done", Summary: "Note that this token's backup is whole"},
		func(ctx context.Context, _ *nothing) (*body[nothing], error) {
			if refusal := callerOf(ctx).CheckBackup(); refusal != nil {
				return nil, refusal
			}
			return onLoop(ctx, s, func(done func(*body[nothing], error)) {
				s.ground.BackedUp(callerOf(ctx), func(err error) { done(new(body[nothing]), err) })
			})
		})
}

// beyondBackups refuses a caller who has no other role, even what any viewer may read.
func beyondBackups(caller api.Caller, path string) *api.Error {
	needed := strings.HasPrefix(path, "/v1/backup") || path == "/v1/caller" || path == "/v1/replica"
	if !needed && caller.BacksUp() && !caller.May(api.Viewer, "", "") {
		return api.Errorf(api.Forbidden, "%s may only back up", caller.Name)
	}
	return nil
}

func (s *Server) mirrorLedger(ctx context.Context, in *ledgerQuery) (*huma.StreamResponse, error) {
	if refusal := callerOf(ctx).CheckBackup(); refusal != nil {
		return nil, refusal
	}
	version, err := onLoop(ctx, s, func(done func(string, error)) { s.ground.BeginMirror(callerOf(ctx), done) })
	if err != nil {
		return nil, err
	}
	if version == in.Since {
		return &huma.StreamResponse{Body: func(response huma.Context) { response.SetStatus(http.StatusNoContent) }}, nil
	}
	return s.backupStream(func(w *revocable) error {
		label, err := onLoop(ctx, s, func(done func(media.Label, error)) { s.ground.CopyState(w, done) })
		if err != nil {
			return err
		}
		label.Mirrored, label.Releases = label.Releases, nil
		return media.Write(ctx, w, label, nil)
	}), nil
}

func (s *Server) mirrored(ctx context.Context, path ReleasePath) (*release.Manifest, error) {
	var id digest.Sum
	if refusal := callerOf(ctx).CheckBackup(); refusal != nil {
		return nil, refusal
	} else if id.UnmarshalText([]byte(path.ID)) != nil {
		return nil, api.Errorf(api.Invalid, "a release's id is a SHA-256 in hex")
	}
	manifest, err := s.config.Media.Releases.Manifest(id)
	if err != nil {
		// The client then begins again, with a ledger that no longer lists it.
		return nil, api.Errorf(api.Unavailable, "this replica does not have the release %s", id.Short())
	}
	return manifest, nil
}

func (s *Server) mirrorManifest(ctx context.Context, in *ReleasePath) (*huma.StreamResponse, error) {
	manifest, err := s.mirrored(ctx, *in)
	if err != nil {
		return nil, err
	}
	return s.backupStream(func(w *revocable) error {
		_, err := w.Write(manifest.Encode())
		return err
	}), nil
}

func (s *Server) mirrorChunks(ctx context.Context, in *chunksQuery) (*huma.StreamResponse, error) {
	manifest, err := s.mirrored(ctx, in.ReleasePath)
	if err != nil {
		return nil, err
	}
	chunks := manifest.Chunks()
	if slices.ContainsFunc(in.Body.Positions, func(position uint32) bool { return int(position) >= len(chunks) }) {
		return nil, api.Errorf(api.Invalid, "the release has only %d chunks", len(chunks))
	}
	return s.backupStream(func(w *revocable) (err error) {
		var data []byte
		for i := 0; i < len(in.Body.Positions) && err == nil; i++ {
			if data, err = s.config.Media.Releases.Append(data[:0], chunks[in.Body.Positions[i]]); err == nil {
				_, err = w.Write(data)
			}
		}
		return err
	}), nil
}
