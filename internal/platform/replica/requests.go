package replica

import (
	"encoding/binary"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const (
	// patience is how long a request waits for a leader, and a barrier in all.
	patience = 3 * time.Second
	// commitPatience is how long a proposal waits once it has gone to a leader.
	commitPatience = 10 * time.Second
)

// command is the data of a log entry: a machine's command, or a new epoch.
type command struct {
	Tag      Tag    `cbor:"1,keyasint,omitempty"`
	Body     []byte `cbor:"2,keyasint,omitempty"`
	Proposer uint64 `cbor:"3,keyasint,omitempty"`
	Number   uint64 `cbor:"4,keyasint,omitempty"`
	Epoch    uint64 `cbor:"5,keyasint,omitempty"`
}

// requests are this process's proposals and barriers. Each list is in order of
// both number and deadline.
type requests struct {
	proposer uint64 // differs on every start
	numbered uint64
	queued   []proposal
	sent     []proposal
	barriers []barrier
	expiry   *loop.Alarm
}

type proposal struct {
	number   uint64
	data     []byte
	deadline time.Duration
	done     func(any, error)
}

type barrier struct {
	// read numbers the question put to the leader, and index is its answer.
	// Each is 0 until then.
	read, index uint64
	deadline    time.Duration
	done        func(error)
}

// Propose commits a command from any replica, and calls done, which may be nil,
// with this replica's result of applying it. It waits a few seconds for a leader.
// One replica's commands apply in the order proposed, apart from those that fail.
func (g *Group) Propose(tag Tag, body []byte, done func(result any, err error)) {
	if done == nil {
		done = func(any, error) {}
	}
	if len(body) > MaxCommand {
		g.fail([]proposal{{done: done}}, ErrTooLarge)
		return
	}
	g.numbered++
	data := wire.Encode(command{Tag: g.space(tag).tag, Body: body, Proposer: g.proposer, Number: g.numbered})
	g.queued = append(g.queued, proposal{g.numbered, data, g.deadline(patience), done})
	g.wake()
}

// Barrier calls done once this replica has applied every command that was
// committed before the call, or with ErrUnavailable after a few seconds.
func (g *Group) Barrier(done func(error)) {
	g.barriers = append(g.barriers, barrier{deadline: g.deadline(patience), done: done})
	g.wake()
}

func (g *Group) deadline(d time.Duration) time.Duration {
	g.expiry.Within(g.wall(d))
	return g.loop.Elapsed() + g.wall(d)
}

// submit hands the waiting requests to the leader.
func (g *Group) submit() {
	if g.stalled { // this replica could not apply the answers
		g.abandon(g.loop.Elapsed() + g.wall(patience))
	}
	if g.route.lead == raft.None {
		return
	}
	for len(g.queued) > 0 {
		m := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(raftID(g.index))}
		for size := 0; len(g.queued) > 0 && size < partBytes; g.queued = g.queued[1:] {
			p := g.queued[0]
			m.Entries = append(m.Entries, &raftpb.Entry{Data: p.data})
			size += len(p.data) + itemOverhead
			g.sent = append(g.sent, proposal{number: p.number, deadline: g.deadline(commitPatience), done: p.done})
		}
		g.stepRaft(m)
	}
	// Raft answers a group of one at once, even before it has found out what earlier terms committed.
	if g.alone() && g.store.at(g.store.Applied).Term != g.store.Term {
		return
	}
	if n := len(g.barriers); n > 0 && g.barriers[n-1].read == 0 {
		g.numbered++
		for i := n - 1; i >= 0 && g.barriers[i].read == 0; i-- {
			g.barriers[i].read = g.numbered
		}
		g.node.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, g.proposer), g.numbered))
	}
}

// reroute fails the proposals under way, and asks again for the barriers.
func (g *Group) reroute(to route) {
	if to == g.route {
		return
	}
	g.route = to
	g.fail(g.sent, ErrUnknown)
	g.sent = nil
	for i := range g.barriers {
		g.barriers[i].read, g.barriers[i].index = 0, 0
	}
	g.wake()
}

func (g *Group) answer(number uint64, result any) {
	i := slices.IndexFunc(g.sent, func(p proposal) bool { return p.number >= number })
	if i < 0 || g.sent[i].number != number {
		return
	}
	g.fail(g.sent[:i], ErrUnknown)
	done := g.sent[i].done
	g.sent = g.sent[i+1:]
	done(result, nil)
}

// answerRead spares a follower's read the round of heartbeats by which Raft would prove that this replica leads.
// The follower and this replica are a majority themselves. Raft drops the answer if the follower has passed its
// term, so one that counts shows that neither had voted in a later term when the read began.
func (g *Group) answerRead(p *peer, m *raftpb.Message) bool {
	status := g.node.BasicStatus()
	// Until it has committed an entry of its own term, a leader does not know how much is committed.
	if status.RaftState != raft.StateLeader || g.store.at(g.store.Applied).Term != status.GetTerm() || m.GetFrom() != raftID(p.index) {
		return false
	}
	g.outbox = append(g.outbox, &raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: new(raftID(g.index)), To: m.From, Term: new(status.GetTerm()), Index: new(status.GetCommit()), Entries: m.GetEntries(),
	})
	return true
}

func (g *Group) confirmRead(state raft.ReadState) {
	if len(state.RequestCtx) != 16 || binary.BigEndian.Uint64(state.RequestCtx) != g.proposer {
		return
	}
	// The answer also serves the barriers that asked before.
	read := binary.BigEndian.Uint64(state.RequestCtx[8:])
	for i := range g.barriers {
		if b := &g.barriers[i]; b.read != 0 && b.read <= read && b.index == 0 {
			b.index = state.Index
		}
	}
}

func (g *Group) answerBarriers() {
	for len(g.barriers) > 0 && g.barriers[0].index != 0 && g.barriers[0].index <= g.store.Applied {
		done := g.barriers[0].done
		g.barriers = g.barriers[1:]
		done(nil)
	}
	if len(g.barriers)+len(g.queued)+len(g.sent) == 0 {
		g.expiry.Stop()
	}
}

func (g *Group) expire() {
	now := g.loop.Elapsed()
	g.abandon(now)
	if len(g.queued) > 0 {
		g.expiry.Within(g.queued[0].deadline - now)
	}
	if len(g.sent) > 0 {
		g.expiry.Within(g.sent[0].deadline - now)
	}
	if len(g.barriers) > 0 {
		g.expiry.Within(g.barriers[0].deadline - now)
	}
}

// abandon fails the requests that are due by a time.
func (g *Group) abandon(by time.Duration) {
	for ; len(g.sent) > 0 && g.sent[0].deadline <= by; g.sent = g.sent[1:] {
		g.fail(g.sent[:1], ErrUnknown)
	}
	for ; len(g.queued) > 0 && g.queued[0].deadline <= by; g.queued = g.queued[1:] {
		g.fail(g.queued[:1], ErrUnavailable)
	}
	for ; len(g.barriers) > 0 && g.barriers[0].deadline <= by; g.barriers = g.barriers[1:] {
		done := g.barriers[0].done
		g.loop.Post(func() { done(ErrUnavailable) })
	}
}

func (g *Group) fail(proposals []proposal, err error) {
	for _, p := range proposals {
		g.loop.Post(func() { p.done(nil, err) })
	}
}
