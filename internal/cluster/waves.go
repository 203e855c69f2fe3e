package cluster

import (
	"cmp"
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// The ground opens every wave itself in the end, so whatever is lost here costs only time.

// mostTickets bounds one notice. The generations that began last have a place.
const mostTickets = 256

// waveTicket is what a record keeps so as to tell other clusters of a success.
type waveTicket struct {
	Generation uint64         `cbor:"1,keyasint"`
	Began      int64          `cbor:"2,keyasint"`
	Ticket     message.Ticket `cbor:"3,keyasint"`
	// Tell joins the value's followers, which outlast the log: they must hear when a ticket is withdrawn.
	Tell []contact.Node `cbor:"4,keyasint"`
}

func (r *record) noteWave(intent message.Intent, now int64) {
	if len(intent.Wave.Tell) > 0 {
		r.Wave = waveTicket{Generation: intent.Generation, Began: now, Ticket: intent.Wave.Ticket, Tell: intent.Wave.Tell}
	}
}

// succeeded asks the keepers' value too, since the log may lack a revert by the crew.
func (a *app) succeeded(generation uint64) bool {
	r := a.record
	return r.Generation == generation && (r.Phase == running || r.Phase == removed) && !r.takesBack(generation) && a.known.Begun.Generation == generation && !a.known.Failed()
}

// postSuccesses tells each cluster that follows this one which generations run here.
func (c *Controller) postSuccesses() {
	ticketed := slices.DeleteFunc(slices.Clone(c.sorted), func(a *app) bool { return len(a.known.Followers) == 0 })
	slices.SortStableFunc(ticketed, func(a, b *app) int { return cmp.Compare(b.record.Wave.Began, a.record.Wave.Began) })
	told := map[contact.Node][]message.Ticket{}
	for _, a := range ticketed {
		h := a.record.Wave
		for _, follower := range a.known.Followers {
			tickets := told[follower]
			if a.succeeded(h.Generation) && len(tickets) < mostTickets {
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

// gateOpen reports whether the clusters of the earlier waves let a paused intent begin.
func (c *Controller) gateOpen(a *app, r *record, intent message.Intent) bool {
	silent := func(canary contact.Node) bool { return !slices.Contains(c.successes[canary], intent.Wave.Ticket) }
	// A relay may replay a gate that a pause has shut, once the log or every disk has been lost.
	replayed := known.Revision{Generation: intent.Generation, Revision: intent.Revision}.Compare(a.known.Shut) < 0 || intent.Generation <= r.Floor.Generation
	// Only a deploy that is staged for later leaves an older wave to open.
	supersedes := func(w message.Intent) bool {
		return w.Generation > intent.Generation && (w.Paused || c.reached(w.NotBefore))
	}
	return len(intent.Wave.Gate) > 0 && !replayed && !slices.ContainsFunc(intent.Wave.Gate, silent) &&
		!r.takesBack(intent.Generation) && !slices.ContainsFunc(r.Waiting, supersedes)
}

// takesBack reports whether a rollback or a removal waits behind a generation.
func (r *record) takesBack(generation uint64) bool {
	return slices.ContainsFunc(r.Waiting, func(w message.Intent) bool { return (w.Rollback || w.Remove) && w.Generation > generation })
}

// awaitsWave reports whether an intent is of a later wave, which has yet to open.
func awaitsWave(w message.Intent) bool { return w.Paused && w.Wave.Ticket != message.Ticket{} }

// behindGate is the intents that wait behind the first of a later wave.
func (r *record) behindGate() []message.Intent {
	if first := slices.IndexFunc(r.Waiting, awaitsWave); first >= 0 {
		return r.Waiting[first+1:]
	}
	return nil
}

// supersedesLater reports whether an intent leaves older gates open until its time comes.
func supersedesLater(w message.Intent) bool {
	return !w.Paused && w.NotBefore != 0 && !w.Rollback && !w.Remove
}

// staged lists the generations that will shut a gate with no change to the record.
func (r *record) staged() (generations []uint64) {
	for _, w := range r.behindGate() {
		if supersedesLater(w) {
			generations = append(generations, w.Generation)
		}
	}
	return generations
}

// shut is the newest waiting intent whose gate the ground may have taken away, or that
// has superseded an earlier one's. The keepers hold it, since a lost log takes what waits.
// A staged generation that the log has lost counts too, since its time went with it.
func (r *record) shut(staged []uint64) known.Revision {
	shut := []known.Revision{{}}
	for _, w := range r.Waiting {
		if awaitsWave(w) && w.Revision > 0 && len(w.Wave.Gate) == 0 {
			shut = append(shut, known.Revision{Generation: w.Generation, Revision: w.Revision})
		}
	}
	for _, w := range r.behindGate() {
		if !supersedesLater(w) {
			shut = append(shut, known.Revision{Generation: w.Generation})
		}
	}
	for _, generation := range staged {
		if _, waits := slices.BinarySearchFunc(r.Waiting, generation, byGeneration); !waits && generation > r.Generation {
			shut = append(shut, known.Revision{Generation: generation})
		}
	}
	return slices.MaxFunc(shut, known.Revision.Compare)
}
