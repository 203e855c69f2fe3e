// Package site keeps a cluster able to decide. It gives it a leader whose log is level with what the
// keepers know (recovery.go), keeps the keepers and voters made of nodes that work (membership.go),
// and goes on after a loss, on the word of the ground (declare.go) or of a person (override.go).
//
// It knows nothing of rollouts or agents. What it needs of those, it is handed as Facts.
package site

import (
	"errors"
	"slices"
	"time"

	"lodestar/internal/cluster/keeper"
	"lodestar/internal/cluster/order"
	"lodestar/internal/cluster/place"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
)

// ErrNotLeader means that another controller must be asked.
var ErrNotLeader = errors.New("this controller does not lead the cluster")

// Link is the part of the store-and-forward node that an office uses.
type Link interface {
	Activate(epoch, term uint64)
	Deactivate()
	Withdraw(kind message.Kind, to contact.Node, key string)
	Now() time.Time
}

// Facts are what the controller knows of the machines.
type Facts struct {
	Machines []place.Machine
	// Size counts those that belong to the cluster.
	Size int
	// Heard is true once every machine in reach has answered in this tenure.
	Heard bool
	// Broken is set if a newer version has written the log.
	Broken bool
	// Level is the site's.
	Level level.Level
}

// Peer is what a controller tells the others of its office.
type Peer struct {
	Leaderless bool
	// Recovering is true if it has been in trouble for long enough to request an epoch.
	Recovering bool
}

// Config is what an office is made of.
type Config struct {
	// Member must hold a place in Group.
	Member *Member
	Group  *replica.Group
	Desk   *Desk
	Link   Link
	Ground contact.Node

	Facts func() Facts

	// OnTenure follows each change of role, and OnEstablished a leader's taking office.
	OnTenure, OnEstablished func()
	// Announce tells the other controllers, if that is news.
	Announce func(Peer)
	// OnNews calls for an urgent report, and OnUnblocked follows the end of a doubt or a change of keepers.
	OnNews, OnUnblocked func()
}

// Tenure is a controller's present role.
type Tenure struct {
	// Number changes with the role, which voids callbacks from before.
	Number int
	Began  time.Duration
	Role   order.Role
	Fence  order.Fence
	// Established is true once the keepers have recorded that this controller leads,
	// which they did under the declaration Declared.
	Established bool
	Declared    uint64
}

// Office is one voter's part in leading its site. Only it changes its Tenure.
type Office struct {
	Tenure
	config Config
	loop   loop.Loop
	keeper *keeper.Keeper
	group  *replica.Group
	// own is this controller's word. peers has the others' by place, and nil for those out of reach.
	own   Peer
	peers []*Peer

	recovery
	membership
}

// NewOffice begins as a follower. Pass it each replica.Status of its group.
func NewOffice(config Config) *Office {
	member := config.Member
	o := &Office{config: config, loop: member.config.Loop, keeper: member.keeper, group: config.Group}
	o.peers, o.duties = make([]*Peer, len(o.keeper.Seats().All())), map[int]message.Request{}
	o.silent, o.left = map[int]time.Duration{}, map[int]time.Duration{}
	o.alarm, o.rosterAlarm = loop.NewAlarm(o.loop, o.review), loop.NewAlarm(o.loop, o.reviewMembers)
	member.trustsLog = o.TrustsLog
	return o
}

// Watch takes the group's status.
func (o *Office) Watch(status replica.Status) {
	fence := order.Fence{Epoch: status.Epoch, Term: status.Term}
	switch {
	case status.Leading && !o.config.Facts().Broken:
		if o.Role != order.Leader || o.Fence != fence {
			o.become(order.Leader, fence)
		}
	case o.Role == order.Leader || o.Role == order.Leaderless && status.Led():
		o.become(order.Follower, order.Fence{})
	}
	o.Review()
}

// HearPeer takes the word of the controller in a place, or nil once that is out of reach.
func (o *Office) HearPeer(place int, peer *Peer) {
	o.peers[place] = peer
	o.Review()
	o.ReviewMembers()
}

func (o *Office) become(role order.Role, fence order.Fence) {
	o.endStalled()
	if o.Established {
		o.endEpochRequest()
		o.config.Link.Deactivate()
	}
	o.Tenure = Tenure{Number: o.Number + 1, Began: o.loop.Elapsed(), Role: role, Fence: fence}
	o.ReviewMembers()
	o.config.OnTenure()
}

// CanRecord reports whether a decision could be recorded now.
func (o *Office) CanRecord() bool {
	_, write := o.keeper.Quorums()
	return write || o.TrustsLog()
}

// TrustsLog reports whether the leader's log must stand in for the keepers, as it does until the first roster.
func (o *Office) TrustsLog() bool {
	return o.Role == order.Leader && o.config.Facts().Heard && len(o.keeper.Site().Rosters) == 0
}

// Refusal is why a change cannot be made now. It gives the cause if asking elsewhere would not help.
func (o *Office) Refusal() error {
	if o.Role == order.Leader && o.config.Facts().Heard && !o.CanRecord() {
		return errors.New(o.Problems()[0])
	}
	return ErrNotLeader
}

// reachesMachine counts one that refuses this leader too. An agent that knows a later
// term does so until a new epoch begins, which may itself need a declaration.
func (o *Office) reachesMachine() bool {
	return slices.ContainsFunc(o.config.Facts().Machines, func(m place.Machine) bool { return m.Up })
}

func (o *Office) census() Census {
	facts := o.config.Facts()
	return Census{Site: o.keeper.Site(), Nodes: o.keeper, Machines: facts.Machines, Size: facts.Size, Alone: o.alone()}
}

func (o *Office) place() int { return o.config.Member.place }

// controllers counts the standbys too.
func (o *Office) controllers() int { return o.config.Member.config.Count }

func (o *Office) wall(d time.Duration) time.Duration { return loop.Wall(o.loop, d) }

func (o *Office) now() int64 { return o.config.Link.Now().Unix() }
