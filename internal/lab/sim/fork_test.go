package sim_test

import (
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/message"
)

// The upgrade's 200 MB take over half an hour, and each fix comes while they are crossing.
func TestFixesPassAnUpgradeWhichCrossesOnlyOnce(t *testing.T) {
	t.Parallel()
	files := scenario.Files{}
	for name, text := range map[string]string{
		"fleet.yaml":     "{ground: {node: 1}, clusters: [{name: a, node: 3, machines: 1, quota: 10GB}]}",
		"scenario.yaml":  "{name: fork, seed: 1, duration: 1h, drain: 3h, apps: [{name: web, size: 400000000, kind: model, replicas: 1, preinstalled: [a]}]}",
		"contacts.ionrc": "a contact +0 +20000 1 3 100000\na range +0 +20000 1 3 3\na contact +0 +20000 3 1 100000\na range +0 +20000 3 1 3\n",
		"weather.yaml":   "{links: [], outages: []}", "faults.jsonl": "",
		"ops.jsonl": `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 0.5, clusters: [a], priority: bulk}
{at: 12m, operator: o, op: deploy, app: web, version: 2, change: 0.0001, clusters: [a], priority: bulk, hotfix: true}
{at: 22m, operator: o, op: deploy, app: web, version: 3, change: 0.0001, clusters: [a], priority: bulk, hotfix: true}`,
	} {
		files[name] = []byte(text)
	}
	s, err := files.Parse("fork")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1}})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil || outcome.Traffic.Arrived > 205e6 {
		t.Fatal(outcome.Report())
	}
	fixes := 0
	for _, delay := range outcome.Delays {
		if delay.Op.Priority == message.Urgent && delay.Lateness() < 180 {
			fixes++
		}
	}
	if fixes != 2 {
		t.Errorf("%d fixes ran within three minutes:\n%s", fixes, outcome.Report())
	}
}
