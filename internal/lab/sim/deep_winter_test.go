package sim_test

import (
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// silence says how a cluster is cut off, from its second day to its last.
type silence struct{ planned, deaf, unheard bool }

// deepWinter repeats a day of deep-ops for its busiest cluster, with three machines,
// no faults and no required generations. An urgent fix is saved a minute before the end.
func deepWinter(t *testing.T, days int, how silence) *scenario.Scenario {
	const day, drain, busiest, fixed = 24 * time.Hour, 5, "moon-09", "nav-30"
	whole, err := scenario.Load("deep-ops")
	if err != nil {
		t.Fatal(err)
	}
	end := time.Duration(days) * day
	cluster, _ := whole.Fleet.Cluster(busiest)
	cluster.Machines, cluster.Quota = 3, 1e13
	s := &scenario.Scenario{Header: scenario.Header{Name: "winter", Duration: end, Drain: drain * day}, Fleet: whole.Fleet}
	s.Fleet.Clusters = []spec.Cluster{cluster}
	s.Fleet.Relays = slices.DeleteFunc(s.Fleet.Relays, func(relay spec.Relay) bool { return !strings.HasPrefix(relay.Name, "moon-") })

	versions := map[string]int{}
	deploy := func(at time.Duration, app string, change float64, priority message.Priority) {
		if versions[app]++; versions[app] == 1 {
			s.Apps = append(s.Apps, *whole.App(app))
			s.App(app).Replicas, s.App(app).Preinstalled = 1, []string{busiest}
		}
		s.Ops = append(s.Ops, scenario.Op{
			Line: len(s.Ops) + 1, At: at, Operator: "a", Kind: scenario.Deploy, App: app, Clusters: []string{busiest}, Priority: priority, Version: versions[app], Change: change,
		})
	}
	var schedule contact.Schedule
	inFleet := func(node contact.Node) bool {
		return slices.ContainsFunc(s.Fleet.Sites(), func(site spec.Site) bool { return site.Node == node })
	}
	for start := time.Duration(0); start < s.End(); start += day {
		for _, op := range whole.Ops {
			if op.Kind == scenario.Deploy && slices.Contains(op.Clusters, busiest) && start+op.At < end-time.Minute {
				deploy(start+op.At, op.App, op.Change, op.Priority)
			}
		}
		midnight := scenario.Epoch.Add(day)
		for _, c := range whole.Plan.Schedule().Contacts {
			away := how.planned && start >= day && start < end && (c.From == cluster.Node || c.To == cluster.Node)
			if c.Start.Before(midnight) && inFleet(c.From) && inFleet(c.To) && !away {
				c.Start, c.End = c.Start.Add(start), slices.MinFunc([]time.Time{c.End, midnight}, time.Time.Compare).Add(start)
				schedule.Contacts = append(schedule.Contacts, c)
			}
		}
	}
	deploy(end-time.Minute, fixed, 0.001, message.Urgent)
	if s.Plan, err = contact.NewPlan(schedule); err != nil {
		t.Fatal(err)
	}
	if how.deaf {
		s.Weather.Outages = append(s.Weather.Outages, emulator.Outage{From: emulator.Any, To: emulator.Selector(cluster.Node), Start: day, End: end})
	}
	if how.unheard {
		s.Weather.Outages = append(s.Weather.Outages, emulator.Outage{From: emulator.Selector(cluster.Node), To: emulator.Any, Start: day, End: end})
	}
	return s
}

// Each part takes about ten seconds and 70 MB for each day, so run them as separate processes.
func TestAWinterOfDeepOps(t *testing.T) {
	t.Parallel()
	// It gives the figures for a long silence in journal/measurements.md. Off for the time that it takes; set it
	// after changing what the ground keeps.
	days, _ := strconv.Atoi(os.Getenv("LODESTAR_WINTER_DAYS"))
	if days == 0 {
		t.Skip("a long measurement; set LODESTAR_WINTER_DAYS")
	}
	for name, how := range map[string]silence{"contact": {}, "planned": {planned: true}, "outage": {deaf: true, unheard: true}, "unheard": {unheard: true}} {
		t.Run(name, func(t *testing.T) {
			outcome, err := sim.Run(t.Context(), deepWinter(t, days, how), sim.Options{Script: sim.Script{Seed: 1}})
			if err != nil {
				t.Fatal(err)
			}
			if t.Log(outcome.Report()); outcome.Err() != nil {
				t.Fail()
			}
			fix := slices.MaxFunc(outcome.Delays, func(a, b sim.Delay) int { return a.Op.Line - b.Op.Line })
			t.Logf("the urgent fix ran %.1f minutes after its floor", fix.Lateness()/60)
		})
	}
}
