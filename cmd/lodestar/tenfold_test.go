package main

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/protocol/message"
)

// grown is a ground with the sites of deep-ops. For each unit of scale it has 200 apps of
// ten generations on three clusters, of which 20 have a release waiting, 200 more
// generations of app-0, 100 one-offs and ten tokens.
type grown struct {
	*month
	deploy  api.Submission
	cluster string
	home    string
	round   int
}

func newGrown(t *testing.T, scale int) *grown {
	g := &grown{month: newMonth(t), home: t.TempDir()}
	sites := g.scenario.Fleet.Clusters
	g.cluster = sites[0].Name
	of := func(app int, first api.Submission) api.Submission {
		first.App, first.Targets.Clusters = fmt.Sprint("app-", app), []string{sites[app%len(sites)].Name, sites[(app+1)%len(sites)].Name, sites[(app+2)%len(sites)].Name}
		return first
	}
	each := func(count int, do func(i int) error) {
		var operators errgroup.Group
		operators.SetLimit(32)
		for i := range count {
			operators.Go(func() error { return do(i) })
		}
		must(0, operators.Wait())
	}
	submit := func(submission api.Submission) error {
		_, err := g.client.Submit(t.Context(), submission)
		return err
	}
	first := tinyDeploy(t, g.client, "app-0", "first", g.cluster)
	g.deploy = of(0, first)
	for range 10 {
		each(200*scale, func(app int) error { return submit(of(app, first)) })
		each(20*scale, func(int) error { return submit(g.deploy) })
		g.settle()
	}
	for i := range 20 * scale {
		app := i * 10
		tinyDeploy(t, g.client, fmt.Sprint("app-", app), fmt.Sprint("second ", app), of(app, first).Targets.Clusters...)
	}
	each(100*scale, func(i int) error {
		one := of(i, first)
		_, err := g.client.Ask(t.Context(), api.OneOff{Action: "logs", App: one.App, Targets: api.Targets{Clusters: one.Targets.Clusters[:1]}})
		return err
	})
	each(10*scale, func(i int) error {
		_, err := g.client.CreateToken(t.Context(), fmt.Sprint("operator-", i), []api.Grant{{Role: api.Viewer}}, 0)
		return err
	})
	return g
}

type timedCall struct {
	name string
	call func()
}

// calls are in an order in which each can succeed, round after round.
func (g *grown) calls(ctx context.Context) []timedCall {
	c, app, on := g.client, api.Query{App: "app-0"}, api.Targets{Clusters: []string{g.cluster}}
	drain := func(file io.Reader) error { must(io.Copy(io.Discard, file)); return nil }
	var webhook api.Webhook
	calls := []timedCall{
		{"Submit", func() { must(c.Submit(ctx, g.deploy)) }},
		{"Status, one app", func() { must(c.Status(ctx, app)) }},
		{"Status, one cluster", func() { must(c.Status(ctx, api.Query{Targets: on})) }},
		{"Status, all", func() { must(c.Status(ctx, api.Query{})) }},
		{"Explain", func() { must(c.Explain(ctx, app)) }},
		{"Try", func() { must(c.Try(ctx, api.Trial{Submission: g.deploy})) }},
		{"Compare", func() { must(c.Compare(ctx, []api.Submission{g.deploy})) }},
		{"Steer", func() {
			must(c.Steer(ctx, api.Steering{App: "app-0", Verb: api.Reprioritise, Priority: new(message.Bulk)}))
		}},
		{"Claim", func() { must(0, c.Claim(ctx, []api.Claim{{App: "app-0", File: "app.yaml", Clusters: on.Clusters}})) }},
		{"Claims", func() { must(c.Claims(ctx)) }},
		{"Wanted", func() { must(c.Wanted(ctx, app, 0)) }},
		{"Apps", func() { must(c.Apps(ctx)) }},
		{"History, newest page", func() { must(c.History(ctx, "app-0", api.Page{Limit: 50})) }},
		{"History, oldest page", func() { must(c.History(ctx, "app-0", api.Page{From: 50, Limit: 50})) }},
		{"Audit, newest page", func() { must(c.Audit(ctx, "", "", api.Page{Limit: 100})) }},
		{"Audit, oldest page", func() { must(c.Audit(ctx, "", "", api.Page{From: 100, Limit: 100})) }},
		{"Audit, one app", func() { must(c.Audit(ctx, "app-7", "", api.Page{})) }},
		{"Audit, no match", func() { must(c.SearchAudit(ctx, "", "", "nothing", api.Page{})) }},
		{"Ask", func() { must(c.Ask(ctx, api.OneOff{Action: "restart", App: "app-0", Targets: on})) }},
		{"Requests", func() { must(c.Requests(ctx, "", api.Page{Limit: 50})) }},
		{"Requests, one app", func() { must(c.Requests(ctx, "app-7", api.Page{Limit: 50})) }},
		{"Alerts", func() { must(c.Alerts(ctx)) }},
		{"Clusters", func() { must(c.Clusters(ctx, api.Targets{})) }},
		{"Machines", func() { must(c.Machines(ctx, g.cluster)) }},
		{"Relays", func() { must(c.Relays(ctx)) }},
		{"Contacts", func() { must(c.Contacts(ctx, "", 24*time.Hour)) }},
		{"Queue", func() { must(c.Queue(ctx)) }},
		{"Levels", func() { must(c.Levels(ctx)) }},
		{"Replicas", func() { must(c.Replicas(ctx)) }},
		{"Caller", func() { must(c.Caller(ctx)) }},
		{"SignOn", func() { must(c.SignOn(ctx)) }},
		{"Tokens", func() { must(c.Tokens(ctx)) }},
		{"CreateToken", func() { must(c.CreateToken(ctx, "passing", []api.Grant{{Role: api.Viewer}}, 0)) }},
		{"RevokeToken", func() { must(0, c.RevokeToken(ctx, "passing")) }},
		{"AddWebhook", func() {
			var err error
			webhook, _, err = c.AddWebhook(ctx, "http://"+loopback())
			must(0, err)
		}},
		{"Webhooks", func() { must(c.Webhooks(ctx)) }},
		{"RemoveWebhook", func() { must(0, c.RemoveWebhook(ctx, webhook.ID)) }},
		{"Export", func() { must(0, c.Export(ctx, g.scenario.Fleet.Clusters[9].Name, time.Hour, drain)) }},
		{"Backup", func() {
			must(0, c.Backup(ctx, func(file io.Reader, _ api.Replica) error {
				return drain(file)
			}))
		}},
	}
	for _, line := range []string{
		"deploy -f FILE ON", "deploy -f FILE ON --dry-run", "apply -f FILE --dry-run", "rollout pause app-0 ON", "rollout resume app-0 ON",
		"queue promote app-0 ON --priority routine", "queue cancel app-0 ON", "rollback app-0 ON --to 1", "remove app-1 --cluster SECOND", "wait app-199",
		"restart app-0 ON", "logs app-0 ON", "fetch OWN dump --out HOME", "machines drain CLUSTER 0", "machines enlist CLUSTER 0", "requests", "requests 1",
		"status app-0", "status ON", "status", "explain app-0", "get app-0", "history app-0", "audit", "alerts", "alerts webhook list",
		"clusters", "machines CLUSTER", "relays", "contacts", "queue", "levels", "levels raise --all --dry-run", "replicas", "token list", "sso",
		"contacts apply PLAN --dry-run", "fleet apply DIR --dry-run", "version",
	} {
		calls = append(calls, timedCall{"lodestar " + line, func() {
			g.run(strings.NewReplacer("OWN", fmt.Sprintf("app-%d --cluster %s", g.round, g.scenario.Fleet.Clusters[g.round].Name),
				"ON", "--cluster "+g.cluster, "CLUSTER", g.cluster, "SECOND", g.scenario.Fleet.Clusters[1].Name, "HOME", g.home, "DIR", g.dir,
				"PLAN", filepath.Join(filepath.Dir(g.dir), "contacts.ionrc"), "FILE", filepath.Join(g.home, "app.yaml")).Replace(line), 0)
		}})
	}
	return calls
}

// A call that answers for all apps may take ten times as long on a fleet with ten
// times as many. The others should not notice.
func TestEveryCallOnATenfoldFleet(t *testing.T) {
	measuring(t)
	const rounds = 7
	fleets := []*grown{newGrown(t, 1), newGrown(t, 10)}
	calls := [][]timedCall{fleets[0].calls(t.Context()), fleets[1].calls(t.Context())}
	times := make([][2][]time.Duration, len(calls[0]))
	for round := range rounds {
		for size, g := range fleets {
			g.round = round + 2
			write(t, filepath.Join(g.home, "program", "file"), fmt.Sprint("round ", round))
			write(t, filepath.Join(g.home, "app.yaml"), "metadata: {name: app-0}\nspec: {artifact: program, command: [cat, file], targets: {clusters: ["+g.cluster+"]}}\n")
			for i, one := range calls[size] {
				began := time.Now()
				one.call()
				times[i][size] = append(times[i][size], time.Since(began))
			}
		}
	}
	for i, one := range calls[0] {
		median := func(size int) float64 { return slices.Sorted(slices.Values(times[i][size]))[rounds/2].Seconds() * 1000 }
		t.Logf("%-52s %7.1f ms %7.1f ms %5.1f times", one.name, median(0), median(1), median(1)/median(0))
		if median(1) > 1000 && one.name != "Backup" {
			t.Errorf("%s took over a second", one.name)
		}
	}
}
