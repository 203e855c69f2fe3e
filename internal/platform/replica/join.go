package replica

import (
	"cmp"
	"math/bits"
	"time"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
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
	// invited is the lineage whose founding this replica is taking part in.
	invited lineage
	lapse   *loop.Alarm // of the reform
	// reformedAt is when the last reform was taken up, if one was.
	reformedAt time.Duration
	// retiredIn is the epoch last given to Retire.
	retiredIn uint64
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
			g.enrol(p)
		}
	}
	g.trackFounding()
	if g.reform.Epoch <= g.store.Identity.Lineage.Epoch || !g.alone() && g.countPeers(isParty) == 0 {
		g.dropReform()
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
	} else if g.node == nil && !g.retired() {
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

// chooseLineage returns the lineage that this replica belongs in, or zero. One
// that is not agreed counts only for those who are founding it, and its other
// holders count as empty.
//
// Two lineages can get one epoch if a founding is cut off. A replica then leaves
// its own only if both peers hold the other, since its own has committed nothing.
func (g *Group) chooseLineage() lineage {
	counted := func(i identity) lineage {
		if i.Agreed || i.holds(g.invited) {
			return i.Lineage
		}
		return lineage{}
	}
	var best lineage
	var longest uint64
	for _, p := range g.peers {
		if p.heard == nil {
			continue
		}
		// Of two rivals, only one can have had a leader to lengthen its log.
		l, grown := counted(p.heard.Identity), p.heard.Last.Index-p.heard.Identity.From.Last.Index
		if cmp.Or(cmp.Compare(l.Epoch, best.Epoch), cmp.Compare(grown, longest), cmp.Compare(l.ID, best.ID)) > 0 {
			best, longest = l, grown
		}
	}
	mine := counted(g.store.Identity)
	outvoted := g.countPeers(func(p *peer) bool { return p.holds(best) }) == len(g.peers)
	if best.Epoch > mine.Epoch || best.Epoch == mine.Epoch && outvoted {
		return best
	}
	return mine
}

func (m members) count() int { return bits.OnesCount8(uint8(m)) }

// catchUp is the rule for old and empty disks: read every other member afresh,
// copy the most up-to-date log, take the highest term, and spend the vote in it.
// A disk that went back may have forgotten an entry that it helped to commit, or a
// vote. Each was shared with at least one other member, so reading both recovers it.
func (g *Group) catchUp(target lineage) {
	var all, holders, silent, unaware members
	var source *peer
	var best position
	if mine := g.store.Identity; mine.holds(target) {
		all, holders, best = mine.Members, only(g.index), g.store.last()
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
	// Only a founding that this process witnesses excuses it from reading a
	// peer. No disk can know that its epoch was the last that it took part in.
	sure := target == g.invited
	switch {
	case holders == 0, !sure && silent != 0:
		g.awaited = silent
	case all&silent != 0:
		g.awaited = all & silent
	case (all &^ holders).count() > 1:
		// Two lost disks may have held the only copies of a committed entry.
	case !g.store.Identity.Agreed && g.store.Identity.From.above(rank{target.Epoch, best}):
		// This replica's abandoned founding holds more than it would copy.
	case g.backupPasses(rank{target.Epoch, best}):
		// The others began anew. Only a reform may choose between them and the backup.
	case source != nil:
		g.beginFetch(source, target)
	case all&unaware != 0:
		// Each member must know to read this replica when it next starts.
		g.awaited = all & unaware
	case holders.count() == 1 && (!g.alone() || all != holders):
		// It is a founder whom nobody has joined yet, or is alone with a log that others may have lengthened.
		g.awaited = unaware
	default:
		g.store.Identity.Agreed = true
		g.spendVote(0)
		g.admitting = true
		g.save(&disk.Batch{}, func() { g.admitting, g.trusted = false, true })
	}
}

// backupPasses reports whether this disk was restored, with more than a log can hold.
func (g *Group) backupPasses(log rank) bool {
	mine, last := g.store.Identity, g.store.last()
	if mine.Members != 0 || mine.Lineage.Epoch != log.Epoch {
		return mine.Members == 0 && mine.Lineage.Epoch > log.Epoch
	}
	return last.Index > log.Last.Index || last.Term > log.Last.Term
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
