package draw

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"lodestar/internal/lab/usage"
)

// drawCalendars adds freezes, lifts and windows to some cases of commands, whatever their theme.
func drawCalendars(c *Case) {
	d := &drawer{Rand: rand.New(rand.NewPCG(c.Seed, 430))}
	if len(c.Commands) == 0 || !d.chance(0.3) {
		return
	}
	var clusters []string
	for _, cluster := range c.Scenario.Fleet.Clusters {
		clusters = append(clusters, cluster.Name)
	}
	windows, drawn := pick(d, 0, 0, 0.7), slices.Clone(c.Commands)
	for i := range c.Commands {
		command := &c.Commands[i]
		command.Settings.Window = command.Verb == usage.Deploy && d.chance(windows)
		waits := slices.Contains([]usage.Verb{usage.Deploy, usage.Rollback, usage.Cancel, usage.Remove, usage.Restart}, command.Verb)
		command.BreakFreeze = waits && d.chance(0.15)
	}
	for id := range uint64(d.between(1, 3)) {
		freeze := usage.Command{
			Verb: usage.Freeze, At: max(time.Second, pick(d, drawn...).At-d.span(time.Second, time.Hour)), Clusters: clusters[:d.between(1, len(clusters))],
			Staged: pick(d, 0, d.span(time.Minute, 3*time.Hour)), For: pick(d, d.span(10*time.Minute, 8*time.Hour), d.span(time.Hour, 8*time.Hour), 1000*time.Hour),
		}
		c.Commands = append(c.Commands, freeze)
		if d.chance(0.4) {
			lift := usage.Command{Verb: usage.Lift, At: freeze.At + d.span(time.Second, time.Hour), Lifts: id + 1, Clusters: pick(d, nil, clusters[:1])}
			c.Commands = append(c.Commands, lift)
		}
	}
	if after := pick(d, drawn...); after.App != "" {
		c.Commands = append(c.Commands, usage.Command{Verb: usage.BreakFreeze, App: after.App, At: after.At + d.span(time.Second, time.Hour)})
	}
	slices.SortStableFunc(c.Commands, func(a, b usage.Command) int { return cmp.Compare(a.At, b.At) })
}
