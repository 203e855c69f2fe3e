package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
)

// proxyTo is an HTTP proxy that knows only some names, as on a ship with no DNS.
func proxyTo(t *testing.T, names map[string]string) string {
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		far, err := net.Dial("tcp", names[r.Host])
		if err != nil {
			http.Error(w, err.Error(), http.StatusBadGateway)
			return
		}
		defer far.Close()
		near, buffered, _ := http.NewResponseController(w).Hijack()
		defer near.Close()
		fmt.Fprint(near, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(far, buffered); far.Close() }()
		_, _ = io.Copy(near, far)
	}))
	t.Cleanup(proxy.Close)
	return proxy.URL
}

// noisyApp is an app file whose artifact has so many bytes that no patch can shrink.
func noisyApp(t *testing.T, name string, size int64) string {
	dir := t.TempDir()
	noise := must(io.ReadAll(io.LimitReader(rand.NewChaCha8([32]byte{name[0]}), size)))
	write(t, filepath.Join(dir, "files", "data"), string(noise))
	return write(t, filepath.Join(dir, "app.yaml"),
		"metadata: {name: "+name+"}\nspec: {artifact: files, command: [sleep, '600'], rollout: {minHealthy: 200ms, deadline: 100h}}\n")
}

// The free bearer's modem is missing. The dear one passes no UDP, and reaches the ground only through its proxy.
func TestAShipLivesOnADearBearerThroughAProxy(t *testing.T) {
	t.Parallel()
	home, names := t.TempDir(), map[string]string{}
	var ground, public []string
	for range 3 {
		ground, public = append(ground, loopback()), append(public, loopback()+":443")
		names[public[len(public)-1]] = ground[len(ground)-1] + ":7400"
	}
	write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(`ground: {node: 1, addresses: [%s], public: ["%s"]}
clusters:
  - name: moon
    node: 2
    machines: 1
    quota: 100MB
    addresses: %s
    bearers:
      - {name: lte, via: nosuch0}
      - {name: certus, via: 127.0.0.1, proxy: %q, standby: true, cost: 6/MB, budget: 4MB/month}
`, strings.Join(ground, ", "), strings.Join(public, `", "`), addresses(), proxyTo(t, names)))
	s := install(t, home, 30)
	s.startMoon()
	s.shows("links moon", "lte", "down", "certus", "tls", "urgent", "of 4 MB this month")
	s.shows("alerts", "link-down", "moon/bearer/lte")

	maps := noisyApp(t, "maps", 1e6)
	s.run("deploy --cluster moon --dry-run --priority urgent -f "+maps, 0, "should cost 6.", "over certus")
	s.run("deploy --cluster moon -f "+maps, 0, "it waits for lte; over certus, 1", "would cost 6.")
	s.run("deploy --cluster moon --priority urgent -f "+noisyApp(t, "fix", 3e6), 0)
	s.run("wait fix", 0)
	s.shows("explain maps", "it waits for lte")
	s.shows("alerts", "budget", "moon/bearer/certus", "of its 4 MB for the month")

	s.as("guest", "deployer").run("links spend moon certus 2MB", 3)
	s.run("links spend moon lte 2MB", 3, "takes all work already")
	s.run("links spend moon certus 2MB --app mpas", 2, "no app named")
	s.run("links spend moon certus 2MB --app maps", 0, "at a cost of up to 12", "is 6 MB this month")
	s.run("wait maps", 0)
	s.run("audit", 0, "spend 2 MB on certus for maps")
	if budget := s.metric("lodestar_bearer_budget_bytes", three("ground")...); budget != 6e6 {
		t.Errorf("the metrics give a budget of %v", budget)
	}

	t.Run("in the console", func(t *testing.T) {
		s := s.with()
		s.t = t
		b := s.console()
		b.sees("Open now to moon, ")
		b.visit("cluster?name=moon")
		b.sees("certus", "tls", "of 6 MB this month")
		b.press("Spend…")
		b.sees("A megabyte costs 6.00")
		b.confirm("Spend")
		b.sees("of 16 MB this month")
	})
}
