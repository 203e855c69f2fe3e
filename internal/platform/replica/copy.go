package replica

import (
	"slices"
	"time"

	"lodestar/internal/platform/disk"
)

// pinAfterCopy is how long the log is kept for a peer that has taken a copy.
const pinAfterCopy = 10 * time.Second

// partsAhead is how many parts of a whole copy are asked for at once. Each would otherwise wait for two busy loops and a sync.
const partsAhead = 4

// request asks for the next part of a copy. The first with an ID begins it.
type request struct {
	ID      uint64   `cbor:"1,keyasint"`
	First   bool     `cbor:"2,keyasint,omitempty"`
	Lineage lineage  `cbor:"3,keyasint,omitempty"`
	Applied position `cbor:"4,keyasint,omitempty"`
	// Joins is set if the asker reads part.Cut. Release 4.0 would store a value without its beginning.
	Joins bool `cbor:"5,keyasint,omitempty"`
}

// header describes the moment that a copy or a backup is of.
type header struct {
	Meta   meta     `cbor:"1,keyasint"`
	Last   position `cbor:"2,keyasint,omitempty"`
	Leader bool     `cbor:"3,keyasint,omitempty"`
	// Whole copies hold the machines' keys and the log from Meta.Base. Others
	// hold only the log after what the asker has applied.
	Whole bool `cbor:"4,keyasint,omitempty"`
}

// part is one step of a copy or a backup. The first has the header.
type part struct {
	ID      uint64  `cbor:"1,keyasint,omitempty"`
	Header  *header `cbor:"2,keyasint,omitempty"`
	Items   []item  `cbor:"3,keyasint,omitempty"`
	Entries []entry `cbor:"4,keyasint,omitempty"`
	Final   bool    `cbor:"5,keyasint,omitempty"`
	Refused bool    `cbor:"6,keyasint,omitempty"`
	// Number counts a copy's parts from 1, since the LAN drops one that is too large. Release 3.1 gives none.
	Number uint64 `cbor:"7,keyasint,omitempty"`
	// Cut is the next piece of a value that is too large for one message. The last of the next Items has the rest.
	Cut []byte `cbor:"8,keyasint,omitempty"`
}

// serving is a copy on its way out.
type serving struct {
	id      uint64
	keys    *dump // nil if the asker needs none
	entries []entry
	sent    uint64
	joins   bool
	// items have been read, and wait until the last one's value is short enough.
	items []item
}

// cutBytes is the most of one value that a part of a copy carries.
const cutBytes = 4 * partBytes

// nextKeys gives the Items or the Cut of a part.
func (s *serving) nextKeys() (items []item, cut []byte) {
	if s.items == nil {
		s.items = s.keys.next()
	}
	if last := len(s.items) - 1; s.joins && last >= 0 && len(s.items[last].Value) > cutBytes {
		value := s.items[last].Value
		s.items[last].Value = value[cutBytes:]
		return nil, value[:cutBytes]
	}
	items, s.items = s.items, nil
	return items, nil
}

func (g *Group) serve(p *peer, r request) {
	out := part{ID: r.ID}
	if s := g.store; r.First {
		continues := r.Lineage == s.Identity.Lineage && s.at(r.Applied.Index) == r.Applied
		out.Header = &header{Meta: s.meta, Last: s.last(), Leader: g.report().Leader, Whole: !continues}
		if continues {
			p.serving = &serving{id: r.ID, entries: s.after(r.Applied.Index)}
		} else {
			p.serving = &serving{id: r.ID, entries: s.after(s.Base.Index), keys: newDump(s), joins: r.Joins}
		}
	}
	s := p.serving
	if s == nil || s.id != r.ID {
		g.send(p, message{Part: &part{ID: r.ID, Refused: true}})
		return
	}
	s.sent++
	out.Number = s.sent
	if s.items != nil || s.keys != nil && !s.keys.done() {
		out.Items, out.Cut = s.nextKeys()
	} else {
		for size := 0; len(s.entries) > 0 && size < partBytes; s.entries = s.entries[1:] {
			out.Entries = append(out.Entries, s.entries[0])
			size += len(s.entries[0].Data) + itemOverhead
		}
		out.Final = len(s.entries) == 0
	}
	if out.Final {
		p.serving, p.pinned = nil, g.loop.Elapsed()+g.wall(pinAfterCopy)
	}
	g.send(p, message{Part: &out})
}

// dropStalledCopies keeps the log from growing for as long as a peer stalls. A disk
// that is only slow stalls at every part, and must still come to the last.
func (g *Group) dropStalledCopies() {
	for _, p := range g.peers {
		if p.serving == nil || p.heard == nil || !p.heard.Stalled {
			continue
		}
		if left := p.stalledAt + g.patienceFor(stallSyncs) - g.loop.Elapsed(); left > 0 {
			g.leave.Within(left)
		} else {
			p.serving = nil
		}
	}
}

// pinned reports whether a peer will need the log that follows its copy.
func (g *Group) pinned() bool {
	return slices.ContainsFunc(g.peers, func(p *peer) bool {
		return p.serving != nil || p.pinned > g.loop.Elapsed()
	})
}

// fetch is a copy on its way in. Raft does not run meanwhile, and nothing
// changes but the new slot until the last part has come.
type fetch struct {
	id       uint64
	from     *peer
	lineage  lineage
	founding bool // the copy is the start of a new epoch
	slot     uint32
	header   *header
	entries  []entry
	received uint64
	// cut gathers the Cut of the parts since the last that had Items.
	cut []byte
}

func (g *Group) beginFetch(from *peer, l lineage) {
	var r request
	if s := g.store; s.Identity.holds(l) {
		r.Lineage, r.Applied = l, s.at(s.Applied)
	}
	g.askForCopy(from, l, r)
}

// CopyLeader begins to replace the machines' state by the leader's, if another replica leads.
// Their Load shows that it has, and until then the call may be repeated.
func (g *Group) CopyLeader() {
	for _, p := range g.peers {
		if p.index == g.Status().Leader && g.fetch == nil && !g.stalled {
			g.stopRaft()
			g.askForCopy(p, g.store.Identity.Lineage, request{})
			g.wake()
		}
	}
}

func (g *Group) askForCopy(from *peer, l lineage, r request) {
	if g.stalled {
		return
	}
	s, random := g.store, g.loop.Rand()
	g.fetch = &fetch{id: random.Uint64(), from: from, lineage: l, slot: s.Slot + 1 + random.Uint32N(1<<31)}
	r.ID, r.First, r.Joins = g.fetch.id, true, true
	g.send(from, message{Ask: &r})
}

// endFetch leaves it to join to begin another, if one is needed.
func (g *Group) endFetch() {
	g.fetch = nil
	g.sweep(statePrefix)
}

func (g *Group) receivePart(from *peer, in part) {
	f := g.fetch
	if f == nil || f.from != from || f.id != in.ID {
		return
	}
	if in.Header != nil {
		f.header = in.Header
	}
	f.received++
	missed := in.Number != 0 && in.Number != f.received
	if missed {
		g.log.Error("a part of a copy did not come", "peer", from.index, "part", f.received)
	}
	if missed || in.Refused || f.header == nil || !g.wanted(f) {
		g.endFetch()
		return
	}
	f.entries = append(f.entries, in.Entries...)
	if in.Final {
		g.install(f)
		return
	}
	f.cut = append(f.cut, in.Cut...)
	if last := len(in.Items) - 1; last >= 0 && f.cut != nil {
		in.Items[last].Value, f.cut = append(f.cut, in.Items[last].Value...), nil
	}
	var b disk.Batch
	setItems(&b, f.slot, in.Items)
	g.kv.Write(&b)
	// Those that are asked for beyond the last are refused, by when the copy has ended.
	for ahead := 1; in.Number == 1 && f.header.Whole && ahead < partsAhead; ahead++ {
		g.send(from, message{Ask: &request{ID: f.id}})
	}
	g.sync(func() {
		if g.fetch == f {
			g.send(from, message{Ask: &request{ID: f.id}})
		}
	})
}

// wanted reports whether a copy is still what it was asked for as.
func (g *Group) wanted(f *fetch) bool {
	h := f.header
	switch {
	case h.Meta.Identity.Lineage != f.lineage:
		return false
	case f.founding:
		return g.reform.Epoch > g.highestEpoch() && g.stoppedFor(f.from)
	case g.trusted:
		// A running member's log may be overwritten only by a current leader's.
		return h.Leader && h.Meta.Term >= g.store.Term
	}
	return true
}

func (g *Group) install(f *fetch) {
	s, theirs := g.store, f.header.Meta
	g.fetch = nil
	if heard := f.from.heard; heard != nil {
		heard.Last = f.header.Last // it has moved since, and Raft will bring the rest
	}
	var b disk.Batch
	if f.header.Whole {
		s.Slot, s.Applied, s.AppliedEpoch = f.slot, theirs.Applied, theirs.AppliedEpoch
		s.replaceLog(&b, theirs.Base, f.entries)
	} else {
		s.append(&b, f.entries)
	}
	g.spendVote(theirs.Term)
	if f.founding {
		g.beginEpoch(&b, theirs.Identity.rank(f.header.Last))
	} else {
		if !s.Identity.holds(f.lineage) {
			s.Identity = theirs.Identity
		}
		s.Identity.Members |= theirs.Identity.Members | only(g.index)
		s.Identity.Agreed = s.Identity.Agreed || theirs.Identity.Agreed
		g.admitting = true
		g.save(&b, func() { g.admitting = false })
	}
	if f.header.Whole {
		g.log.Info("copied a peer's state", "peer", f.from.index, "applied", s.Applied)
		for _, p := range g.peers {
			p.serving = nil
		}
		g.backups = nil
		g.load()
	}
}
