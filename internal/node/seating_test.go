package node

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/ground/server"
)

func TestAStandbyVouchesForNoUpload(t *testing.T) {
	t.Parallel()
	standby := httptest.NewServer(standbyRoutes(3, http.NotFoundHandler()))
	defer standby.Close()
	uploaders := &server.Uploaders{Peers: server.Peers{Client: standby.Client(), Locate: func() []string { return []string{standby.URL} }}}
	if uploaders.Uploaded("ada", digest.Of([]byte("another's release"))) {
		t.Error("a deployer may name a release that it never uploaded")
	}
}
