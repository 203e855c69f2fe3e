package server

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/ground"
	"lodestar/internal/protocol/message"
)

// Media is what carried media are loaded from, and their reports handed to.
type Media struct {
	Gather func(ctx context.Context, site string) (media.Label, error)
	Inject func(ctx context.Context, notices [][]byte) error
	Load   func(ctx context.Context, w io.Writer, label media.Label) error
	// Releases are those that a mirror copies.
	Releases media.Source
	// Unseal and Unload take in the crates that were carried from a cluster.
	Unseal media.Unseal
	Unload func(file *media.Reader) (letGo func(), err error)
}

type export struct {
	Cluster        string `query:"cluster" required:"true"`
	JourneySeconds int64  `query:"journeySeconds" minimum:"0" maximum:"315360000"`
}

func (s *Server) addMedia() {
	huma.Register(s.api, huma.Operation{OperationID: "export", Method: http.MethodPost, Path: "/v1/exports", Summary: "A media file with what a cluster lacks"}, s.export)
	huma.Register(s.api, huma.Operation{
		OperationID: "import", Method: http.MethodPost, Path: "/v1/imports", Summary: "Take in the notices carried from a cluster",
		MaxBodyBytes: 16 * maxBody, BodyReadTimeout: time.Minute,
	}, s.importNotices)
}

func (s *Server) export(ctx context.Context, in *export) (*huma.StreamResponse, error) {
	caller := callerOf(ctx)
	if !caller.May(api.Deployer, "", in.Cluster) {
		return nil, api.Errorf(api.Forbidden, "%s is not a deployer on %s", caller.Name, in.Cluster)
	}
	cargo, err := onLoop(ctx, s, func(done func(ground.Cargo, error)) {
		s.ground.Export(caller, in.Cluster, time.Duration(in.JourneySeconds)*time.Second, done)
	})
	if err != nil {
		return nil, err
	}
	// The links must not go on waiting for a file that was never whole.
	callOff := func() {
		if in.JourneySeconds > 0 {
			s.config.Loop.Post(func() { s.ground.Export(caller, in.Cluster, 0, func(ground.Cargo, error) {}) })
		}
	}
	label, err := s.config.Media.Gather(ctx, in.Cluster)
	if err != nil {
		callOff()
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	// The cargo has the intents that this caller may see.
	label.Notices = slices.DeleteFunc(label.Notices, func(signed []byte) bool { return !mayCarry(caller, in.Cluster, signed) })
	label.Notices, label.Releases = append(label.Notices, cargo.Notices...), cargo.Releases
	// A release that is lost at both ends must not keep its replacement from the cluster.
	for _, lost := range cargo.Lost {
		if err := s.config.Media.Load(ctx, io.Discard, media.Label{Releases: []digest.Sum{lost}}); err != nil {
			s.config.Loop.Log().Warn("an export leaves out a release that the cluster has lost", "cluster", in.Cluster, "release", lost.Short(), "error", err)
			label.Releases = slices.DeleteFunc(label.Releases, func(id digest.Sum) bool { return id == lost })
		}
	}
	if cargo.Seal != nil {
		if err := label.Encrypt(cargo.Seal); err != nil {
			callOff()
			return nil, api.Errorf(api.Unavailable, "%v", err)
		}
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		response.SetHeader("Content-Type", "application/octet-stream")
		// The client checks the file, and so notices one that stops short.
		if err := s.config.Media.Load(ctx, response.BodyWriter(), label); err != nil {
			s.config.Loop.Log().Warn("an export failed", "cluster", in.Cluster, "error", err)
			callOff()
		}
	}}, nil
}

// mayCarry reports whether one of the notices that wait for a cluster belongs in a caller's export.
func mayCarry(caller api.Caller, cluster string, signed []byte) bool {
	switch notice, _ := message.ParseNotice(signed); notice.Slot.Kind {
	case message.KindCharter, message.KindMembers, message.KindPlan, message.KindReceipt, message.KindCrateReceipt:
		return true
	case message.KindEpoch:
		// It has a spec of every app on the cluster.
		return len(notice.Body) == 0 || caller.MayAll(api.Viewer, cluster)
	default:
		return false
	}
}

// importNotices needs no role: a notice proves itself, as one from a relay must.
func (s *Server) importNotices(ctx context.Context, in *body[[][]byte]) (*body[nothing], error) {
	if err := s.config.Media.Inject(ctx, in.Body); errors.Is(err, media.ErrRefused) {
		return nil, api.Errorf(api.Invalid, "%v", err)
	} else if err != nil {
		return nil, api.Errorf(api.Unavailable, "%v", err)
	}
	return &body[nothing]{}, nil
}
