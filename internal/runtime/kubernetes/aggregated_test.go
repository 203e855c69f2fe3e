package kubernetes

import (
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"lodestar/internal/cluster/agent"
	it "lodestar/internal/content/image/imagetest"
	"lodestar/internal/platform/knownbug"
	"lodestar/internal/runtime/kube"
)

func TestKnownBugAnAggregatedAPIThatIsDownEndsARevertAsAnOutageWould(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case strings.HasPrefix(r.URL.Path, "/apis/a.example/"):
			http.Error(w, "service unavailable", http.StatusServiceUnavailable)
		case r.URL.Path == "/api/v1":
			fmt.Fprint(w, `{"kind": "APIResourceList", "resources": [{"name": "configmaps", "kind": "ConfigMap", "namespaced": true}]}`)
		default:
			http.Error(w, `{"kind": "Status", "details": {"name": "lodestar.web"}}`, http.StatusNotFound)
		}
	}))
	defer server.Close()
	authority := base64.StdEncoding.EncodeToString(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
	config := fmt.Appendf(nil, `{current-context: a, contexts: [{name: a, context: {cluster: a, user: a}}], users: [{name: a, user: {token: a}}],
  clusters: [{name: a, cluster: {server: '%s', certificate-authority-data: %s}}]}`, server.URL, authority)
	r := &Runtime{client: kube.NewClient(filepath.Join(it.Files{"config": config}.Write(t.TempDir()), "config"))}
	in := newInstance(r, agent.Instance{App: "web"}, io.Discard)
	in.change.Event = rollback
	if _, err := loadInventory(t.Context(), in.client, in.App); err != nil {
		t.Fatal(err)
	}
	objects := []kube.Object{{"apiVersion": "a.example/v1", "kind": "Pool", "metadata": map[string]any{"name": "p"}}}
	err := in.tolerate(in.place(t.Context(), &objects, 0))
	knownbug.Shows(t, func() error {
		if errors.Is(err, kube.ErrUnavailable) {
			return fmt.Errorf("the revert ends before it has applied any workload: %w", err)
		}
		return nil
	})
}
