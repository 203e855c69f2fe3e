package container

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	oci "github.com/opencontainers/image-spec/specs-go/v1"

	"lodestar/internal/cluster/agent"
	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

func TestAContainersAddressFollowsItsService(t *testing.T) {
	r := newRig(t)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "rows") }))
	defer server.Close()
	r.containers.Publish(order.Service{App: "db", Addresses: []string{strings.TrimPrefix(server.URL, "http://")}})
	app := spec.App{Discover: []string{"db"}, Command: []string{"sh", "-c", "busybox wget -qO- http://$LODESTAR_SERVICE_DB/"}}
	exit := r.Exit(r.Start(agent.Instance{App: "web", Spec: app, Env: map[string]string{"LODESTAR_SERVICE_DB": "127.0.0.1:0"}}, r.image(oci.ImageConfig{})))
	if exit.Problem != "" || r.Log("web") != "rows" {
		t.Errorf("got %q and %+v", r.Log("web"), exit)
	}
}
