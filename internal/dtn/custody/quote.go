package custody

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// Guess is a patch for one cluster that is not made yet.
type Guess struct {
	Cluster  contact.Node
	Priority message.Priority
	Bytes    int64
	App      string
	// Release is its target, and Changed the length of the chunks that its base lacks. The planner judges its effort by them.
	Release digest.Sum
	Changed int64
}

// Quote gives, for each guess, the outlook of its app's shipped patches and that
// one. Guesses are for different pairs and are booked together, once in each
// region. Those of one app and size are taken to be one patch. Where much
// work waits they are fitted into the standing bookings, and then name no delays.
func (n *Node) Quote(guesses []Guess) []schedule.Outlook {
	outlooks, extras := make([]schedule.Outlook, len(guesses)), make([]*fleet.Job, len(guesses))
	type content struct {
		app  string
		size int64
	}
	patches, byRegion := map[content]*pieces.Patch{}, map[*fleet.Region][]*fleet.Job{}
	for i, guess := range guesses {
		cluster := n.fleet.Sites[guess.Cluster]
		if cluster == nil {
			outlooks[i].Bytes = guess.Bytes
			continue
		}
		size := min(max(guess.Bytes, 0), message.MaxPatchSize)
		same := content{guess.App, size}
		if patches[same] == nil {
			patches[same] = &pieces.Patch{Size: size, Count: message.PieceCount(size), Held: span.Whole(message.PieceCount(size))}
		}
		extras[i] = &fleet.Job{Cluster: cluster, App: guess.App, Priority: guess.Priority, Since: n.links.Now(), Patches: []*pieces.Patch{patches[same]}}
		if shipped := cluster.JobsOf(guess.App); len(shipped) > 0 {
			extras[i].Team = shipped[0].Team
		}
		byRegion[cluster.Region] = append(byRegion[cluster.Region], extras[i])
	}
	waiting := 0
	for r := range byRegion {
		waiting += r.Jobs()
	}
	booked := map[*fleet.Region]*schedule.Booking{}
	for i, extra := range extras {
		if extra == nil {
			continue
		}
		var delays []schedule.Delay
		r := extra.Cluster.Region
		switch {
		case booked[r] != nil:
		case waiting > n.fleet.Bounds.Crowded:
			booked[r] = schedule.Insert(n.input(r, extra.Cluster), n.recentBooking(r, true), byRegion[r])
		default:
			before := n.recentBooking(r, false)
			booked[r] = schedule.Book(n.input(r), byRegion[r])
			delays = booked[r].DelaysSince(before, byRegion[r])
		}
		outlooks[i] = booked[r].Outlook(extra.Cluster, append(extra.Cluster.JobsOf(extra.App), extra))
		outlooks[i].Delays = delays
	}
	return outlooks
}
