package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// emptied is the outcome that machines are told if a generation leaves nothing to run, and otherwise nil.
func emptied(r *app.Record) *order.Settled {
	if r.Target() != nil {
		return nil
	}
	settled := order.Settled{Generation: r.Generation, Intent: r.Intent, State: message.Failed, Homes: r.Homes}
	if r.Phase == app.Removing || r.Phase == app.Removed {
		settled.State, settled.GivesBack = message.Removed, givesBack(r)
	}
	return &settled
}

// markEmpty is mark for such a generation. If its plan is done, it settles once the machines are.
func (c *Controller) markEmpty(a *tracked, done bool) {
	r, v := a.Record, c.view(a)
	if r.Phase.InProgress() && !done {
		return
	}
	slots := v.Present()
	for _, s := range slots {
		if (s.Fetch != 0 || s.Settled.Generation < r.Generation) && !atLaterPurge(r, s) {
			c.order(a, s, order.Order{Stop: true, Settled: emptied(r)})
		}
	}
	blocked, away := unpurged(slots), unpurgedAway(v)
	anyPresent := slices.ContainsFunc(c.machines, func(m place.Machine) bool { return m.Present })
	switch {
	case !done:
	case cmp.Or(blocked, away) != "" && c.passed(a.Progressed, c.grace()):
		// The machine goes on trying, and starts nothing on the data meanwhile.
		c.change(a, func(r *app.Record) {
			r.Note = cmp.Or(r.Note, blocked, away)
			r.Settle(app.Failed, c.now())
		})
	case away != "" || !anyPresent || slices.ContainsFunc(slots, v.Stopping):
	case !c.clearedKubernetes(a):
	case c.awaitsInstalled(r):
	case r.Phase == app.Removing && slices.ContainsFunc(slots, func(s *place.Slot) bool { return s.CalledOff == r.Generation }):
		note := c.outlivedPurge(a)
		c.change(a, func(r *app.Record) { r.CallOff(note, c.now()) })
	default:
		c.finish(a)
	}
}

// awaitsInstalled reports whether a removal of Lodestar waits for a controller to go back. A later
// generation ends the wait, since it may be all that can mend an installed program that fails.
func (c *Controller) awaitsInstalled(r *app.Record) bool {
	if r.App != spec.SelfApp || r.Phase != app.Removing || len(r.Waiting) > 0 {
		return false
	}
	for place := range c.keeper.Seats().All() {
		if c.holdings.upgraded[place] {
			return true
		}
	}
	return false
}

// unpurged names a machine that cannot delete the app's data, and says why.
func unpurged(slots []*place.Slot) string {
	if at := slices.IndexFunc(slots, func(s *place.Slot) bool { return s.PurgeFailed }); at >= 0 {
		return truncate(fmt.Sprintf("machine %d %s", slots[at].Machine, slots[at].Stuck), app.LongestNote)
	}
	return ""
}

// unpurgedAway is the same for the purge under way and a machine that has left since it said so, as in a restart.
func unpurgedAway(v *place.View) string {
	if v.Record.Purged != v.Record.Generation {
		return ""
	}
	var away []*place.Slot
	for index, m := range v.Machines {
		if s := v.Slots[index]; s != nil && !m.Present && !v.Retired(index) {
			away = append(away, s)
		}
	}
	return unpurged(away)
}
