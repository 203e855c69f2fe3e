package replica

import (
	"cmp"
	"math/bits"

	"github.com/fxamacker/cbor/v2"

	"lodestar/internal/disk"
	"lodestar/internal/wire"
)

// joining is the state of the rule for old and empty disks, and of reforms.
type joining struct {
	// durable is the store's identity as of the last sync.
	durable identity
	// trusted is set once this process holds everything that it, or any
	// earlier process in its place, can have promised in this lineage.
	trusted   bool
	admitting bool // waiting for the sync that sets trusted
	awaited   members
	fetch     *fetch
	reform    reform
}

// reform is a wish for a new epoch. It spreads in reports, and is never stored,
// so an old disk cannot bring it back.
type reform struct {
	Epoch uint64          `cbor:"1,keyasint,omitempty"`
	Note  cbor.ByteString `cbor:"2,keyasint,omitempty"`
}

// Reform begins a new epoch from the best log among the replicas in reach, as
// soon as there are two, empty or not. One call on one replica is enough, and
// more do no harm. It does nothing unless epoch is above Status.HighestEpoch,
// and is forgotten if they all restart first. The machines get note in NewEpoch.
func (g *Group) Reform(epoch uint64, note []byte) {
	g.wish(reform{Epoch: epoch, Note: cbor.ByteString(note)})
	g.wake()
}

func (g *Group) wish(r reform) {
	if r.Epoch > max(g.reform.Epoch, g.highestEpoch(), FirstEpoch) {
		g.reform = r
	}
}

func (g *Group) highestEpoch() uint64 {
	epoch := g.store.Identity.Lineage.Epoch
	for _, p := range g.peers {
		if p.heard != nil {
			epoch = max(epoch, p.heard.Identity.Lineage.Epoch)
		}
	}
	return epoch
}

// settled reports whether the disk is sure to come back in the log's lineage.
func (g *Group) settled() bool {
	now := g.store.Identity
	return now == g.durable || g.durable.holds(now.Lineage)
}

// join decides whether Raft may run, and otherwise takes the next step to it.
func (g *Group) join() {
	for _, p := range g.peers {
		if p.heard != nil {
			g.wish(p.heard.Reform)
			g.enrol(p)
		}
	}
	if g.reform.Epoch <= g.store.Identity.Lineage.Epoch {
		g.reform = reform{}
	}
	if g.fetch != nil || g.admitting || !g.settled() {
		return
	}
	g.awaited = 0
	if g.reform.Epoch > g.highestEpoch() {
		g.stopRaft()
		g.found()
		return
	}
	target := g.chooseLineage()
	if !g.store.Identity.holds(target) {
		g.stopRaft()
		g.trusted = false
	}
	if !g.trusted {
		g.catchUp(target)
	} else if g.node == nil {
		g.startRaft()
	}
}

// enrol records the members that p knows of, which include itself.
func (g *Group) enrol(p *peer) {
	mine := &g.store.Identity
	if mine.Members != 0 && p.holds(mine.Lineage) && p.heard.Identity.Members&^mine.Members != 0 {
		mine.Members |= p.heard.Identity.Members
		g.save(&disk.Batch{}, func() {})
	}
}

// save writes b with the meta, and calls done once both are durable.
func (g *Group) save(b *disk.Batch, done func()) {
	g.store.write(b)
	written := g.store.Identity
	g.sync(func() {
		g.durable = written
		done()
	})
}

// chooseLineage returns the lineage that this replica belongs in, or zero.
//
// Two lineages can get one epoch if a founder is cut off at once. A replica
// then leaves its own only if both peers hold the other, since in that case
// its own has committed nothing.
func (g *Group) chooseLineage() lineage {
	var best identity
	for _, p := range g.peers {
		if p.heard == nil || p.heard.Identity.Members == 0 {
			continue
		}
		theirs := p.heard.Identity
		if cmp.Or(
			cmp.Compare(theirs.Lineage.Epoch, best.Lineage.Epoch),
			cmp.Compare(theirs.Members.count(), best.Members.count()),
			cmp.Compare(theirs.Lineage.ID, best.Lineage.ID),
		) > 0 {
			best = theirs
		}
	}
	mine := g.store.Identity
	outvoted := g.countPeers(func(p *peer) bool { return p.holds(best.Lineage) }) == len(g.peers)
	if mine.Members == 0 || best.Lineage.Epoch > mine.Lineage.Epoch ||
		best.Lineage.Epoch == mine.Lineage.Epoch && outvoted {
		return best.Lineage
	}
	return mine.Lineage
}

func (m members) count() int { return bits.OnesCount8(uint8(m)) }

// catchUp is the rule for old and empty disks: read every other member afresh,
// copy the most up-to-date log, take the highest term, and spend the vote in it.
func (g *Group) catchUp(target lineage) {
	var all, holders, silent, unaware members
	var source *peer
	var best position
	if g.store.Identity.holds(target) {
		all, holders, best = g.store.Identity.Members, only(g.index), g.store.last()
	}
	for _, p := range g.peers {
		if p.heard == nil {
			silent |= only(p.index)
		}
		if !p.holds(target) || !p.heard.Identity.Members.has(g.index) {
			unaware |= only(p.index)
		}
		if p.holds(target) {
			all, holders = all|p.heard.Identity.Members, holders|only(p.index)
			if p.heard.Last.compare(best) > 0 {
				source, best = p, p.heard.Last
			}
		}
	}
	switch {
	case holders == 0:
		g.awaited = silent
	case all&silent != 0:
		g.awaited = all & silent
	case (all &^ holders).count() > 1:
		// Two lost disks may have held the only copies of a committed entry.
	case source != nil:
		g.beginFetch(source, target)
	case all&unaware != 0:
		// Each member must know to read this replica when it next starts.
		g.awaited = all & unaware
	default:
		g.spendVote(0)
		g.admitting = true
		g.save(&disk.Batch{}, func() { g.admitting, g.trusted = false, true })
	}
}

// spendVote moves to the highest term in sight, and at least to term. An
// earlier process in this place may have voted in it.
func (g *Group) spendVote(term uint64) {
	for _, p := range g.peers {
		if p.heard != nil {
			term = max(term, p.heard.Term)
		}
	}
	g.store.Term, g.store.Vote = max(term, g.store.Term), raftID(g.index)
}

// found begins the wished-for epoch, if this replica is the one to do so: the
// first whose disk works, once all in reach have stopped their logs. Any two
// that stop have fenced the old group, and hold all that it committed unless a
// disk was lost.
func (g *Group) found() {
	var source *peer
	best := g.report()
	for _, p := range g.peers {
		switch {
		case !p.up:
		case p.heard == nil || p.heard.Reform.Epoch != g.reform.Epoch || p.heard.Run != 0,
			p.index < g.index && !p.heard.Stalled:
			g.awaited |= only(p.index)
		case cmp.Or(
			cmp.Compare(p.heard.Identity.Lineage.Epoch, best.Identity.Lineage.Epoch),
			p.heard.Last.compare(best.Last),
		) > 0:
			source, best = p, *p.heard
		}
	}
	switch {
	case g.countPeers(func(p *peer) bool { return p.up }) == 0:
		g.awaited = everyone &^ only(g.index)
	case g.awaited != 0 || g.stalled:
	case source != nil:
		g.beginFetch(source, best.Identity.Lineage)
		g.fetch.founding = true
	default:
		g.beginEpoch(&disk.Batch{})
	}
}

// beginEpoch writes b, and ends the log with the entry that tells the machines.
// Every member copies that log before it votes, so the entry cannot be lost.
func (g *Group) beginEpoch(b *disk.Batch) {
	s := g.store
	g.spendVote(0)
	s.Term++
	s.Identity = identity{lineage{g.reform.Epoch, g.loop.Rand().Uint64()}, only(g.index)}
	first := wire.Encode(command{Epoch: g.reform.Epoch, Body: []byte(g.reform.Note)})
	s.append(b, []entry{{position{s.Term, s.last().Index + 1}, first}})
	g.log.Warn("beginning a new epoch", "epoch", g.reform.Epoch)
	g.trusted = false
	g.save(b, func() {})
}
