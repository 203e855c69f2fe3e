// Package follow tells each role's upgrader which program to run, from what that
// role knows. It touches only seams, so real nodes and the simulator share it.
// Its functions are called on the loop.
package follow

import (
	"slices"
	"time"

	"lodestar/internal/cluster"
	"lodestar/internal/cluster/intake"
	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/site"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/custody"
	"lodestar/internal/ground"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/runtime/upgrade"
)

// fetchRetry is the wall time between a standby's tries at getting a program.
const fetchRetry = 10 * time.Second

// Relay follows the ground's intents. Call it before the node's first inventory is taken, and its first piece.
func Relay(u *upgrade.Upgrader, relay *upgrade.Relay, node *custody.Node) {
	relay.Needed = intake.New(u.Loop, node, relay, func() {}).Needed
	relay.Step()
	u.Follow(0, nil, relay.Step)
}

// Ground follows the ledger. The leader also moves the upgrade on, by what the three say of themselves.
func Ground(u *upgrade.Upgrader, index int, group *upgrade.Group, g *ground.Ground, store depot.Depot, version string) {
	asking := false
	u.Follow(index, group, func() (upgrade.Want, bool) {
		own, _ := g.Own()
		progress := upgrade.Progress{Solo: cluster.Solo{Status: own.Status, Current: own.Current, Good: own.Good, Waiting: own.Waiting, Floor: own.Floor}}
		if own.Leading && !asking && (own.Due || !progress.AtRest()) {
			asking = true
			var members []upgrade.Member
			u.Loop.Go(func() { members = group.Members() }, func() {
				asking = false
				progress.Step(own.Now, store.Has, members)
				report := progress.Report(slices.DeleteFunc(own.Releases, func(release digest.Sum) bool { return !store.Has(release) }))
				report.Version, report.OldPackage = version, u.OldPackage
				g.ReportOwn(own, report)
			})
		}
		return progress.Want()
	})
}

// Controller follows the cluster's log.
func Controller(u *upgrade.Upgrader, place int, group *upgrade.Group, c *cluster.Controller) {
	if !u.Running().Release.IsZero() {
		c.SetUpgraded()
	}
	if group.Alone {
		u.Emptied = func() bool { return c.Replica().Phase == replica.Waiting }
	}
	u.Follow(place, group, func() (upgrade.Want, bool) {
		version, generation, ok := c.Target(spec.SelfApp)
		held := c.Held(spec.SelfApp)
		u.Held.Store(ok && held)
		return upgrade.WantOf(version, generation), ok && !held
	})
}

// Hosted is for a standby whose process an agent upgrades.
func Hosted(member *site.Member) { keeper.SetRuns(member.Keeper(), keeper.Runs{ByAgent: true}) }

// Standby follows what has settled on the rest of its cluster, so that it can read
// the log when its turn comes.
func Standby(u *upgrade.Upgrader, member *site.Member, store depot.Depot) {
	fetching := false
	u.Follow(0, nil, func() (upgrade.Want, bool) {
		running := u.Running()
		keeper.SetRuns(member.Keeper(), keeper.Runs{Proven: running.Settled, Release: running.Release.Short()})
		version, generation, ok := member.Settled(spec.SelfApp)
		want := upgrade.WantOf(version, generation)
		if !ok || want.Release.IsZero() || store.Has(want.Release) {
			return want, ok
		}
		if !fetching {
			fetching = true
			store.Retain([]digest.Sum{want.Release})
			store.Fetch(want.Release, func(err error) {
				if err != nil {
					u.Loop.Log().Warn("cannot get the cluster's program", "error", err)
				}
				u.Loop.After(loop.Wall(u.Loop, fetchRetry), func() { fetching = false })
			})
		}
		return want, false
	})
}
