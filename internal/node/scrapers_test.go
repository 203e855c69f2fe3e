package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/spec"
)

func scrapeStatus(hash digest.Sum, takesAny bool, from, token string) int {
	own := context.WithValue(context.Background(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.ParseIP("192.0.2.1"), Port: 7402})
	request, answer := httptest.NewRequestWithContext(own, http.MethodGet, "/metrics", nil), httptest.NewRecorder()
	request.RemoteAddr = net.JoinHostPort(from, "50000")
	request.Header.Set("Authorization", "Bearer "+token)
	forScrapers(hash, func() bool { return takesAny }, http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})).ServeHTTP(answer, request)
	return answer.Code
}

func TestEveryNewNodeShowsAnotherComputerItsMetricsOnlyForTheToken(t *testing.T) {
	fleet := config.OnLoopback(spec.Fleet{
		Ground:   spec.Site{Name: spec.GroundName, Node: 1},
		Relays:   []spec.Relay{{Site: spec.Site{Name: "hub", Node: 2}, Storage: 1e9}},
		Clusters: []spec.Cluster{{Site: spec.Site{Name: "ship", Node: 3}, Machines: 1, Quota: 1e9}},
	})
	installation, err := config.Open(t.TempDir(), fleet, new(contact.Plan).Encode())
	if err == nil {
		err = installation.Write(installation.Nodes())
	}
	if err != nil {
		t.Fatal(err)
	}
	token, err := os.ReadFile(filepath.Join(installation.Dir, config.MetricsTokenFile))
	if err != nil {
		t.Fatal(err)
	}
	for _, node := range installation.Nodes() {
		secrets, err := node.Secrets()
		if err != nil {
			t.Fatal(err)
		}
		for _, c := range []struct {
			from, token string
			want        int
		}{
			{"192.0.2.9", string(token), http.StatusOK},
			{"192.0.2.9", "", http.StatusUnauthorized},
			{"2001:db8::9", installation.Authority.AdminToken(), http.StatusUnauthorized},
			{"192.0.2.1", "", http.StatusOK},
			{"::1", "", http.StatusOK},
		} {
			if got := scrapeStatus(secrets.MetricsToken, true, c.from, c.token); got != c.want {
				t.Errorf("%s answers %s with %d, not %d", node.Target(), c.from, got, c.want)
			}
		}
	}
}

func TestANodeWithEarlierKeysKeepsItsScrapersUntilItsSiteIsRaised(t *testing.T) {
	for takesAny, want := range map[bool]int{true: http.StatusOK, false: http.StatusUnauthorized} {
		if got := scrapeStatus(digest.Sum{}, takesAny, "192.0.2.9", ""); got != want {
			t.Errorf("it answers %d, not %d", got, want)
		}
	}
}
