package main

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"lodestar/api"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/keys"
)

func TestBuildersAreAddedToARunningFleetAndMayDie(t *testing.T) {
	t.Parallel()
	// The cluster's window is far off, so patches get the best effort, and take long enough to be handed out.
	home := t.TempDir()
	write(t, filepath.Join(home, "contacts.ionrc"), "a contact +800000 +864000 1 3 1000\na contact +800000 +864000 3 1 1000\na range +0 +864000 1 3 0\n")
	file := write(t, filepath.Join(home, "fleet.yaml"), fmt.Sprintf(
		"ground: {node: 1, addresses: %s}\nclusters: [{name: mars, node: 3, machines: 1, quota: 100MB, addresses: %s}]\n", addresses(), addresses()))
	s := install(t, home, 100)
	write(t, file, string(must(os.ReadFile(file)))+fmt.Sprintf("builders: [%s]\n", loopback()))
	s.init()
	builder := start(t, s.env, "builder", "--config", s.config("builder/0"))
	s.run("fleet apply "+s.dir, 0, "builders")
	client := s.client()
	up := func() bool {
		builders, _ := client.Builders(t.Context())
		return len(builders.Computers) == 4 && !slices.ContainsFunc(builders.Computers, func(c api.Builder) bool { return !c.Up })
	}
	eventually(t, "every computer is up", up)
	s.shows("builders", "builder/0", "No patch waits")

	// Its keys sign nothing, and no replica lets it in.
	secrets := must(s.node("builder/0").Secrets())
	if secrets.Site.Node != 0 || len(secrets.Site.Signing) > 0 || !secrets.AdminToken.IsZero() {
		t.Error("it has the ground's keys")
	}
	get := func(secure *tls.Config, url string) error {
		request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil))
		response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}).Do(request)
		if err == nil {
			response.Body.Close()
		}
		return err
	}
	replica := "https://" + s.node("ground/0").Listen.Plus(config.ContentPort).String()
	member := must(must(s.node("ground/1").Secrets()).Identity.MutualTLS())
	if own, others := get(must(secrets.Identity.MutualTLS()), replica), get(member, replica); own == nil || others != nil {
		t.Errorf("a replica answered it with %v, and another replica with %v", own, others)
	}
	address := "https://" + s.node("builder/0").Listen.String()
	if get(member, address) == nil {
		t.Error("a replica took it for a member")
	}
	if get(&tls.Config{RootCAs: member.RootCAs, ServerName: keys.BuilderName, MinVersion: tls.VersionTLS13}, address) == nil {
		t.Error("it answered a stranger")
	}

	deploy := func(app string) {
		text := make([]byte, 0, 500_000)
		for len(text) < cap(text)-10 {
			text = fmt.Appendf(text, "word%d ", rand.N(1000))
		}
		tinyDeploy(t, client, app, string(text), "mars")
	}
	made := func(app string) func() bool {
		return func() bool { return !must(client.Explain(t.Context(), api.Query{App: app}))[0].Forecast.Estimated }
	}
	deploy("first")
	eventually(t, "the builder has made a patch", func() bool { return s.metric("lodestar_builder_patches_made_total", "builder/0") > 0 })
	eventually(t, "it is recorded", made("first"))
	deploy("second")
	builder.kill()
	eventually(t, "the other is made too", made("second"))
	s.shows("alerts", "builder-down", "builder/0")
	duty := newMailbox(t, "")
	s.run("alerts webhook add --kind builder-down "+duty.URL, 0)
	duty.gets("builder-down")
	s.killGround(s.leader())
	s.run("token create proof-of-a-leader --role viewer", 0)
	s.run("alerts", 0, "builder-down")
}
