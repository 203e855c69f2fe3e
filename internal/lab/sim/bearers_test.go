package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/sim"
)

// voyage is a scenario in which each deploy, given as "APP PRIORITY AT", sends 4 MB to the ship.
type voyage struct {
	relays, bearers, plan, weather string
	deploys                        []string
	outboxes                       []sim.Outbox
	fetches                        []sim.Fetch
}

// play gives each app's time from its deploy until it ran.
func (v voyage) play(t *testing.T) (*sim.Outcome, map[string]time.Duration) {
	t.Helper()
	var apps []string
	var ops string
	for _, deploy := range v.deploys {
		words := strings.Fields(deploy)
		apps = append(apps, fmt.Sprintf("{name: %s, size: 4000000, kind: model, replicas: 1}", words[0]))
		ops += fmt.Sprintf(`{"at":%q,"operator":"a","op":"deploy","app":%q,"version":1,"change":1,"clusters":["ship"],"priority":%q}`+"\n", words[2], words[0], words[1])
	}
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     fmt.Sprintf("ground: {node: 1}\nrelays: [%s]\nclusters: [{name: ship, node: 3, machines: 1, quota: 100MB, bearers: [%s]}]\n", v.relays, v.bearers),
		"scenario.yaml":  fmt.Sprintf("{name: voyage, seed: 1, duration: 3h, drain: 60h, apps: [%s]}", strings.Join(apps, ", ")),
		"contacts.ionrc": v.plan, "weather.yaml": v.weather, "faults.jsonl": "", "ops.jsonl": ops,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	outcome, took := runScript(t, dir, sim.Script{Seed: 1, Outboxes: v.outboxes, Fetches: v.fetches}), map[string]time.Duration{}
	for _, pair := range outcome.Pairs {
		took[pair.Op.App] = time.Duration(pair.Done*float64(time.Second)) - pair.Op.At
	}
	return outcome, took
}

func expectBetween(t *testing.T, took map[string]time.Duration, app string, least, most time.Duration) {
	t.Helper()
	if took[app] < least || took[app] > most {
		t.Errorf("%s took %v, not from %v to %v", app, took[app], least, most)
	}
}

func alwaysOpen(rate int, a, b int) string {
	return fmt.Sprintf("a contact +0 +300000 %[2]d %[3]d %[1]d\na contact +0 +300000 %[3]d %[2]d %[1]d\na range +0 +300000 %[2]d %[3]d 0\na range +0 +300000 %[3]d %[2]d 0\n", rate, a, b)
}

const (
	aRelay     = "{name: hub, node: 2, storage: 100MB}"
	twoBearers = "bearers: [{node: 3, name: lte, rate: 1000000, delay: 0.03, down: [{start: 30m, end: %s}]}, {node: 3, name: sat, rate: 100000, delay: 0.4}]"
)

func TestRoutineWorkKeepsOffADearBearerForADay(t *testing.T) {
	t.Parallel()
	for _, hub := range []string{"ground", "hub"} {
		v := voyage{
			relays: aRelay, plan: alwaysOpen(1e7, 1, 2), deploys: []string{"early routine 10m", "maps routine 1h", "fix urgent 1h"},
			bearers: fmt.Sprintf("{name: lte, to: %s, via: wwan0}, {name: sat, to: %[1]s, via: eth2, cost: 6/MB}", hub),
		}
		v.weather = fmt.Sprintf(twoBearers, "5h")
		outcome, took := v.play(t)
		expectBetween(t, took, "fix", 0, 2*time.Minute)
		expectBetween(t, took, "maps", 4*time.Hour, 4*time.Hour+2*time.Minute)
		if outcome.PaidBytes < 4e6 || outcome.PaidBytes > 5e6 || outcome.Lateness(1).Max > 120 {
			t.Errorf("by the %s:\n%s", hub, outcome.Report())
		}

		v.weather = fmt.Sprintf(twoBearers, "100h")
		_, took = v.play(t)
		expectBetween(t, took, "maps", 23*time.Hour, 24*time.Hour)

		v.bearers = strings.Replace(v.bearers, "cost:", "carries: all, cost:", 1)
		_, took = v.play(t)
		expectBetween(t, took, "maps", 0, 3*time.Minute)
	}
}

func TestWorkThatDoesNotFitABudgetWaitsWhole(t *testing.T) {
	t.Parallel()
	outcome, took := voyage{
		bearers: "{name: sat, cost: 1/MB, budget: 7MB/day}", weather: "bearers: [{node: 3, name: sat, rate: 100000, delay: 0.4}]",
		deploys: []string{"first routine 10m", "second routine 1h"},
	}.play(t)
	expectBetween(t, took, "first", 0, 2*time.Minute)
	expectBetween(t, took, "second", 23*time.Hour, 23*time.Hour+5*time.Minute)
	if outcome.PaidBytes > 9.5e6 {
		t.Error(outcome.Report())
	}
}

func TestOfWorkThatDoesNotFitABudgetTogetherOneCrossesWhole(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"second routine 10m15s", "second bulk 10m15s"} {
		_, took := voyage{
			bearers: "{name: sat, cost: 1/MB, budget: 7MB/day}", weather: "bearers: [{node: 3, name: sat, rate: 100000, delay: 0.4}]",
			deploys: []string{"first bulk 10m", second},
		}.play(t)
		expectBetween(t, took, "first", 0, 2*time.Minute)
		expectBetween(t, took, "second", 23*time.Hour, 24*time.Hour)
	}
}

func TestABearerStandsInForARadioBetweenItsWindows(t *testing.T) {
	t.Parallel()
	_, took := voyage{
		bearers: "{name: sat, cost: 6/MB}", weather: "bearers: [{node: 3, name: sat, rate: 100000, delay: 0.4}]",
		plan:    "a contact +7200 +7800 1 3 250000\na contact +7200 +7800 3 1 32000\na range +0 +300000 1 3 3\n",
		deploys: []string{"maps routine 1h", "fix urgent 1h"},
	}.play(t)
	expectBetween(t, took, "fix", 0, 2*time.Minute)
	expectBetween(t, took, "maps", time.Hour, time.Hour+2*time.Minute)
}

func TestUrgentWorkGoesRoundASilentRelayWithinMinutes(t *testing.T) {
	t.Parallel()
	const onIP = "ip: [{node: 1}, {node: 2}, {node: 3}, {node: 4}]\n"
	// By radio, only what goes unacknowledged shows that a link is dead.
	for network, most := range map[string]time.Duration{onIP: 2 * time.Minute, "": 6 * time.Minute} {
		for _, cut := range []string{"{from: 1, to: 2, %[1]s}, {from: 2, to: 1, %[1]s}", "{from: 2, to: 3, %[1]s}, {from: 3, to: 2, %[1]s}"} {
			_, took := voyage{
				relays:  aRelay + ", {name: dear, node: 4, storage: 100MB}",
				plan:    alwaysOpen(1e6, 1, 2) + alwaysOpen(1e6, 2, 3) + alwaysOpen(1e5, 1, 4) + alwaysOpen(1e6, 4, 3) + "#metered 1 4\n#metered 4 1\n",
				weather: network + "outages: [" + fmt.Sprintf(cut, "start: 1h, end: 3h") + "]", deploys: []string{"maps routine 1h", "fix urgent 1h"},
			}.play(t)
			expectBetween(t, took, "fix", 0, most)
			expectBetween(t, took, "maps", 2*time.Hour, 2*time.Hour+30*time.Minute)
		}
	}
}

func TestAStandbyIsWokenForWorkThatTheBetterBearerRefuses(t *testing.T) {
	t.Parallel()
	for _, hub := range []string{"ground", "hub"} {
		for _, terms := range []string{"budget: 3MB/month", "carries: urgent"} {
			_, took := voyage{
				relays: aRelay, plan: alwaysOpen(1e7, 1, 2), weather: fmt.Sprintf(twoBearers, "31m"), deploys: []string{"fix urgent 1h", "maps routine 2h"},
				bearers: fmt.Sprintf("{name: lte, to: %s, via: wwan0, %s}, {name: sat, to: %[1]s, via: eth2, standby: true}", hub, terms),
			}.play(t)
			expectBetween(t, took, "fix", time.Second, 2*time.Minute)
			expectBetween(t, took, "maps", time.Second, 2*time.Minute)
		}
	}
}

func TestAnOutboxLeavesHalfOfABudgetAndKeepsOffADearBearer(t *testing.T) {
	t.Parallel()
	backlog := []sim.Outbox{{Cluster: "ship", Name: "science", Drops: []sim.Drop{{At: 40 * time.Minute, Files: 1, Size: 12_000_000}}}}
	_, took := voyage{
		bearers: "{name: sat, budget: 14MB/day}", weather: "bearers: [{node: 3, name: sat, rate: 100000, delay: 0.4}]",
		deploys: []string{"fix urgent 2h"}, outboxes: backlog,
	}.play(t)
	expectBetween(t, took, "fix", 0, 2*time.Minute)

	outcome, _ := voyage{
		bearers: "{name: lte, via: wwan0}, {name: sat, via: eth2, cost: 6/MB}", weather: fmt.Sprintf(twoBearers, "5h"),
		deploys: []string{"early routine 10m"}, outboxes: backlog,
	}.play(t)
	if outcome.PaidBytes > 500_000 {
		t.Error(outcome.Report())
	}
}

func TestAnOutboxKeepsOffARelaysDearBearerWhileItsOwnIsFree(t *testing.T) {
	t.Parallel()
	const sat = "{node: 2, name: sat, rate: 100000, delay: 0.4}"
	for _, v := range []voyage{
		{bearers: "{name: lte}", weather: "bearers: [{node: 3, name: lte, rate: 100000, delay: 0.03}, " + sat + "]"},
		{plan: alwaysOpen(1e5, 1, 3), weather: "bearers: [" + sat + "]"},
	} {
		v.relays, v.plan = "{name: hub, node: 2, storage: 100MB, bearers: [{name: sat, cost: 6/MB}]}", v.plan+alwaysOpen(1e7, 2, 3)
		v.deploys = []string{"early routine 10m"}
		v.outboxes = []sim.Outbox{{Cluster: "ship", Name: "science", Drops: []sim.Drop{{At: 40 * time.Minute, Files: 1, Size: 12_000_000}}}}
		if outcome, _ := v.play(t); outcome.PaidBytes > 1e6 {
			t.Error(outcome.Report())
		}
	}
}

func TestAFetchLeavesAQuarterOfABudget(t *testing.T) {
	t.Parallel()
	_, took := voyage{
		bearers: "{name: sat, budget: 30MB/day}", weather: "bearers: [{node: 3, name: sat, rate: 100000, delay: 0.4}]",
		deploys: []string{"radar routine 10m", "fix urgent 2h"}, fetches: []sim.Fetch{{At: 40 * time.Minute, Cluster: "ship", App: "radar", Size: 30_000_000}},
	}.play(t)
	expectBetween(t, took, "fix", 0, 2*time.Minute)
}
