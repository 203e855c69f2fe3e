package cluster

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/app"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// The ground opens every wave itself in the end, so whatever is lost here costs only time.

// mostTickets bounds one notice. The generations that began last have a place.
const mostTickets = 256

// succeeded asks the keepers' value too, since the log may lack a revert by the crew.
func (a *tracked) succeeded(generation uint64) bool {
	r := a.Record
	return r.Generation == generation && (r.Phase == app.Running || r.Phase == app.Removed) && !r.TakesBack(generation) && a.Known.Begun.Generation == generation && !a.Known.Failed()
}

// postSuccesses tells each cluster that follows this one which generations run here, and are sound.
func (c *Controller) postSuccesses(report message.Report) {
	ailing := map[string]bool{}
	for _, status := range report.Apps {
		unproven := status.Unproven || status.Brief || status.Runs.Failing || status.Stuck
		ailing[status.App] = status.Down() || report.Crashing(status) || unproven
	}
	ticketed := slices.DeleteFunc(slices.Clone(c.sorted), func(a *tracked) bool { return len(a.Known.Followers) == 0 })
	slices.SortStableFunc(ticketed, func(a, b *tracked) int { return cmp.Compare(b.Record.Wave.Began, a.Record.Wave.Began) })
	told := map[contact.Node][]message.Ticket{}
	for _, a := range ticketed {
		h := a.Record.Wave
		for _, follower := range a.Known.Followers {
			tickets := told[follower]
			if a.succeeded(h.Generation) && !ailing[a.Name] && len(tickets) < mostTickets {
				tickets = append(tickets, h.Ticket)
			}
			told[follower] = tickets
		}
	}
	for _, follower := range slices.Sorted(maps.Keys(told)) {
		c.node.Post(message.KindSuccess, follower, "", wire.Encode(message.Success{Tickets: told[follower]}))
	}
}

// receiveSuccess never finishes with a notice, so that the node gives it to each new leader.
func (c *Controller) receiveSuccess(notice message.Notice, _ func()) {
	success, _ := wire.Decode[message.Success](notice.Body)
	c.successes[notice.Slot.From] = success.Tickets
	c.touchAll()
}
