package replica

import (
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

const (
	// Replicas stand for election in order, this far apart, so votes seldom split.
	campaignStagger = 30 * time.Millisecond
	// A failed election is repeated after one to two times this, doubling.
	campaignRetry    = 150 * time.Millisecond
	campaignDoubling = 5
	// A leader repeats its heartbeat this often while a working peer lags, and
	// once more afterwards: Raft never resends a commit index in any other way.
	nudgeAfter = 500 * time.Millisecond
)

// consensus is the state around Raft.
//
// Only a leader is ever ticked, to send a heartbeat. A follower thus keeps its
// leader, and ignores candidates, until it is told to forget it.
type consensus struct {
	node   *raft.RawNode // nil unless running
	run    uint64
	route  route
	outbox []*raftpb.Message

	election  *loop.Alarm
	planned   bool // election is set
	campaigns int  // since the last leader, or news of a peer
	nudge     *loop.Alarm
}

// route is where requests go. Those under way are lost when it changes.
type route struct {
	term, lead uint64
}

func (r route) leader() int { return int(r.lead) - 1 }

func (g *Group) startRaft() {
	s := g.store
	check(s.memory.SetHardState(&raftpb.HardState{Term: new(s.Term), Vote: new(s.Vote), Commit: new(s.Applied)}))
	node, err := raft.NewRawNode(&raft.Config{
		ID: raftID(g.index), Storage: s.memory, Applied: s.Applied,
		HeartbeatTick: 1, ElectionTick: math.MaxInt32 / 2,
		PreVote: true, CheckQuorum: true, AsyncStorageWrites: true,
		MaxSizePerMsg: partBytes, MaxInflightMsgs: 256, MaxInflightBytes: 16 * partBytes,
		Logger: raftLogger{g.log},
	})
	check(err)
	g.node, g.campaigns = node, 0
	g.run++
}

// stopRaft drops what Raft has not yet written, none of which was sent.
func (g *Group) stopRaft() {
	g.node, g.outbox = nil, nil
	g.cancelElection()
	g.reroute(route{})
}

// follow gives up a leader, itself included, that can no longer do its job.
func (g *Group) follow() {
	if g.node == nil {
		return
	}
	if g.alone() {
		g.observe()
		return
	}
	leader := route{lead: g.node.BasicStatus().Lead}.leader()
	if p := g.peer(leader); p != nil && (!g.running(p) || !p.heard.Leader) {
		g.lose(p)
	}
	alone := g.countPeers(func(p *peer) bool { return p.heard != nil && p.heard.Trusted }) == 0
	replaceable := g.stalled && g.countPeers(g.useful) == len(g.peers)
	// Peers whose disks are slow too would stall in their turn, and pass the lead on for ever.
	if left := g.stalledAt + g.patienceFor(stallSyncs) - g.loop.Elapsed(); replaceable && left > 0 && g.countPeers(isLate) > 0 {
		replaceable = false
		g.leave.Within(left)
	}
	if leader == g.index && (alone || replaceable) {
		g.stopRaft()
		g.startRaft()
	}
	g.observe()
}

func isLate(p *peer) bool { return p.heard.Late }

// lose forgets p if it was the leader.
func (g *Group) lose(p *peer) {
	if g.node != nil && g.node.BasicStatus().Lead == raftID(p.index) {
		check(g.node.ForgetLeader())
		g.observe()
	}
}

// resume makes up for the messages that p has missed.
func (g *Group) resume(p *peer) {
	if g.node == nil {
		return
	}
	g.node.ReportUnreachable(raftID(p.index))
	g.campaigns = 0
	g.cancelElection()
}

// observe takes note of Raft's leader, and plans an election if there is none.
func (g *Group) observe() {
	status := g.node.BasicStatus()
	now := route{status.GetTerm(), status.Lead}
	if now.lead == raft.None && g.route.term != 0 && now.term != g.route.term {
		g.cancelElection() // give the election that has begun its time
		g.campaigns = max(g.campaigns, 1)
	}
	g.reroute(now)
	if now.lead != raft.None || g.stalled || !g.alone() && g.countPeers(g.useful) == 0 {
		g.campaigns = 0
		g.cancelElection()
		return
	}
	// However slow the disks, an election is not replaced while its votes are being written.
	if g.votes > 0 || g.countPeers(func(p *peer) bool { return g.useful(p) && p.heard.Voting }) > 0 {
		g.campaigns = max(g.campaigns, 1)
		g.cancelElection()
		return
	}
	if g.planned {
		return
	}
	delay := campaignStagger/10 + time.Duration(g.index)*campaignStagger
	if g.campaigns > 0 {
		delay = campaignRetry << min(g.campaigns-1, campaignDoubling)
		delay += time.Duration(g.loop.Rand().Int64N(int64(delay)))
	}
	if defersToWarm(g) {
		delay += coldDelay
	}
	g.planned = true
	g.election.Within(g.wall(delay))
}

func (g *Group) cancelElection() {
	g.planned = false
	g.election.Stop()
}

func (g *Group) campaign() {
	g.planned = false
	if g.node.BasicStatus().Lead == raft.None {
		g.campaigns++
		check(g.node.Campaign())
	}
	g.wake()
}

func (g *Group) heartbeat() {
	if g.node != nil && g.node.BasicStatus().RaftState == raft.StateLeader {
		for _, p := range g.peers { // or Raft would send it nothing more
			g.node.ReportSnapshot(raftID(p.index), raft.SnapshotFailure)
		}
		g.node.Tick()
		g.wake()
	}
}

func (g *Group) receiveRaft(p *peer, data []byte) {
	m := new(raftpb.Message)
	if g.node == nil || !g.running(p) || proto.Unmarshal(data, m) != nil {
		return
	}
	switch m.GetType() {
	case raftpb.MsgSnap:
		// It holds no state, and only says where the leader's log begins.
		if m.GetSnapshot().GetMetadata().GetIndex() <= g.store.Applied {
			break // Raft answers with how far this replica is
		}
		if m.GetTerm() >= g.store.Term && !g.stalled {
			g.stopRaft()
			g.beginFetch(p, g.store.Identity.Lineage)
		}
		return
	case raftpb.MsgApp:
		if g.stalled {
			return
		}
	case raftpb.MsgReadIndex:
		if g.answerRead(p, m) {
			return
		}
	case raftpb.MsgPreVote:
		if g.route.lead == raft.None && g.campaigns > 1 { // p has lost its leader too
			g.campaigns = 1
			g.cancelElection()
		}
	default:
	}
	g.stepRaft(m)
}

func (g *Group) stepRaft(m *raftpb.Message) {
	// Raft refuses only proposals, whose proposer sees the leader change.
	_ = g.node.Step(m)
}

// advance does all that Raft asks for.
func (g *Group) advance() {
	if g.node == nil {
		return
	}
	for g.node.HasReady() {
		ready := g.node.Ready()
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				g.persist(m)
			case raft.LocalApplyThread:
				for _, e := range m.GetEntries() {
					g.apply(e)
				}
				g.deliver(m.GetResponses())
			default:
				g.outbox = append(g.outbox, m)
			}
		}
		for _, read := range ready.ReadStates {
			g.confirmRead(read)
		}
	}
	g.observe()
	if !g.pinned() {
		g.store.compact(g.kept)
	}
	if g.lagging() {
		g.nudge.Within(g.wall(nudgeAfter))
	}
}

// persist stores entries and the vote. The commit index is not stored: after a
// start, the applied index stands in for it.
func (g *Group) persist(m *raftpb.Message) {
	s, node := g.store, g.node
	voted := m.GetTerm() != 0 && (m.GetTerm() != s.Term || m.GetVote() != s.Vote)
	if voted {
		s.Term, s.Vote = m.GetTerm(), m.GetVote()
	}
	changed := voted || len(m.GetEntries()) > 0
	if changed {
		var b disk.Batch
		s.append(&b, fromRaft(m.GetEntries()))
		s.write(&b)
	}
	if !changed && (g.syncs == 0 || len(m.GetResponses()) == 0) {
		g.deliver(m.GetResponses())
		return
	}
	if voted {
		g.votes++
	}
	g.sync(func() {
		if voted {
			g.votes--
			g.campaigns = max(g.campaigns, 1)
		}
		if g.node == node {
			g.deliver(m.GetResponses())
		}
	})
}

func (g *Group) deliver(responses []*raftpb.Message) {
	for _, m := range responses {
		if m.GetTo() == raftID(g.index) {
			g.stepRaft(m)
		} else {
			g.outbox = append(g.outbox, m)
		}
	}
}

// transmit comes after announce, so a peer knows who leads before it is led.
func (g *Group) transmit() {
	for _, m := range g.outbox {
		p := g.peer(int(m.GetTo()) - 1)
		if p == nil || !g.running(p) || p.heard.Stalled && m.GetType() == raftpb.MsgApp {
			continue
		}
		data, err := proto.Marshal(m)
		check(err)
		g.send(p, message{Raft: data})
	}
	g.outbox = nil
}

func (g *Group) lagging() (lags bool) {
	if g.route.leader() != g.index {
		return false
	}
	last := g.store.last().Index
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if p := g.peer(int(id) - 1); p != nil && g.useful(p) && progress.Match < last {
			lags = true
		}
	})
	return lags
}

func (g *Group) apply(e *raftpb.Entry) {
	var c command // an empty entry begins a leader's term
	if len(e.GetData()) > 0 {
		var err error
		c, err = wire.Decode[command](e.GetData())
		check(err)
	}
	var b disk.Batch
	var result any
	g.store.Applied = e.GetIndex()
	if c.Epoch != 0 {
		g.store.AppliedEpoch = c.Epoch
		for _, s := range g.spaces {
			s.machine.NewEpoch(s, c.Epoch, slices.Clone(c.Body))
			s.drain(&b)
		}
	} else if c.Tag != "" {
		s := g.space(c.Tag)
		result = s.machine.Apply(s, e.GetIndex(), c.Body)
		s.drain(&b)
	}
	for _, p := range g.peers {
		if p.serving != nil && p.serving.keys != nil {
			p.serving.keys.preserve(&b)
		}
	}
	for _, d := range g.backups {
		d.preserve(&b)
	}
	g.store.write(&b)
	if g.alone() && len(g.barriers) > 0 { // submit may have held them back
		g.wake()
	}
	if c.Proposer == g.proposer {
		g.answer(c.Number, result)
	}
}
