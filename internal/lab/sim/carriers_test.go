package sim_test

import (
	"fmt"
	"strings"
	"testing"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/message"
)

// chain is some shops on one carrier. Each has a link of 500 kB/s, and the apps till and maps of 10 MB.
type chain struct {
	shops      int
	hub, terms string
	// planned shops have contacts, and the others bearers.
	planned bool
	// In ops, ALL stands for every shop.
	ops, faults, drain string
}

func (c chain) play(t *testing.T) *sim.Outcome {
	t.Helper()
	hub := map[string]int{"ground": 1, "hub": 2}[c.hub]
	link := func(from, to, rate, delay int) string {
		return fmt.Sprintf("a contact +0 +200000 %d %d %d\na range +0 +200000 %[1]d %[2]d %[4]d\n", from, to, rate, delay)
	}
	var names, small, clusters, bearers []string
	contacts := link(1, 2, 1e7, 0) + link(2, 1, 1e7, 0)
	for i := range c.shops {
		way := fmt.Sprintf("bearers: [{name: sat, to: %s, carrier: ku}]", c.hub)
		if c.planned {
			way, contacts = "carrier: ku", contacts+link(hub, i+3, 500e3, 1)+link(i+3, hub, 30e3, 1)
		} else {
			bearers = append(bearers, fmt.Sprintf("{node: %d, name: sat, rate: 500000, delay: 0.3, loss: 0.005}", i+3))
		}
		names, small = append(names, fmt.Sprint("s", i)), append(small, fmt.Sprintf("s%d: 1", i))
		clusters = append(clusters, fmt.Sprintf("{name: s%d, node: %d, machines: 1, quota: 10GB, %s}", i, i+3, way))
	}
	list := func(items []string) string { return "[" + strings.Join(items, ", ") + "]" }
	app := "size: 10000000, kind: model, replicas: 1, preinstalled: " + list(names)
	files := scenario.Files{}
	for name, text := range map[string]string{
		"fleet.yaml": fmt.Sprintf("{ground: {node: 1}, carriers: [{name: ku, hub: %s, %s}], relays: [{name: hub, node: 2, storage: 10GB}], clusters: %s}", c.hub, c.terms, list(clusters)),
		"scenario.yaml": fmt.Sprintf("{name: chain, seed: 1, duration: 1h, drain: %s, rough: %v, small: {%s}, apps: [{name: till, %s}, {name: maps, %[4]s}]}",
			c.drain, c.faults != "", strings.Join(small, ", "), app),
		"contacts.ionrc": contacts, "weather.yaml": "bearers: " + list(bearers), "faults.jsonl": c.faults, "ops.jsonl": strings.ReplaceAll(c.ops, "ALL", list(names)),
	} {
		files[name] = []byte(text)
	}
	s, err := files.Parse("chain")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1}})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	return outcome
}

func deployOp(at, app string, change float64, clusters, priority string) string {
	return fmt.Sprintf("{at: %s, operator: o, op: deploy, app: %s, version: 1, change: %v, clusters: %s, priority: %s}\n", at, app, change, clusters, priority)
}

func onEachKindOfChain(t *testing.T, test func(*testing.T, chain)) {
	t.Parallel()
	for _, c := range []chain{{hub: "ground"}, {hub: "ground", planned: true}, {hub: "hub"}, {hub: "hub", planned: true}} {
		t.Run(fmt.Sprint(c.hub, "/planned=", c.planned), func(t *testing.T) {
			t.Parallel()
			c.shops, c.terms, c.drain = 20, "rate: 200kB/s", "1h"
			test(t, c)
		})
	}
}

func TestAFixToAllFillsItsCarrierAndIsForecastSo(t *testing.T) {
	onEachKindOfChain(t, func(t *testing.T, c chain) {
		c.ops = deployOp("5m", "till", 0.2, "ALL", "urgent")
		outcome := c.play(t)
		const needed = 20 * 2e6 / 200e3
		if wait := outcome.Wait(); wait.Max > 1.3*needed || wait.Max < needed || wait.Mean > 0.8*needed {
			t.Errorf("the bytes need %v s:\n%s", needed, outcome.Report())
		}
		for _, delay := range outcome.Delays {
			if foreseen := delay.ETA - delay.Op.At.Seconds(); foreseen < 0.9*needed || foreseen > 1.5*needed {
				t.Fatalf("the bytes need %v s, and %s was forecast after %.0f", needed, delay.Cluster, foreseen)
			}
		}
	})
}

func TestUrgentAndSmallWorkPassOtherSitesOnACarrier(t *testing.T) {
	onEachKindOfChain(t, func(t *testing.T, c chain) {
		c.ops = deployOp("5m", "maps", 0.8, "ALL", "routine") + deployOp("7m", "till", 0.2, "[s18]", "urgent") +
			strings.Replace(deployOp("9m", "till", 0.01, "[s18]", "routine"), "version: 1", "version: 2", 1)
		outcome := c.play(t)
		for _, pair := range outcome.Pairs {
			if pair.Op.App == "till" && pair.Wait() > 45 {
				t.Errorf("the %v deploy waited %.0f s", pair.Op.Priority, pair.Wait())
			}
		}
	})
}

func TestBulkGoesOnWhileOtherSitesFillItsCarrier(t *testing.T) {
	onEachKindOfChain(t, func(t *testing.T, c chain) {
		c.ops = deployOp("5m", "maps", 0.9, "[s1, s2, s3, s4, s5, s6, s7, s8, s9, s10, s11, s12, s13, s14, s15]", "urgent") + deployOp("6m", "till", 0.05, "[s0]", "bulk")
		outcome := c.play(t)
		if bulk, urgent := outcome.Lateness(message.Bulk).Max, outcome.Lateness(message.Urgent).Max; bulk > urgent/3 {
			t.Errorf("bulk waited %.0f s, and urgent work %.0f", bulk, urgent)
		}
	})
}

func TestACarriersBudgetIsKeptThroughFaultsAndGoesToWholeReleases(t *testing.T) {
	t.Parallel()
	fault := func(at, kind, target string) string {
		return fmt.Sprintf("{at: %s, fault: %s, target: %s, for: 10s}\n", at, kind, target)
	}
	for name, c := range map[string]chain{
		"calm":    {hub: "hub"},
		"leaders": {hub: "ground", faults: fault("10m8s", "kill", "ground/leader") + fault("10m40s", "power-off", "ground/leader") + fault("20m", "wipe", "ground/leader")},
		"killed":  {hub: "hub", faults: fault("10m8s", "power-off", "relay/hub") + fault("20m", "kill", "relay/hub")},
		"wiped":   {hub: "hub", faults: fault("10m15s", "wipe", "relay/hub") + fault("20m", "wipe", "relay/hub") + fault("30m", "stale-disk", "relay/hub")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.shops, c.terms, c.drain, c.ops = 8, "budget: 60MB/day", "50h", deployOp("10m", "till", 0.9, "ALL", "urgent")
			outcome := c.play(t)
			var billed int64
			for _, e := range outcome.Events {
				if e.Kind == record.Bill && e.T == 0 {
					billed += e.Bytes
				}
			}
			sameDay := 0
			for _, pair := range outcome.Pairs {
				if pair.Wait() < 3600 {
					sameDay++
				}
			}
			if billed > 60e6 || sameDay < 4 {
				t.Errorf("%d bytes brought %d of 8 their 9 MB on the first day", billed, sameDay)
			}
		})
	}
}

func TestAHubThatRestartsCountsNoByteOfACarriersBudgetTwice(t *testing.T) {
	t.Parallel()
	c := chain{shops: 8, hub: "hub", terms: "budget: 70MB/day", drain: "30h", faults: "{at: 30m, fault: kill, target: relay/hub, for: 10s}\n"}
	c.ops = deployOp("10m", "till", 0.4, "ALL", "urgent") + deployOp("40m", "maps", 0.2, "ALL", "urgent")
	for _, pair := range c.play(t).Pairs {
		if pair.Wait() > 3600 {
			t.Errorf("%+v waited for the next day, though all needed 48 MB of 70", pair)
		}
	}
}
