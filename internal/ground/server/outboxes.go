package server

import (
	"context"
	"errors"
	"mime"
	"net/http"
	"slices"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/ground"
	"lodestar/internal/ground/status"
)

type outboxFile struct {
	api.OutboxName
	Crate uint64 `query:"crate" required:"true" minimum:"1"`
	Name  string `query:"name" required:"true"`
}

func (s *Server) addOutboxes() {
	const base = "/v1/outboxes"
	read(s, base, "outboxes", "What has come from each box, what waits there, and whether the plan carries it",
		func(view status.View, in Selection) ([]api.Outbox, error) { return view.Outboxes(in.query()) })
	route(s, http.MethodGet, base+"/files", "outbox-files", "The files that have come from a box", s.ground.OutboxFiles)
	huma.Register(s.api, huma.Operation{OperationID: "outbox-file", Method: http.MethodGet, Path: base + "/file", Summary: "One of those files"}, s.outboxFile)
	write(s, http.MethodPost, base+"/discards", "outbox-discard", "Delete a box's files from the ground, up to one crate", s.ground.DiscardCrates)
	huma.Register(s.api, huma.Operation{
		OperationID: "outbox-import", Method: http.MethodPost, Path: base + "/imports", Summary: "Take in the outboxes' files on media that were carried from a cluster",
		RequestBody: &huma.RequestBody{Content: map[string]*huma.MediaType{"application/octet-stream": {}}},
	}, s.importCrates)
}

func (s *Server) outboxFile(ctx context.Context, in *outboxFile) (*huma.StreamResponse, error) {
	download, err := onLoop(ctx, s, func(done func(ground.OutboxDownload, error)) {
		s.ground.OutboxDownload(callerOf(ctx), in.OutboxName, in.Crate, in.Name, done)
	})
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", "application/octet-stream")
		response.SetHeader("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": in.Name}))
		response.SetHeader("Content-Length", strconv.FormatInt(download.Size, 10))
		_ = download.Write(response.BodyWriter()) // each chunk is checked, and the client notices a body that stops short
	}}, nil
}

// importCrates takes only what a cluster has signed for, as a link would. It needs a deployer, since `keep` may then delete older files.
func (s *Server) importCrates(ctx context.Context, in *file) (*body[nothing], error) {
	reader, err := media.NewReader(in.content)
	if err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	carried, err := onLoop(ctx, s, func(done func(ground.Carried, error)) { s.ground.FindCarried(reader.Notices, done) })
	if err != nil {
		return nil, err
	}
	if caller := callerOf(ctx); !caller.May(api.Deployer, "", carried.Cluster) {
		return nil, api.Errorf(api.Forbidden, "%s is not a deployer on the cluster that these files are from", caller.Name)
	}
	if err := reader.Decrypt(s.config.Media.Unseal); err != nil {
		return nil, api.Errorf(api.Invalid, "%v", err)
	}
	if slices.ContainsFunc(reader.Releases, func(id digest.Sum) bool { return !slices.Contains(carried.Crates, id) }) {
		return nil, api.Errorf(api.Invalid, "the file holds more than %s has signed for; export it again", carried.Cluster)
	}
	letGo, err := s.config.Media.Unload(reader)
	if errors.Is(err, media.ErrDamaged) {
		return nil, api.Errorf(api.Invalid, "%v", err)
	} else if err != nil {
		return nil, api.Errorf(api.Unavailable, "this replica cannot store the files: %v", err)
	}
	defer letGo()
	for _, id := range reader.Releases {
		if _, err := onLoop(ctx, s, func(done func(nothing, error)) { s.ground.AdmitCarried(carried.Cluster, id, empty(done)) }); err != nil {
			return nil, err
		}
	}
	return &body[nothing]{}, nil
}
