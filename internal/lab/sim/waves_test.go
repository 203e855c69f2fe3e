package sim_test

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// marsPlan has Earth see an orbiter for half an hour twice a day, and the orbiter
// pass over three sites in turn every two hours.
func marsPlan() (plan string) {
	both := func(a, b int, start, length time.Duration, delay int) {
		for _, link := range [][2]int{{a, b}, {b, a}} {
			plan += fmt.Sprintf("a contact +%[1]d +%[2]d %[3]d %[4]d 100000\na range +%[1]d +%[2]d %[3]d %[4]d %[5]d\n",
				int(start.Seconds()), int((start + length).Seconds()), link[0], link[1], delay)
		}
	}
	for at := time.Duration(0); at < 4*24*time.Hour; at += 2 * time.Hour {
		if at%(12*time.Hour) == 0 {
			both(1, 2, at, 30*time.Minute, 750)
		}
		for site := range 3 {
			both(2, 3+site, at+time.Hour+time.Duration(site)*10*time.Minute, 8*time.Minute, 1)
		}
	}
	return plan
}

// playWaves deploys to a, then b, then c, and gives the time at which each first started it.
func playWaves(t *testing.T, more, ops, faults string, script sim.Script) map[string]time.Duration {
	t.Helper()
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml": `{ground: {node: 1}, relays: [{name: orbiter, node: 2, storage: 100MB}], clusters: [
  {name: a, node: 3, machines: 2, quota: 100MB}, {name: b, node: 4, machines: 2, quota: 100MB}, {name: c, node: 5, machines: 2, quota: 100MB}]}`,
		"scenario.yaml":  "{name: waves, seed: 1, duration: 48h, drain: 36h, rough: true, apps: [{name: web, size: 1000000, kind: binary, replicas: 2, preinstalled: [a, b, c]}]}",
		"contacts.ionrc": marsPlan(), "weather.yaml": "{links: [], outages: []}", "faults.jsonl": faults,
		"ops.jsonl": `{"at":"1m","operator":"o","op":"deploy","app":"web","version":1,"change":0.1,"clusters":["a","b","c"],"priority":"routine","waves":[["a"],["b"]]` + more + "}\n" + ops,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: script})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	began := map[string]time.Duration{"a": never, "b": never, "c": never}
	for _, event := range outcome.Events {
		if event.Kind == record.Start && event.Version == 1 {
			began[event.Cluster] = min(began[event.Cluster], time.Duration(event.T)*time.Second)
		}
	}
	t.Log(began)
	if began["b"] < began["a"] || began["c"] < began["b"] {
		t.Errorf("the waves began out of order: %v", began)
	}
	return began
}

const never = time.Duration(math.MaxInt64)

func TestWavesOpenWithinOnePassOfTheOrbiter(t *testing.T) {
	t.Parallel()
	if began := playWaves(t, "", "", "", sim.Script{Seed: 1}); began["c"]-began["a"] > 30*time.Minute {
		t.Errorf("the waves began at %v", began)
	}
}

func TestAFailedCanaryOpensNoWaveWhateverTheRelayDoes(t *testing.T) {
	t.Parallel()
	const rollback = `{"at":"40h","operator":"o","op":"rollback","app":"web","clusters":["a","b","c"],"priority":"urgent"}`
	tried := 0
	for seed := range uint64(4) {
		script := sim.Script{Seed: seed, Lies: []sim.Lie{{Relay: "orbiter", From: time.Duration(seed) * 35 * time.Minute, Until: 30 * time.Hour}}}
		if began := playWaves(t, `,"broken":true`, rollback, "", script); began["b"] != never {
			t.Errorf("seed %d: the waves began at %v", seed, began)
		} else if began["a"] != never {
			tried++
		}
	}
	if tried < 2 {
		t.Errorf("the release got past the relay to the canary in only %d runs", tried)
	}
}

func TestALyingRelayCostsWavesOnlyTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		script := sim.Script{Seed: seed, Lies: []sim.Lie{{Relay: "orbiter", From: time.Duration(seed) * 35 * time.Minute, Until: 20 * time.Hour}}}
		if began := playWaves(t, "", "", "", script); began["c"] == never {
			t.Errorf("seed %d: the waves began at %v", seed, began)
		}
	}
}

// The pause overtakes the intents at the orbiter.
func TestAPauseThatArrivesFirstHoldsTheGates(t *testing.T) {
	t.Parallel()
	if began := playWaves(t, `,"pausedAfter":"10m","pausedFor":"20h"`, "", "", sim.Script{Seed: 1}); began["a"] < 20*time.Hour || began["c"]-began["a"] > 30*time.Minute {
		t.Errorf("the waves began at %v", began)
	}
}

func TestWavesOutliveTheLossOfAClustersLog(t *testing.T) {
	t.Parallel()
	for _, lost := range []struct{ cluster, at string }{{"a", "62m"}, {"b", "69m"}, {"b", "73m"}, {"c", "90m"}} {
		var faults string
		for index := range 3 {
			faults += fmt.Sprintf(`{"at":%q,"fault":"wipe","target":"cluster/%s/controller/%d","for":"1m"}`+"\n", lost.at, lost.cluster, index)
		}
		if began := playWaves(t, "", "", faults, sim.Script{Seed: 1}); began["c"] == never {
			t.Errorf("with %v lost, the waves began at %v", lost, began)
		}
	}
}
