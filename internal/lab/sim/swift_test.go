package sim_test

import (
	"fmt"
	"testing"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

func TestAnUrgentReleaseDoesNotWaitForTheDecodingOfEarlierOnes(t *testing.T) {
	t.Parallel()
	link := func(a, b, start, end int) string {
		return fmt.Sprintf("a contact +%[3]d +%[4]d %[1]d %[2]d 1000000\na contact +%[3]d +%[4]d %[2]d %[1]d 1000000\n", a, b, start, end)
	}
	trunk, later := link(1, 2, 0, 10000), link(1, 2, 40000, 50000)+link(2, 3, 40000, 50000)
	// The earlier release takes 30 s to cross, and over three minutes to decode. With a swift patch, 65 MB cross each link.
	for name, c := range map[string]struct {
		plan, weather string
		required      bool
		manyFiles     bool
		mostMB, late  float64
	}{
		"with room":            {plan: trunk + link(2, 3, 20000, 23000), mostMB: 180, late: 120},
		"past a required one":  {plan: trunk + link(2, 3, 20000, 23000), required: true, mostMB: 180, late: 120},
		"of many files":        {plan: trunk + link(2, 3, 20000, 23000), manyFiles: true, mostMB: 65, late: 400},
		"in a short window":    {plan: trunk + link(2, 3, 20000, 20090), mostMB: 65, late: 400},
		"on a paid trunk":      {plan: "#metered 1 2\n" + trunk + link(2, 3, 20000, 23000), mostMB: 65, late: 400},
		"as the trunk closes":  {plan: link(1, 2, 0, 7240) + link(2, 3, 20000, 23000), mostMB: 65, late: 400},
		"if the trunk is lost": {plan: trunk + link(2, 3, 20000, 23000), weather: "{from: 1, to: 2, start: 2h0m50s, end: 3h}", mostMB: 180, late: 400},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			kind, size := "binary", 120e6
			if c.manyFiles { // which the site's machines decode side by side
				kind, size = "image", 400e6
			}
			s, err := scenario.Files{
				"fleet.yaml":     []byte("{ground: {node: 1}, relays: [{name: r, node: 2, storage: 1GB}], clusters: [{name: a, node: 3, machines: 8, quota: 10GB}]}"),
				"scenario.yaml":  fmt.Appendf(nil, "{name: swift, seed: 1, duration: 3h, drain: 11h, apps: [{name: web, size: %.0f, kind: %s, replicas: 1, preinstalled: [a]}]}", size, kind),
				"contacts.ionrc": []byte("a range +0 +50000 1 2 1\na range +0 +50000 2 3 1\n" + c.plan + later),
				"weather.yaml":   []byte("{links: [], outages: [" + c.weather + "]}"), "faults.jsonl": nil,
				"ops.jsonl": fmt.Appendf(nil, `{at: 1m, operator: o, op: deploy, app: web, version: 1, change: %v, clusters: [a], required: %t}
{at: 2h, operator: o, op: deploy, app: web, version: 2, change: 0.001, clusters: [a], priority: urgent}`, 30e6/size, c.required),
			}.Parse("swift")
			if err != nil {
				t.Fatal(err)
			}
			outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1}})
			if err != nil {
				t.Fatal(err)
			}
			if outcome.Err() != nil || outcome.Delays[1].Lateness() > c.late || float64(outcome.Traffic.Arrived) > c.mostMB*1e6 {
				t.Error(outcome.Report())
			}
		})
	}
}
