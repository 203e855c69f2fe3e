package cluster

import (
	"cmp"
	"fmt"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/homes"
	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Only an agent can tell that a replica has no data, so it decides when to restore. The
// controller says what there is to load, with each permit, which needs no leader.

// copyFor leaves out a file that was put in its box before the app's last purge, since it has the data which that was to delete.
func (c *Controller) copyFor(a *tracked, restore spec.Restore, machine int) order.Copy {
	if restore.IsZero() {
		return order.Copy{}
	}
	value, box := c.keeper.App(a.Name), boxOf(restore)
	purged := value.PurgedAt.Time
	if purged > c.node.Now().UnixMilli() { // by a clock that has since been set back, so it would hide every new file
		purged = 0
	}
	waiver := value.Homes.Waiver.For(machine, restore.From)
	// The keepers' mark cannot stand in for the absent: it is recorded only after its crate's files have been taken.
	crate, absence, sure := c.outbox.Newest(box, waiver.Absence)
	kept := order.Copy{Sure: sure, Absence: absence}
	if crate.Order > purged {
		kept.Crate, kept.Taken = crate.Release, crate.Taken
	}
	// The earlier doubt comes first, since waiving the later would waive both.
	doubt := func(kind message.DoubtKind, upTo int64) {
		if sure && upTo > waiver.Doubted && (kept.Doubt == 0 || upTo < kept.Doubted) {
			kept.Sure, kept.Doubt, kept.Doubted, kept.Source = false, kind, upTo, c.keeper.App(box.App).Purge
		}
	}
	if newest := c.newestMark(box); newest.Order > max(crate.Order, purged) && newest.Generation >= c.keeper.App(box.App).Purge {
		doubt(message.DataOutdated, newest.Order)
	}
	// A crate of the app's own box says by its generation that it is from after the purge.
	if kept.Exists() && box.App != a.Name && crate.Order <= value.PurgedAt.Before {
		doubt(message.DataPurged, value.PurgedAt.Before)
	}
	return kept
}

// newestMark bounds the newest crate that the site has taken from a box.
func (c *Controller) newestMark(box message.Box) message.CrateMark {
	marks, floor := c.keeper.Site().Crates, c.keeper.App(box.App).Floor
	// An app that has no floor came after the ground's answer, so that cannot have left its box out.
	if rest := marks.Of(message.OtherBoxes); max(floor.Generation, floor.Hooks) > 0 && rest.Order > marks.Of(box).Order {
		return rest
	}
	return marks.Of(box)
}

func boxOf(restore spec.Restore) message.Box {
	app, name := restore.Source()
	return message.Box{App: app, Name: name}
}

// datePurge is an app's PurgedAt once a generation has begun, and its last purge is as given.
func (c *Controller) datePurge(was known.App, purge, generation uint64) known.PurgedAt {
	switch now := c.node.Now().UnixMilli(); {
	case purge <= was.PurgedAt.Generation:
	case purge <= was.Floor.Generation: // it may have run long ago, and a new date would hide the dumps since
		return known.PurgedAt{Generation: purge, Before: now}
	case purge == was.Purge && purge == was.Begun.Generation && purge < generation: // it ran under release 3.0
		return known.PurgedAt{Generation: purge, Before: now}
	case purge > was.Purge && purge == generation:
		return known.PurgedAt{Generation: purge, Time: now}
	}
	return was.PurgedAt
}

// takeDumps has the keepers record what is news to them in an intent's Dumps, before that intent can begin.
func (c *Controller) takeDumps(intent message.Intent, done func()) {
	var news known.Value
	if at := intent.Dumps.PurgedAt; at != 0 && intent.Purged > c.keeper.App(intent.App).PurgedAt.Generation {
		news.Apps = map[string]known.App{intent.App: {PurgedAt: known.PurgedAt{Generation: intent.Purged, Time: at * 1000}}}
	}
	if mark, marks := intent.Dumps.Newest, c.keeper.Site().Crates; mark.Compare(marks.Of(mark.Box)) > 0 {
		news.Site = &known.Site{Crates: known.Newest{mark}}
	}
	if news.Apps == nil && news.Site == nil {
		done()
		return
	}
	tenure := c.office.Number
	c.keeper.Record(news, func() {
		if tenure == c.office.Number {
			done()
		}
	})
}

// noteNewest has the keepers remember the newest crate of the box from which an app is restored, or that it has none. They are on more disks than it is.
func (c *Controller) noteNewest(a *tracked) {
	if !c.hasRestore(a.Name) || !c.office.CanRecord() {
		return
	}
	if box := boxOf(a.Record.Replicated().Spec.Restore); !c.keeper.Site().Crates.Has(box) {
		c.recordMarks(known.Newest{c.outbox.NewestTaken(box)})
	}
}

// renewMarks goes on for a box from which no app is restored any longer, since a later one may be.
func (c *Controller) renewMarks() {
	var newer known.Newest
	for _, mark := range c.keeper.Site().Crates {
		if taken := c.outbox.NewestTaken(mark.Box); taken.Compare(mark) > 0 {
			newer = append(newer, taken)
		}
	}
	if len(newer) > 0 && c.office.CanRecord() {
		c.recordMarks(newer)
	}
}

// lostDumps marks the newest crates that no computer in reach has, of the boxes from which apps are restored.
func lostDumps(c *Controller) (lost []message.CrateMark) {
	for _, mark := range c.keeper.Site().Crates {
		purge := c.keeper.App(mark.Box.App).Purge
		if mark.Order == 0 || mark.Box == message.OtherBoxes || mark.Generation < purge || !c.outbox.Lacks(mark) {
			continue
		}
		for _, a := range c.apps {
			if version := cmp.Or(a.Record.Target(), a.Record.Replicated()); version != nil && !version.Spec.Restore.IsZero() && boxOf(version.Spec.Restore) == mark.Box {
				lost = append(lost, message.CrateMark{Box: mark.Box, Order: mark.Order, Generation: purge})
				break
			}
		}
	}
	return lost
}

func (c *Controller) recordMarks(marks known.Newest) {
	c.keeper.Record(known.Value{Site: &known.Site{Crates: marks}}, func() {})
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
	next, loss, found := view.GiveUpForRestore()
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
	if kept := c.copyFor(a, target.Spec.Restore, known.NoHome); kept.Sure && !kept.Exists() {
		return fmt.Sprintf("%s has no file on this cluster yet, so a lost replica could not be restored", from)
	} else if kept.Doubt == message.DataOutdated {
		return fmt.Sprintf("this cluster has lost the newest file of %s, so a lost replica would wait for a person", from)
	}
	return ""
}

func (c *Controller) hasRestore(name string) bool {
	a := c.apps[name]
	return a != nil && a.Record.Replicated() != nil && !a.Record.Replicated().Spec.Restore.IsZero()
}
