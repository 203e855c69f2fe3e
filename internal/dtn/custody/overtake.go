package custody

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/protocol/message"
)

// roomyShare is the most of a contact that urgent and routine work may take, if it is to carry a second way to a release.
const roomyShare = 0.7

// Overtaking is how a further patch would reach a cluster.
type Overtaking struct {
	// After is how long after an empty message it would be there, behind the urgent work that is smaller.
	After time.Duration
	// Rate is the last hop's.
	Rate int64
}

// Overtake quotes an urgent patch that is to be shipped as well as some others. It is false if one of those may get to
// the cluster first, or if the bytes would be paid for, or might cost any but bulk work its window.
func Overtake(n *Node, guess Guess, passed []message.Patch) (Overtaking, bool) {
	f, now := n.fleet, n.links.Now()
	cluster, soonest := f.Sites[guess.Cluster], n.Route(guess.Cluster, now)
	if len(soonest) == 0 || len(cluster.Region.Clusters) > fewClusters || !n.CanSendAhead(guess.Cluster) {
		return Overtaking{}, false
	}
	floor := soonest[len(soonest)-1].Arrives
	for _, patch := range passed {
		short := patch.ID.Short()
		for _, relay := range cluster.Region.Relays {
			holds := len(relay.Has[short])+len(n.peers[relay.Node].channel.PiecesUnderWay()[short]) > 0
			if holds && !deliversNoSooner(f, relay, cluster, cluster.Asked[short], floor.Add(-time.Minute)) {
				return Overtaking{}, false
			}
		}
		if len(n.peers[cluster.Node].channel.PiecesUnderWay()[short]) > 0 {
			return Overtaking{}, false
		}
	}
	guess.App, guess.Priority = "", message.Urgent // so that it waits for none of its app's jobs
	quote := n.Quote([]Guess{guess})[0]
	if quote.Arrives.IsZero() || len(quote.Route) == 0 {
		return Overtaking{}, false
	}
	loads := n.recentBooking(cluster.Region, n.crowded(cluster.Region)).Loads()
	var last contact.Contact
	for _, hop := range quote.Route {
		last, _ = f.Plan.Next(hop.From, hop.To, hop.Leaves)
		_, carried := fleet.CarrierOf(f, f.Sites[hop.From], f.Sites[hop.To])
		if carried || float64(pressingBytes(loads, last)+guess.Bytes) > roomyShare*float64(last.Volume(fleet.Later(now, last.Start))) {
			return Overtaking{}, false
		}
	}
	return Overtaking{quote.Arrives.Sub(floor), last.Rate}, true
}

// pressingBytes is what a contact is booked to carry, but for bulk.
func pressingBytes(loads []schedule.Load, c contact.Contact) (bytes int64) {
	at := slices.IndexFunc(loads, func(load schedule.Load) bool {
		return load.Contact.Link() == c.Link() && load.Contact.Start.Before(c.End) && load.Contact.End.After(c.Start)
	})
	if at < 0 {
		return 0
	}
	for _, cargo := range loads[at].Cargo {
		if cargo.Priority != message.Bulk {
			bytes += cargo.Bytes
		}
	}
	return bytes
}
