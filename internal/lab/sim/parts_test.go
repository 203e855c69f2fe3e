package sim_test

import (
	"fmt"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// playOverTrunk installs 1 GB at 60 s, on two clusters behind a relay. It is saved at 82 s, and takes
// the ground's one core 32 s to make, a link 52 s to carry, and a machine 19 s to fetch and start.
func playOverTrunk(t *testing.T, faults string) *sim.Outcome {
	t.Helper()
	plan := ""
	for _, link := range []string{"1 2", "2 1", "2 3", "3 2", "2 4", "4 2"} {
		plan += fmt.Sprintf("a contact +0 +20000 %[1]s 20000000\na range +0 +20000 %[1]s 0\n", link)
	}
	files := scenario.Files{}
	for name, text := range map[string]string{
		"fleet.yaml": "{ground: {node: 1}, relays: [{name: r, node: 2, storage: 10GB}], " +
			"clusters: [{name: a, node: 3, machines: 1, quota: 10GB}, {name: b, node: 4, machines: 1, quota: 10GB}]}",
		"scenario.yaml":  "{name: parts, seed: 1, duration: 10m, drain: 1h, computers: {groundCores: 1}, apps: [{name: web, size: 1000000000, kind: binary, replicas: 1}]}",
		"contacts.ionrc": plan, "weather.yaml": "{links: [], outages: []}", "faults.jsonl": faults,
		"ops.jsonl": "{at: 1m, operator: o, op: deploy, app: web, version: 1, change: 1, clusters: [a, b]}",
	} {
		files[name] = []byte(text)
	}
	s, err := files.Parse("parts")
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

func TestALargePatchCrossesWhileItIsMade(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		faults string
		runsBy float64
	}{
		"in fair weather": {runsBy: 160},
		// The next leader makes it all again, and sends only what is lacking.
		"past the leader's death":   {`{"at":"110s","fault":"kill","target":"ground/leader","for":"5m"}`, 180},
		"past a controller's death": {`{"at":"110s","fault":"kill","target":"cluster/a/leader","for":"5s"}`, 165},
	} {
		outcome := playOverTrunk(t, c.faults)
		for _, delay := range outcome.Delays {
			if delay.Done > c.runsBy {
				t.Errorf("%s, it ran on %s at %.0f s", name, delay.Cluster, delay.Done)
			}
		}
		if len(outcome.Delays) != 2 || outcome.Traffic.Arrived > 3030e6 {
			t.Errorf("%s, three sites were sent %d bytes:\n%s", name, outcome.Traffic.Arrived, outcome.Report())
		}
	}
}
