package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
)

// Every controller's clock is wrong when it starts again, so it has seen no step. Each link has a window every six hours.
func TestAClusterBehindARelayDatesItsReportsRightThoughItsClockIsFarOut(t *testing.T) {
	t.Parallel()
	const day, saved = 24 * time.Hour, 36 * time.Hour
	var plan string
	for start := time.Duration(0); start < 4*day; start += 6 * time.Hour {
		for i, link := range []string{"1 2", "2 1", "2 3", "3 2"} {
			opens := int((start + time.Duration(i/2)*time.Hour).Seconds())
			plan += fmt.Sprintf("a contact +%[1]d +%[2]d %[3]s 100000\na range +%[1]d +%[2]d %[3]s 5\n", opens, opens+1800, link)
		}
	}
	for _, by := range []time.Duration{7 * time.Hour, -2 * time.Hour, 365 * day, -365 * day} {
		t.Run(by.String(), func(t *testing.T) {
			var faults string
			for controller := range 3 {
				faults += fmt.Sprintf(`{"at":"2h","fault":"skew-clock","target":"cluster/mars/controller/%d","for":"69h","by":%q}`+"\n", controller, by)
			}
			for controller := range 3 {
				faults += fmt.Sprintf(`{"at":"3h","fault":"kill","target":"cluster/mars/controller/%d","for":"1m"}`+"\n", controller)
			}
			dir := t.TempDir()
			for name, text := range map[string]string{
				"fleet.yaml":     "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 100MB}]\nclusters: [{name: mars, node: 3, machines: 1, quota: 100MB}]\n",
				"scenario.yaml":  "{name: clock, seed: 1, duration: 72h, drain: 12h, rough: true, apps: [{name: web, size: 1000000, kind: binary, replicas: 1, preinstalled: [mars]}]}",
				"contacts.ionrc": plan, "weather.yaml": "{links: [], outages: []}", "faults.jsonl": faults,
				"ops.jsonl": fmt.Sprintf(`{"at":%q,"operator":"a","op":"deploy","app":"web","version":1,"change":0.1,"clusters":["mars"],"priority":"routine"}`, saved),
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
			for _, e := range outcome.Events {
				if e.Kind == record.Shown && e.Generation == 2 {
					if into := time.Duration(*e.Observed*float64(time.Second)) - saved; into < time.Hour || into > 90*time.Minute {
						t.Errorf("it is shown as observed %v after its save, outside the window that brought it", into)
					}
					return
				}
			}
			t.Error("the deploy was never shown")
		})
	}
}
