package replica

import (
	"time"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// report is what a replica tells its peers about itself: at the start of each
// session, and when anything in it changes, other than Last.
type report struct {
	Identity identity `cbor:"1,keyasint,omitempty"`
	Term     uint64   `cbor:"2,keyasint,omitempty"`
	Last     position `cbor:"3,keyasint,omitempty"`
	// Trusted says that the replica has read its peers since it started, and has not retired.
	Trusted bool `cbor:"4,keyasint,omitempty"`
	// Run differs each time that the replica starts Raft, and is 0 without it.
	Run     uint64 `cbor:"5,keyasint,omitempty"`
	Leader  bool   `cbor:"6,keyasint,omitempty"`
	Stalled bool   `cbor:"7,keyasint,omitempty"`
	Reform  reform `cbor:"8,keyasint,omitempty"`
	// Voting is set while it writes a term or a vote.
	Voting  bool    `cbor:"9,keyasint,omitempty"`
	Fitness fitness `cbor:"10,keyasint,omitzero"`
	// Late is set if its last sync stalled before it ended.
	Late bool `cbor:"11,keyasint,omitempty"`
	// Slow is how many seconds its syncs take, if its disk has proved to be slow.
	Slow uint32 `cbor:"12,keyasint,omitempty"`
}

// message holds one of its fields, besides the version.
type message struct {
	Version int `cbor:"1,keyasint"`
	// Hello asks for a report. One sent before the peer listened was lost.
	Hello  bool     `cbor:"2,keyasint,omitempty"`
	Report *report  `cbor:"3,keyasint,omitempty"`
	Raft   []byte   `cbor:"4,keyasint,omitempty"`
	Ask    *request `cbor:"5,keyasint,omitempty"`
	Part   *part    `cbor:"6,keyasint,omitempty"`
	// Absent takes back the last report. Until the next, the sender counts as out of reach.
	Absent bool `cbor:"7,keyasint,omitempty"`
	// Heard is a neighbour of the site that the sender has just heard.
	Heard uint64 `cbor:"8,keyasint,omitempty"`
}

// peer is what is known of another replica. Nothing in it outlives a session,
// so its report was always made after this process started.
type peer struct {
	index int
	up    bool
	heard *report // nil until it has answered
	told  *report // nil if it is owed one
	party bool    // to this replica's reform
	left  bool    // once this replica has taken back its report
	// serving is the copy that it is taking, and pinned is until when the log
	// is kept for it afterwards.
	serving *serving
	pinned  time.Duration
	// stalledAt is when it last said that its disk had stalled.
	stalledAt time.Duration
}

func (p *peer) holds(l lineage) bool { return p.heard != nil && p.heard.Identity.holds(l) }

// running reports whether p takes part in this replica's Raft group.
func (g *Group) running(p *peer) bool { return p.holds(g.store.Identity.Lineage) && p.heard.Run != 0 }

// useful reports whether p can store entries and vote.
func (g *Group) useful(p *peer) bool { return g.running(p) && !p.heard.Stalled }

func writes(p *peer) bool { return p.heard != nil && !p.heard.Stalled }

func (g *Group) countPeers(test func(*peer) bool) (n int) {
	for _, p := range g.peers {
		if test(p) {
			n++
		}
	}
	return n
}

// peer returns nil for this replica's own index, or one outside the group.
func (g *Group) peer(index int) *peer {
	for _, p := range g.peers {
		if p.index == index {
			return p
		}
	}
	return nil
}

func (g *Group) send(to *peer, m message) {
	m.Version = version
	g.net.Send(lan.Replica(to.index), lan.Raft, wire.Encode(m))
}

func (g *Group) report() report {
	r := report{
		Identity: g.durable, Term: g.store.Term, Last: g.store.last(),
		Trusted: g.trusted && !g.retired(), Stalled: g.stalled, Late: g.late, Slow: g.slow, Voting: g.votes > 0, Fitness: g.fitness(),
	}
	if g.node != nil {
		r.Run, r.Leader = g.run, g.route.leader() == g.index
	}
	return r
}

// announce sends the reports that are owed. It waits while the log is of a
// lineage that is not yet durable.
func (g *Group) announce() {
	if !g.settled() {
		g.leaveIfStalled()
		return
	}
	r := g.report()
	for _, p := range g.peers {
		r.Reform = (reform{})
		if p.party {
			r.Reform = g.reform
		}
		if p.told != nil {
			p.told.Last = r.Last
		}
		if p.up && (p.told == nil || *p.told != r) {
			p.told, p.left = new(r), false
			g.send(p, message{Report: p.told})
		}
	}
}

// leaveIfStalled lets the other two go on without a replica that cannot report, as
// they would if it were cut off. They would otherwise wait until its disk had room.
//
// Leaving ends a founding, and the others cannot always go on alone. So a disk that
// has proved to be only slow gets longer, or it would end every founding in turn. So does one of a pair.
func (g *Group) leaveIfStalled() {
	if !g.stalled {
		return
	}
	if left := g.stalledAt + g.patienceFor(stallSyncs) - g.loop.Elapsed(); (g.slow > 0 || g.inPair()) && left > 0 {
		g.leave.Within(left)
		return
	}
	g.dropReform()
	for _, p := range g.peers {
		if p.up && !p.left {
			p.told, p.left = nil, true
			g.send(p, message{Absent: true})
		}
	}
}

// forget drops all that was heard from a peer.
func (g *Group) forget(p *peer) {
	*p = peer{index: p.index}
	if g.fetch != nil && g.fetch.from == p {
		g.endFetch()
	}
	g.lose(p)
}

// handler keeps the LAN's callbacks out of Group's exported methods.
type handler struct{ g *Group }

func (h handler) find(from lan.Peer) *peer {
	if from.Machine {
		return nil
	}
	return h.g.peer(from.Index)
}

func (h handler) Up(from lan.Peer) {
	if p := h.find(from); p != nil {
		p.up = true
		h.g.send(p, message{Hello: true})
	} else if from.Machine {
		h.g.machines++
	}
	h.g.wake()
}

func (h handler) Down(from lan.Peer) {
	if p := h.find(from); p != nil {
		h.g.forget(p)
	} else if from.Machine {
		h.g.machines--
	}
	h.g.wake()
}

func (h handler) Receive(from lan.Peer, data []byte) {
	p, g := h.find(from), h.g
	if p == nil {
		return
	}
	m, err := wire.Decode[message](data)
	if err == nil {
		err = checkVersion("its message", m.Version)
	}
	switch {
	case err != nil:
		g.log.Error("ignoring a replica", "peer", from, "error", err)
	case m.Hello:
		p.told, p.left = nil, false
	case m.Absent:
		g.forget(p)
		p.up = true
	case m.Report != nil:
		g.hear(p, m.Report)
	case m.Raft != nil:
		g.receiveRaft(p, m.Raft)
	case m.Ask != nil:
		g.serve(p, *m.Ask)
	case m.Part != nil:
		g.receivePart(p, *m.Part)
	case m.Heard != 0:
		g.checkHearing(m.Heard)
	}
	g.wake()
}

func (g *Group) hear(p *peer, r *report) {
	resumed := p.heard == nil || p.heard.Run != r.Run || p.heard.Stalled != r.Stalled
	if p.heard == nil || p.heard.Reform != r.Reform {
		g.takeUpReform(r.Reform)
		p.party = p.party || r.Reform.Epoch != 0 && r.Reform.Epoch == g.reform.Epoch
	}
	if r.Stalled && (p.heard == nil || !p.heard.Stalled) {
		p.stalledAt = g.loop.Elapsed()
	}
	voted := p.heard != nil && p.heard.Voting
	p.heard = r
	if r.Late {
		g.noteLate()
	}
	if resumed {
		g.resume(p)
	}
	if voted { // its vote comes behind this report
		g.campaigns = max(g.campaigns, 1)
	}
	g.heartbeat()
}
