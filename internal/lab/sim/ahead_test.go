package sim_test

import (
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// promotionLateness is in minutes. The release's 70 MB need two passes of the orbiter.
func promotionLateness(t *testing.T, never ...string) float64 {
	t.Helper()
	return latenessOnB(t, `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 0.7, clusters: [a], priority: routine}
{at: 11h, operator: o, op: deploy, app: web, version: 2, change: 0, clusters: [b], priority: routine}`, "", never...)
}

func latenessOnB(t *testing.T, ops, offers string, never ...string) float64 {
	t.Helper()
	files := scenario.Files{}
	for name, text := range map[string]string{
		"fleet.yaml": `{ground: {node: 1}, relays: [{name: orbiter, node: 2, storage: 500MB}], clusters: [
  {name: a, node: 3, machines: 1, quota: 1GB}, {name: b, node: 4, machines: 1, quota: 1GB}, {name: c, node: 5, machines: 1, quota: 1GB}]}`,
		"scenario.yaml":  "{name: ahead, seed: 1, duration: 24h, drain: 24h, apps: [{name: web, size: 100000000, kind: model, replicas: 1, preinstalled: [a, b]}]}",
		"contacts.ionrc": marsPlan(), "weather.yaml": "{links: [], outages: []}",
		"faults.jsonl": `{at: 6h, fault: kill, target: ground/leader, for: 10m}`,
		"ops.jsonl":    ops, "offers.jsonl": offers,
	} {
		files[name] = []byte(text)
	}
	s, err := files.Parse("ahead")
	if err != nil {
		t.Fatal(err)
	}
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1, NeverAhead: never}})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil {
		t.Fatal(outcome.Report())
	}
	for _, delay := range outcome.Delays {
		if delay.Cluster == "b" {
			return delay.Lateness() / 60
		}
	}
	t.Fatal("b was not deployed to")
	return 0
}

func TestAPromotedReleaseIsThereAlreadyUnlessThatIsTurnedOff(t *testing.T) {
	t.Parallel()
	if late := promotionLateness(t); late > 5 {
		t.Errorf("it ran %.0f minutes late", late)
	}
	for _, never := range []string{"web", "b"} {
		if late := promotionLateness(t, never); late < 100 {
			t.Errorf("with sendAhead: never for %s, it ran only %.0f minutes late", never, late)
		}
	}
}

func TestABuildThatWasSentAheadIsThereAlreadyThoughItFitsNoWindow(t *testing.T) {
	t.Parallel()
	const deploy = `{at: 11h, operator: o, op: deploy, app: web, version: 1, change: 0.7, clusters: [b], priority: routine}`
	const build = `{"At": 60, "App": "web", "Version": 1, "Clusters": ["b"]}` + "\n"
	if late := latenessOnB(t, deploy, build); late > 5 {
		t.Errorf("it ran %.0f minutes late", late)
	}
	if late := latenessOnB(t, deploy, build+`{"At": 120, "App": "web", "Version": 1, "Clusters": ["b"], "Withdraw": true}`); late < 100 {
		t.Errorf("once withdrawn, it ran only %.0f minutes late", late)
	}
}
