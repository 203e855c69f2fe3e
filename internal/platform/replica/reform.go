package replica

import (
	"time"

	"github.com/fxamacker/cbor/v2"

	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/wire"
)

// reformPatience is how long a replica stays stopped for a reform that makes
// no progress.
const reformPatience = 10 * time.Second

// reform is a request for a new epoch. It spreads in reports, but only over the
// sessions that existed when it came, and is never stored. Otherwise a replica
// that missed the epoch could begin it again, with one that had since lost it.
type reform struct {
	Epoch uint64          `cbor:"1,keyasint,omitempty"`
	Note  cbor.ByteString `cbor:"2,keyasint,omitempty"`
	// Best is the best log that the caller had in reach. If its holder fails,
	// the other two must not go on from less, and so overwrite it.
	Best rank `cbor:"3,keyasint,omitzero"`
}

// Reform begins a new epoch from the best log among the replicas now in reach,
// empty or not, and fails with ErrAlone if a group of three has no other. The machines get
// note in NewEpoch. It does nothing unless epoch is above Status.HighestEpoch.
//
// One call on one replica is enough, unless one fails meanwhile, and more do no
// harm. But a call must not outlive the situation that it was meant for: only
// a disk remembers that an epoch has been used.
func (g *Group) Reform(epoch uint64, note []byte) error {
	if !g.alone() && g.countPeers(func(p *peer) bool { return p.heard != nil }) == 0 {
		return ErrAlone
	}
	if epoch > g.highestEpoch() {
		best := g.store.Identity.rank(g.store.last())
		for _, p := range g.peers {
			if p.heard != nil && p.heard.Identity.rank(p.heard.Last).above(best) {
				best = p.heard.Identity.rank(p.heard.Last)
			}
		}
		g.takeUpReform(reform{Epoch: epoch, Note: cbor.ByteString(note), Best: best})
		g.wake()
	}
	return nil
}

func (g *Group) takeUpReform(r reform) {
	if r.Epoch <= max(g.reform.Epoch, g.store.Identity.Lineage.Epoch, FirstEpoch) {
		return
	}
	g.dropReform()
	g.reform, g.reformedAt = r, g.loop.Elapsed()
	g.lapse.Within(g.wall(reformPatience))
	// A peer with no report counts as out of reach. Its process may be up with no replica
	// running, as when its disk is full, and the other two would wait for it without end.
	for _, p := range g.peers {
		p.party = p.heard != nil
	}
}

// SlowReform gives the loop's Elapsed at the last reform, whoever called for it, if a disk in reach
// is slow, and how long its syncs may take. A newer reform would start them again.
func (g *Group) SlowReform() (began, takes time.Duration, ok bool) {
	return g.reformedAt, reformSyncs * g.slowest(), g.reformedAt != 0 && (g.loop.Elapsed() < g.lateUntil || g.slowest() > 0)
}

func isParty(p *peer) bool { return p.party }

func (g *Group) dropReform() {
	g.reform = reform{}
	g.lapse.Stop()
	for _, p := range g.peers {
		p.party = false
	}
}

// trackFounding keeps invited for as long as a peer takes part in that founding, and
// never changes it for a rival founding of the same epoch.
func (g *Group) trackFounding() {
	for _, p := range g.peers {
		if p.party && p.heard != nil && p.heard.Identity.Lineage.Epoch == g.reform.Epoch && g.invited.Epoch != g.reform.Epoch {
			g.invited = p.heard.Identity.Lineage
		}
	}
	if g.countPeers(func(p *peer) bool {
		return p.holds(g.invited) || p.heard != nil && p.heard.Reform.Epoch == g.invited.Epoch
	}) == 0 {
		g.invited = lineage{}
	}
}

func (g *Group) reformLapsed() {
	if g.fetch != nil || g.pinned() || g.loop.Elapsed() < g.reformedAt+g.patienceFor(reformSyncs) {
		g.lapse.Within(g.wall(reformPatience))
		return
	}
	g.dropReform()
	g.wake()
}

// stoppedFor reports whether p has stopped its log for this replica's reform.
func (g *Group) stoppedFor(p *peer) bool {
	return p.party && p.heard != nil && p.heard.Reform.Epoch == g.reform.Epoch && p.heard.Run == 0
}

// found begins the reform's epoch, if this replica is the one to do so: the
// first whose disk works, once all in reach have stopped their logs. Any two
// that stop have fenced the old group, and hold all that it committed unless a
// disk was lost.
func (g *Group) found() {
	var source *peer
	best := g.store.Identity.rank(g.store.last())
	for _, p := range g.peers {
		switch {
		case !p.party:
		case !g.stoppedFor(p), p.index < g.index && !p.heard.Stalled:
			g.awaited |= only(p.index)
		case p.heard.Identity.rank(p.heard.Last).above(best):
			source, best = p, p.heard.Identity.rank(p.heard.Last)
		}
	}
	switch {
	case g.awaited != 0 || g.stalled || g.reform.Best.above(best):
	case source != nil:
		g.beginFetch(source, source.heard.Identity.Lineage)
		g.fetch.founding = true
	default:
		if g.late { // or a peer that calls again during each write would never learn to wait
			g.announce()
		}
		g.beginEpoch(&disk.Batch{}, best)
	}
}

// beginEpoch writes b, and ends the log with the entry that tells the machines.
// Every member copies that log before it votes, so the entry cannot be lost.
func (g *Group) beginEpoch(b *disk.Batch, from rank) {
	s := g.store
	g.spendVote(0)
	s.Term++
	g.invited = lineage{g.reform.Epoch, g.loop.Rand().Uint64()}
	s.Identity = identity{Lineage: g.invited, Members: only(g.index), Agreed: g.alone(), From: from}
	first := wire.Encode(command{Epoch: g.reform.Epoch, Body: []byte(g.reform.Note)})
	s.append(b, []entry{{position{s.Term, s.last().Index + 1}, first}})
	g.log.Warn("beginning a new epoch", "epoch", g.reform.Epoch)
	g.trusted = false
	g.save(b, func() {})
}
