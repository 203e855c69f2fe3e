package sim_test

import (
	"strings"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

func TestStatusAndLogbookTakeThreeKilobytesADayForAMachineWithFourApps(t *testing.T) {
	t.Parallel()
	var apps []string
	for _, name := range []string{"till", "stock", "signs", "loyalty"} {
		apps = append(apps, "{name: "+name+", size: 10000, kind: binary, replicas: 50, preinstalled: [a]}")
	}
	files := scenario.Files{}
	for name, text := range map[string]string{
		"fleet.yaml":     "{ground: {node: 1}, clusters: [{name: a, node: 3, machines: 50, quota: 10GB}]}",
		"scenario.yaml":  "{name: idle, seed: 1, duration: 24h, drain: 1h, samples: true, apps: [" + strings.Join(apps, ", ") + "]}",
		"contacts.ionrc": "a contact +0 +200000 1 3 100000\na range +0 +200000 1 3 3\na contact +0 +200000 3 1 100000\na range +0 +200000 3 1 3\n",
		"weather.yaml":   "{}", "faults.jsonl": "",
		"ops.jsonl": "{at: 23h55m, operator: o, op: deploy, app: till, version: 1, change: 0.1, clusters: [a], priority: routine}",
	} {
		files[name] = []byte(text)
	}
	s, err := files.Parse("idle")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1}})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil || outcome.ReturnBytes > 3000 || outcome.ReturnBytes < 1000 {
		t.Error(outcome.Report())
	}
}
