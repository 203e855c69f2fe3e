package draw

import (
	"time"

	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/sim"
	"lodestar/internal/platform/lan"
)

// drawLostOps ends a case with deploys that the ground saves, may send, and then
// loses with every disk that held them. Further deploys follow, before or after it
// has heard of the lost ones. It reports whether it added to the case's files.
func (d *drawer) drawLostOps(c *Case) bool {
	ops := c.Scenario.Ops
	// A lost key, upgrade or resume would wait for a person whom the lab does not play.
	if c.Restore == nil || len(c.Upgrades) > 0 || len(ops) == 0 || !d.chance(0.6) {
		return false
	}
	last := ops[len(ops)-1]
	if c.Scenario.OverQuota(&last) {
		return false
	}
	version, at := 0, time.Duration(0)
	for _, op := range ops {
		at = max(at, op.At+op.PausedAfter+op.PausedFor)
		if op.App == last.App {
			version = max(version, op.Version)
		}
	}
	at += time.Hour + d.span(time.Second, 3*time.Hour)
	deploy := func(count int, within time.Duration) {
		for range count {
			version++
			at += d.span(time.Second, within)
			d.line(scenario.OpsFile, `{"at":"%v","operator":"op0","op":"deploy","app":%q,"clusters":%s,"version":%d,"change":%.4f,"priority":"routine"}`,
				at, last.App, list(last.Clusters), version, pick(d, 0, d.scale(0.001, 0.5)))
		}
	}
	began := at
	deploy(pick(d, 1, 1, 2), time.Minute)
	if d.chance(0.3) {
		at += d.span(10*time.Second, 8*time.Hour)
		c.Restore = &sim.Restore{Backup: began, Age: at - began, Outage: c.Restore.Outage, Loses: 100}
	} else {
		at += d.span(10*time.Second, 50*time.Minute) // less than any stale disk's age
		c.Restore = nil
		d.loseAllCopies(began, at)
	}
	deploy(pick(d, 1, 1, 2), 12*time.Hour)
	return true
}

// loseAllCopies keeps one ground replica away for a time, and then takes the others' disks.
func (d *drawer) loseAllCopies(from, to time.Duration) {
	ground, order := scenario.Target{Role: scenario.Ground}, d.Perm(lan.Replicas)
	away := pick(d, scenario.Kill, scenario.PowerOff, scenario.Pause, scenario.Partition, scenario.Split)
	d.at(from, scenario.Fault{Kind: away, Target: member(ground, order[0]), For: to - from + d.span(time.Second, 10*time.Minute)})
	for _, index := range order[1:] {
		d.at(to, scenario.Fault{Kind: pick(d, scenario.StaleDisk, scenario.StaleDisk, scenario.Wipe), Target: member(ground, index), For: d.span(time.Second, 10*time.Minute)})
	}
}
