package schedule

import (
	"slices"
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// A hedge is a piece that is not booked for a neighbour, which may lack it and could
// take it to a cluster that wants it. These are the odds that it lacks a piece. The
// result is not sensitive to them.
const (
	// overdueOdds is for a piece whose answer should have come, and pendingOdds for
	// one whose answer is not due yet. Each further copy multiplies them by againOdds.
	overdueOdds, pendingOdds, againOdds = 0.75, 0.07, 0.4
	// staleOdds is for each hour since a relay said that it had the piece.
	staleOdds = 0.04
	// A first copy has odds of 1 if the booking counts on another sender to bring it.
	// Otherwise it matters only if the booked route fails, and it has insuranceOdds, or
	// detourOdds at a relay that has no contact with the cluster itself.
	insuranceOdds, detourOdds = 0.3, 0.15
	// deliveredOdds multiplies those of a patch that should have reached its cluster already.
	deliveredOdds = 0.25
	// earlyOdds multiplies them if the link's next contact would be soon enough.
	earlyOdds = 0.2
	// presumedOdds is for a piece that is presumed delivered.
	presumedOdds = 0.02
	// presumedLife is how long further relays are sent such pieces.
	presumedLife = 48 * time.Hour
	// leastOdds is the least that is worth sending for.
	leastOdds = 0.004

	// repeatsPerContact is about how often a piece may be sent in one contact.
	repeatsPerContact = 6
	// dormantRepeat is the time between copies of a dormant patch for a near cluster,
	// which would say within seconds what it lacks if it could be heard.
	dormantRepeat = 24 * time.Hour
)

// doubt is some pieces of a patch, and the odds that a neighbour lacks them.
type doubt struct {
	pieces span.Set
	odds   float64
}

// hedge is a doubt worth acting on.
type hedge struct {
	doubt
	job   *ranked
	patch *pieces.Patch
	// fresh is set if the pieces would take new room, and doubted if the neighbour has listed them.
	fresh, doubted bool
}

// worth is the waiting that each of its bytes can be expected to save.
func (h hedge) worth() float64 {
	score := h.job.score
	if h.job.bytes == 0 {
		// It ranks first only because it should have arrived.
		score = float64(h.patch.Size) / h.job.worth
	}
	return h.odds / (score + pieceFraming)
}

// hedges lists a neighbour's, in rank order. It leaves out the pieces in taken, and adds to that.
func (in *Input) hedges(peer *fleet.Site, jobs []*ranked, taken map[*pieces.Patch]span.Set, b *Booking) (hedges []hedge) {
	sent, stale := in.doubts(peer), in.staleOdds(peer)
	// The ground would not hear of a copy from here in time, and would send its own. That
	// is worth it only while routes fail.
	copying := in.Fleet.Self == in.Fleet.Ground || !in.farFromGround(peer) || in.rescue() > mostRescue/3
	for _, j := range jobs {
		if !peer.Reaches[j.Cluster.Node] {
			continue
		}
		early, first := in.early(peer, j.Cluster), insuranceOdds
		if j.Cluster != peer && !slices.Contains(peer.Onward, j.Cluster) {
			first = detourOdds
		}
		for i, p := range j.Patches {
			wanted, presumed := in.unconfirmed(j, i), j.Cluster.Presumed(p)
			wanted = wanted.And(p.Held).Minus(taken[p])
			if len(wanted) == 0 {
				continue
			}
			taken[p] = taken[p].Or(wanted)
			listed := wanted.And(peer.Has[p.Short])
			add := func(some span.Set, odds float64, fresh, doubted bool) {
				if len(some) > 0 && odds >= leastOdds {
					if len(j.lacking[i]) == 0 && len(presumed) == 0 {
						odds *= deliveredOdds
					}
					if early {
						odds *= earlyOdds
					}
					hedges = append(hedges, hedge{doubt{some, odds}, j, p, fresh, doubted})
				}
			}
			for _, d := range sent[p] {
				add(d.pieces.And(wanted).Minus(listed), d.odds, false, false)
				add(d.pieces.And(listed), d.odds*stale, false, true)
				wanted = wanted.Minus(d.pieces)
			}
			add(wanted.And(listed), stale, false, true)
			if j.Cluster == peer || copying && in.Now.Sub(j.Since) < presumedLife {
				add(wanted.Minus(listed).And(presumed), presumedOdds, true, false)
			}
			if copying || j.Cluster == peer || j.Stalled() {
				unsent, expected := wanted.Minus(listed).Minus(presumed), b.expectedAt(peer, p)
				add(unsent.And(expected), 1, true, false)
				add(unsent.Minus(expected), first, true, false)
			}
		}
	}
	return hedges
}

// early reports whether a relay can get nothing to a cluster until well into this link's next contact.
func (in *Input) early(relay, cluster *fleet.Site) bool {
	// step is the time for a hedge to cross. Times that are rounded to it have known routes.
	const step = 10 * time.Minute
	next, planned := in.Fleet.NextContact(in.Fleet.Self, relay, relay.Contact.End)
	if !planned || relay == cluster {
		return false
	}
	arrives, _ := in.Fleet.Arrival(relay.Node, cluster.Node, in.Now.Truncate(step/2).Add(relay.Contact.Delay))
	return arrives.After(next.Start.Add(next.Delay + step))
}

// expectedAt is the pieces of a patch that a booking, which may be nil, brings to a site.
func (b *Booking) expectedAt(site *fleet.Site, p *pieces.Patch) (expected span.Set) {
	if b == nil || b.accounts[p] == nil {
		return nil
	}
	for _, c := range b.accounts[p].copies {
		if c.booked && c.vertex.Site == site {
			expected = expected.Or(c.pieces)
		}
	}
	return expected
}

// unconfirmed is the pieces of one of a job's patches that are wanted, or only presumed delivered.
func (in *Input) unconfirmed(j *ranked, i int) span.Set {
	if len(j.Cluster.Presumed(j.Patches[i])) == 0 {
		return j.wanted[i]
	}
	return in.Fleet.Unconfirmed(j.Cluster, j.Patches[i])
}

// staleOdds is the odds that a neighbour has lost a piece that it once listed.
func (in *Input) staleOdds(peer *fleet.Site) float64 {
	// A near one says what it holds as the contact opens.
	told := peer.Answers(in.Links.Heard(peer.Node)) || peer.KnownAt.After(peer.Contact.Start) || in.Now.Sub(peer.Contact.Start) < 2*fleet.Nearby
	if peer.Role != message.Relay || peer.Contact.Delay <= fleet.Nearby && told {
		return 0
	}
	return min(1, staleOdds*in.Now.Add(peer.Contact.Delay).Sub(peer.KnownAt).Hours())
}

// doubts sums up the pieces sent to a neighbour of which there is no word. Odds of
// zero mean that it is too soon to send them again.
func (in *Input) doubts(peer *fleet.Site) map[*pieces.Patch][]doubt {
	doubts, overdue := map[*pieces.Patch][]doubt{}, in.overdue(peer)
	c, heard := peer.Contact, in.Links.Heard(peer.Node)
	gap := seconds(min(c.End.Sub(c.Start), fleet.RefreshGap).Seconds() / repeatsPerContact * (0.25 + 1.25*peer.Luck))
	for _, r := range in.Links.Runs(peer.Node) {
		first, again := max(pendingOdds, 1-in.Fleet.Self.Surveys[peer.Node].Reliability()), againOdds
		switch {
		case r.Arrives.IsZero(), peer.Answers(heard) && heard.After(r.Arrives), in.Now.Sub(r.Arrives) < gap-c.Delay,
			c.Delay <= fleet.Nearby && peer.Dormant(r.Patch) && in.Now.Sub(r.Arrives) < dormantRepeat:
			first, again = 0, 0
		case !r.Missed.IsZero() || overdue(r.Arrives):
			first = overdueOdds
		}
		doubts[r.Patch] = withCopy(doubts[r.Patch], span.Set{r.Span}, first, again)
	}
	return doubts
}

// withCopy notes that some pieces were sent once more. Their odds become first if
// that was the first time, and are otherwise multiplied by again.
func withCopy(doubts []doubt, sent span.Set, first, again float64) []doubt {
	moved := []doubt{{sent, first}}
	for k, d := range doubts {
		if both := d.pieces.And(sent); len(both) > 0 {
			odds := d.odds * again
			if odds > 0 {
				odds = max(odds, leastOdds)
			}
			doubts[k].pieces, moved[0].pieces = d.pieces.Minus(both), moved[0].pieces.Minus(both)
			moved = append(moved, doubt{both, odds})
		}
	}
	for _, m := range moved {
		if k := slices.IndexFunc(doubts, func(d doubt) bool { return d.odds == m.odds }); k >= 0 {
			doubts[k].pieces = doubts[k].pieces.Or(m.pieces)
		} else if len(m.pieces) > 0 {
			doubts = append(doubts, m)
		}
	}
	return doubts
}

// farFromGround reports whether the ground sends to a relay without first
// hearing what it holds.
func (in *Input) farFromGround(relay *fleet.Site) bool {
	c, ok := in.Fleet.NextContact(in.Fleet.Ground, relay, in.Now)
	return ok && c.Delay > fleet.Nearby
}
