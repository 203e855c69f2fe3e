package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// winter has a cluster with two windows a day fall silent from its second day to its last, while
// a busy app and a quiet one go on changing. An urgent fix is saved just before it returns.
func winter(t *testing.T, days int, planned bool, outages ...[2]int) *sim.Outcome {
	t.Helper()
	const day = 24 * time.Hour
	end := time.Duration(days) * day
	var plan, ops, weather strings.Builder
	for start := time.Hour; start < end+5*day; start += day / 2 {
		for i, link := range []string{"1 2", "2 1", "2 3", "3 2"} {
			if opens := int(start.Seconds()) + i/2*1800; i < 2 || !planned || start < day || start > end {
				fmt.Fprintf(&plan, "a contact +%[1]d +%[2]d %[3]s 100000\na range +%[1]d +%[2]d %[3]s 3\n", opens, opens+1200, link)
			}
		}
	}
	for _, link := range outages {
		fmt.Fprintf(&weather, "{from: %d, to: %d, start: %v, end: %v},", link[0], link[1], day, end)
	}
	versions := map[string]int{}
	deploy := func(at time.Duration, app, priority string) {
		versions[app]++
		fmt.Fprintf(&ops, `{"at":%q,"operator":"a","op":"deploy","app":%q,"version":%d,"change":0.05,"clusters":["pole"],"priority":%q}`+"\n", at, app, versions[app], priority)
	}
	for at := time.Minute; at < end; at += 2 * time.Hour {
		if deploy(at, "busy", "routine"); at%day < time.Hour {
			deploy(at, "quiet", "routine")
		}
	}
	deploy(end-time.Minute, "busy", "urgent")
	const app = "{name: %s, size: 4000000, kind: binary, replicas: 1, preinstalled: [pole]}"
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 60MB}]\nclusters: [{name: pole, node: 3, machines: 1, quota: 100MB}]\n",
		"scenario.yaml":  fmt.Sprintf("{name: winter, seed: 1, duration: %v, drain: 96h, apps: ["+app+", "+app+"]}", end, "busy", "quiet"),
		"contacts.ionrc": plan.String(), "weather.yaml": "{links: [], outages: [" + weather.String() + "]}", "faults.jsonl": "", "ops.jsonl": ops.String(),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(dir)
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

func TestWhatTheGroundKeepsForASilentClusterLevelsOff(t *testing.T) {
	t.Parallel()
	const days = 48
	for name, c := range map[string]struct {
		planned bool
		outages [][2]int
	}{
		"a planned absence": {planned: true},
		"an outage":         {outages: [][2]int{{2, 3}, {3, 2}}},
		"an unheard one":    {outages: [][2]int{{3, 2}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcome := winter(t, days, c.planned, c.outages...)
			early, late := outcome.Kept[days/2-6], outcome.Kept[days-1]
			// The chunks of all the releases come to 250 MB.
			if late.Steps > early.Steps || late.Releases > early.Releases*11/10 || late.Patches > 40e6 {
				t.Errorf("the ground kept %+v, and later %+v", early, late)
			}
			for _, delay := range outcome.Delays {
				if late := time.Duration(delay.Lateness()) * time.Second; late > 20*time.Minute {
					t.Fatalf("op %d ran %v after its floor", delay.Op.Line, late)
				}
			}
		})
	}
}
