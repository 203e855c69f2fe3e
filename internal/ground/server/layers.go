package server

import (
	"io"
	"net/http"

	oci "github.com/opencontainers/go-digest"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/upload"
	"lodestar/internal/ground"
	"lodestar/internal/protocol/wire"
)

// serveLayers answers the digests of some layers with those that an app's releases have. Whoever knows a
// layer's chunks can deploy it, so to anyone who may not read those releases, the app seems to have none.
func (s *Server) serveLayers(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(io.LimitReader(r.Body, upload.MaxBody)) // one that is cut short cannot be decoded
	contents, err := wire.Decode[[]oci.Digest](body)
	if err != nil {
		refuse(w, api.Errorf(api.Invalid, "the body must be a CBOR list of layers' digests"))
		return
	}
	releases, err := onLoop(r.Context(), s, func(done func([]digest.Sum, error)) {
		done(ground.Readable(s.ground, callerOf(r.Context()), r.URL.Query().Get("app")), nil)
	})
	if err != nil {
		refuse(w, err)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	_, _ = w.Write(wire.Encode(s.config.Layers.Find(releases, contents))) // the asker has gone
}
