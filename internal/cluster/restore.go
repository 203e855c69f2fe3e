package cluster

import (
	"fmt"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/homes"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Only an agent can tell that a replica has no data, so it decides when to restore. The
// controller says what there is to load, with each permit, which needs no leader.

// copyFor leaves out a file that was put in its box before the app's last purge, since it has the data which that was to delete.
func (c *Controller) copyFor(a *tracked, restore spec.Restore) order.Copy {
	if restore.IsZero() {
		return order.Copy{}
	}
	source, name := restore.Source()
	crate, _, sure := c.outbox.Newest(message.Box{App: source, Name: name})
	// A time that has yet to come was by a clock that has since been set back, and would hide every new file.
	if purged := c.keeper.App(a.Name).PurgedAt.Time; crate.Order <= purged && purged <= c.node.Now().UnixMilli() {
		return order.Copy{Sure: sure}
	}
	return order.Copy{Crate: crate.Release, Taken: crate.Taken, Sure: sure}
}

// noteOwnDisks has the ground remember them, for a cluster that loses its record along with a machine's system disk.
func noteOwnDisks(report *message.Report, a *tracked) {
	if version, disks := a.Record.Replicated(), a.Known.OwnDisks(); disks > 0 && version != nil && !version.Spec.Restore.IsZero() {
		if report.OwnDisks == nil {
			report.OwnDisks = map[string]int{}
		}
		report.OwnDisks[a.Name] = disks
	}
}

// giveUpForRestore lets a replica whose machine has a new disk go on without a person's word. It reports whether it is recording.
func (c *Controller) giveUpForRestore(a *tracked, view homes.View) bool {
	next, loss, found := view.GiveUpForRestore(func(restore spec.Restore) order.Copy { return c.copyFor(a, restore) })
	if found {
		c.recordLosses([]message.Loss{loss})
		c.recordHomes(a, next)
	}
	return found
}

// restoreNote tells of a restore that is under way, or that one would find nothing to load.
func (c *Controller) restoreNote(a *tracked, tally place.Tally) string {
	target := a.Record.Target()
	if target == nil || target.Spec.Restore.IsZero() {
		return ""
	}
	from := target.Spec.Restore.From
	for _, s := range c.present(a) {
		if s.Restoring {
			return fmt.Sprintf("machine %d is restoring its replica from %s", s.Machine, from)
		}
	}
	// The ground takes a note beside a missing replica for its cause.
	if sound := a.Record.Phase == app.Running && tally.Healthy >= tally.Replicas; !sound {
		return ""
	}
	if kept := c.copyFor(a, target.Spec.Restore); kept.Sure && !kept.Exists() {
		return fmt.Sprintf("%s has no file on this cluster yet, so a lost replica could not be restored", from)
	}
	return ""
}

func (c *Controller) hasRestore(name string) bool {
	a := c.apps[name]
	return a != nil && a.Record.Replicated() != nil && !a.Record.Replicated().Spec.Restore.IsZero()
}
