package server

import (
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/ground"
)

type fetchOf struct {
	Request uint64 `query:"request" required:"true" minimum:"1"`
	Cluster string `query:"cluster" required:"true"`
}

func (s *Server) addDownloads() {
	huma.Register(s.api, huma.Operation{
		OperationID: "download", Method: http.MethodGet, Path: "/v1/downloads", Summary: "The file with which a cluster answered a fetch, gzipped",
	}, s.download)
	write(s, http.MethodPost, "/v1/discards", "discard", "End a fetch, and delete what has come of it", func(caller api.Caller, discard api.Discard, done func(nothing, error)) {
		s.ground.Discard(caller, discard, empty(done))
	})
}

func (s *Server) download(ctx context.Context, in *fetchOf) (*huma.StreamResponse, error) {
	send, err := onLoop(ctx, s, func(done func(ground.Download, error)) {
		s.ground.Download(callerOf(ctx), in.Request, in.Cluster, done)
	})
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", "application/gzip")
		// A gzip stream that stops short does not unpack, so the client notices.
		_ = send(response.BodyWriter())
	}}, nil
}
