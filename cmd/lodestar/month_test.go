package main

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/node/config"
	"lodestar/internal/protocol/keys"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// month is a real ground with the fleet, the plan and the apps of deep-ops. It
// plays the clusters itself, by importing reports that it signs with their keys.
type month struct {
	*station
	scenario *scenario.Scenario
	client   *api.Client
	fleet    *config.Installation
	deploys  map[string]api.Submission
	reports  uint64
}

func newMonth(t *testing.T) *month {
	m := prepareMonth(t)
	m.foundGround()
	return m
}

// prepareMonth leaves the ground for the caller to start.
func prepareMonth(t *testing.T) *month {
	m, home := &month{scenario: must(scenario.Load("deep-ops")), deploys: map[string]api.Submission{}}, t.TempDir()
	text := fmt.Sprintf("ground: {node: %d, addresses: %s}\nrelays:\n", m.scenario.Fleet.Ground.Node, addresses())
	for _, r := range m.scenario.Fleet.Relays {
		text += fmt.Sprintf("- {name: %s, node: %d, storage: %d, addresses: [%s]}\n", r.Name, r.Node, r.Storage, loopback())
	}
	text += "clusters:\n"
	for _, c := range m.scenario.Fleet.Clusters {
		text += fmt.Sprintf("- {name: %s, node: %d, machines: 1, quota: %d, addresses: %s}\n", c.Name, c.Node, c.Quota, addresses())
	}
	write(t, filepath.Join(home, "fleet.yaml"), text)
	var plan strings.Builder
	for _, c := range m.scenario.Plan.Schedule().Contacts {
		window := fmt.Sprintf("+%.0f +%.0f %d %d", c.Start.Sub(scenario.Epoch).Seconds(), c.End.Sub(scenario.Epoch).Seconds(), c.From, c.To)
		fmt.Fprintf(&plan, "a contact %s %d\na range %s %.0f\n", window, c.Rate, window, c.Delay.Seconds())
	}
	write(t, filepath.Join(home, "contacts.ionrc"), plan.String())
	m.station = prepare(t, home, 1)
	m.client = m.station.client()
	m.fleet = readInstallation(m.dir)
	return m
}

// day submits the scenario's ops as deploys, of new bytes or only of a new spec.
func (m *month) day(ops []scenario.Op, newBytes bool) {
	var operators errgroup.Group
	operators.SetLimit(32)
	for _, op := range ops {
		if _, known := m.deploys[op.App]; !known || newBytes {
			m.deploys[op.App] = tinyDeploy(m.t, m.client, op.App, fmt.Sprint(op.App, op.Line, newBytes), op.Clusters...)
			continue
		}
		submission := m.deploys[op.App]
		submission.Targets.Clusters, submission.Message = op.Clusters, "a line about what changed, and why"
		operators.Go(func() error {
			_, err := m.client.Submit(m.t.Context(), submission)
			return err
		})
	}
	if err := operators.Wait(); err != nil {
		m.t.Fatal(err)
	}
}

// settle has every cluster report that it runs what is desired.
func (m *month) settle() { m.report(nil) }

// report is settle, with some clusters holding one more release each.
func (m *month) report(alsoHeld map[string]digest.Short) {
	m.reports++
	reports := map[string]*message.Report{}
	for _, cluster := range m.fleet.Fleet.Clusters {
		reports[cluster.Name] = &message.Report{Epoch: 1, Index: m.reports, Time: time.Now().Unix(), Machines: 200, PatchFormat: patch.Version}
		if release, ok := alsoHeld[cluster.Name]; ok {
			reports[cluster.Name].Held = []digest.Short{release}
		}
	}
	for _, row := range must(m.client.Status(m.t.Context(), api.Query{NoForecast: true})) {
		var desired digest.Sum
		must(0, desired.UnmarshalText([]byte(row.Desired.Release)))
		report, release := reports[row.Cluster], desired.Short()
		report.Apps = append(report.Apps, message.AppStatus{App: row.App, Generation: row.Desired.Generation, State: message.Running, Release: release})
		report.Held = append(report.Held, release)
	}
	var notices [][]byte
	for _, cluster := range m.fleet.Fleet.Clusters {
		notices = append(notices, message.Sign(message.Notice{
			Slot:  message.Slot{Kind: message.KindReport, From: cluster.Node, To: m.fleet.Fleet.Ground.Node},
			Stamp: message.Stamp{Epoch: 1, Count: m.reports}, Body: wire.Encode(reports[cluster.Name]),
		}, keys.NewRing(m.fleet.Authority.Private(cluster.Site), m.fleet.Charter)))
	}
	eventually(m.t, "the reports", func() bool {
		if err := m.client.Import(m.t.Context(), notices); err != nil {
			m.t.Fatal(err)
		}
		return !slices.ContainsFunc(must(m.client.Clusters(m.t.Context(), api.Targets{})), func(c api.Cluster) bool { return c.Pending > 0 })
	})
}

// reads is what an operator looks at, by how many of a hundred reads it makes up.
func (m *month) reads(ctx context.Context, c *api.Client, op scenario.Op) (name string, err error) {
	switch share := rand.N(100); {
	case share < 35:
		_, err = c.Status(ctx, api.Query{App: op.App})
		return "status APP", err
	case share < 45:
		_, err = c.Status(ctx, api.Query{Targets: api.Targets{Clusters: op.Clusters[:1]}})
		return "status --cluster", err
	case share < 50:
		_, err = c.Status(ctx, api.Query{})
		return "status", err
	case share < 65:
		_, err = c.History(ctx, op.App, api.Page{})
		return "history (a page)", err
	case share < 80:
		_, err = c.Explain(ctx, api.Query{App: op.App})
		return "explain", err
	case share < 88:
		_, err = c.Clusters(ctx, api.Targets{})
		return "clusters", err
	case share < 92:
		_, err = c.Contacts(ctx, "", 24*time.Hour)
		return "contacts", err
	case share < 96:
		_, err = c.Queue(ctx)
		return "queue", err
	}
	_, err = c.Audit(ctx, op.App, "", api.Page{Limit: 100})
	return "audit --app", err
}

// Each of 300 operators holds a watch, and reads every 3 s on average, while a
// deploy is saved every second: 40 times a day's rate.
func TestReadsWithAMonthOfHistory(t *testing.T) {
	measuring(t)
	const days, operators, pause, waiting = 30, 300, 3 * time.Second, 400
	m, began := newMonth(t), time.Now()
	ops := m.scenario.Ops
	for range days {
		m.day(ops, false)
		m.settle()
	}
	t.Logf("%d submissions in %v", days*len(ops), time.Since(began).Round(time.Second))
	m.day(ops[:waiting], true)

	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	var mu sync.Mutex
	var working sync.WaitGroup
	waits := map[string][]time.Duration{}
	for i := range operators {
		client := m.dial(true) // as the command line does
		working.Go(func() {
			_ = client.Watch(ctx, api.Query{App: ops[i].App}, func(api.Update) error { return nil })
		})
		working.Go(func() {
			for time.Sleep(pause); ctx.Err() == nil; time.Sleep(rand.N(2 * pause)) {
				asked := time.Now()
				name, err := m.reads(t.Context(), client, ops[rand.N(len(ops))])
				if err != nil {
					t.Error(name, err)
				}
				mu.Lock()
				waits[name], waits["all"] = append(waits[name], time.Since(asked)), append(waits["all"], time.Since(asked))
				mu.Unlock()
			}
		})
		time.Sleep(pause / operators)
	}
	for i := waiting; ctx.Err() == nil; i++ {
		m.day(ops[i:i+1], true)
		time.Sleep(time.Second)
	}
	working.Wait()
	for _, name := range slices.Sorted(maps.Keys(waits)) {
		list := slices.Sorted(slices.Values(waits[name]))
		p99 := percentile(list, 99)
		t.Logf("%-18s %5d reads, p50 %6.1f ms, p99 %6.1f ms", name, len(list), list[len(list)/2].Seconds()*1000, p99.Seconds()*1000)
		if p99 > 100*time.Millisecond {
			t.Fail()
		}
	}
}

// readInstallation has the keys and the fleet that init wrote, without the sites' addresses.
func readInstallation(dir string) *config.Installation {
	installed, authority := must(config.ReadCharter(dir)), must(config.ReadAuthority(filepath.Join(dir, "authority.key")))
	return &config.Installation{Dir: dir, Authority: authority, Fleet: installed.Fleet, Charter: installed.Charter}
}
