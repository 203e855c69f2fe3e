package sim_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/spec"
)

func TestAfter400DaysOfSilenceAndTwoRotationsAppsRunAndTheNextIntentIsAccepted(t *testing.T) {
	t.Parallel()
	const day, silence = 24 * time.Hour, 401 * 24 * time.Hour
	var plan string
	for _, start := range []time.Duration{0, silence} {
		for _, link := range []string{"1 2", "2 1", "2 3", "3 2"} {
			plan += fmt.Sprintf("a contact +%[1]d +%[2]d %[3]s 100000\na range +%[1]d +%[2]d %[3]s 60\n", int(start.Seconds()), int((start + 3*time.Hour).Seconds()), link)
		}
	}
	var faults string
	for _, target := range []string{"controller/0", "controller/1", "controller/2", "machine/0", "machine/1"} {
		faults += fmt.Sprintf(`{"at":%q,"fault":"power-off","target":"cluster/mars/%s","for":"10m"}`+"\n", 390*day, target)
	}
	const deploy = `{"at":%q,"operator":"a","op":"deploy","app":"web","version":%d,"change":0.1,"clusters":["mars"],"priority":"routine"}` + "\n"
	dir := t.TempDir()
	for name, text := range map[string]string{
		"fleet.yaml":     "ground: {node: 1}\nrelays: [{name: orbiter, node: 2, storage: 100MB}]\nclusters: [{name: mars, node: 3, machines: 2, quota: 100MB}]\n",
		"scenario.yaml":  fmt.Sprintf("{name: silence, seed: 1, duration: %v, drain: 3h, rough: true, apps: [{name: web, size: 1000000, kind: binary, replicas: 2, preinstalled: [mars]}]}", silence),
		"contacts.ionrc": plan, "weather.yaml": "{links: [], outages: []}", "faults.jsonl": faults,
		"ops.jsonl": fmt.Sprintf(deploy, time.Minute, 1) + fmt.Sprintf(deploy, 400*day, 2),
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := scenario.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	rotations := []sim.Rotation{{At: 100 * day, Sites: []string{spec.GroundName}}, {At: 300 * day, Sites: []string{spec.GroundName, "orbiter", "mars"}}}
	var log strings.Builder
	outcome, err := sim.Run(t.Context(), s, sim.Options{Script: sim.Script{Seed: 1, Rotations: rotations}, Log: &log, Logged: func(host string) bool { return host == "lab" }})
	if err != nil {
		t.Fatal(err)
	}
	if outcome.Err() != nil || strings.Count(log.String(), "rotating keys") != len(rotations) {
		t.Fatal(outcome.Report(), log.String())
	}
	count := func(kind record.Kind, from, to time.Duration) int {
		return len(slices.DeleteFunc(slices.Clone(outcome.Events), func(e record.Event) bool { return e.Kind != kind || e.T < from.Seconds() || e.T > to.Seconds() }))
	}
	if stops, restarts := count(record.Stop, day, silence), count(record.Start, 390*day, 390*day+time.Hour); stops != 2 || restarts != 2 {
		t.Errorf("in the silence %d instances stopped, and %d came back after the power cut", stops, restarts)
	}
	if last := outcome.Delays[len(outcome.Delays)-1]; last.Op.Line != 2 || last.Lateness() > 10*60 {
		t.Errorf("op %d ran %v s after its floor", last.Op.Line, last.Lateness())
	}
}
