// Package replica keeps state machines identical on a site's three replicas, or durable on its one.
//
// It is Raft with three changes. The group has no ticks: elections start from
// the LAN's Down events. No disk is trusted after a start until the peers have
// been read. And when that is impossible, two members can begin a new epoch.
//
// A group of one has no peer to read, so it must trust its disk, and begins a new epoch by itself.
//
// Everything here runs on the node's loop. Callbacks are never called from
// inside the call that was given them.
package replica

import (
	"errors"
	"fmt"

	"lodestar/internal/platform/disk"
)

// Tag names a state machine, in the log and on disk. It is short and has no slash.
type Tag string

// Machine is replicated state. It keeps that state in its own key space, and
// may keep caches of it in memory.
//
// Apply and NewEpoch run on every replica, and again after a crash, so their
// writes must depend only on their arguments and on the key space. They leave
// any other effect to a posted callback.
type Machine interface {
	// Load rebuilds the caches. It runs at Start, and whenever the key space
	// has been replaced by a peer's. state stays valid, and always current.
	Load(state disk.Reader)
	// Apply executes a committed command. The result goes to the proposer.
	Apply(tx Tx, index uint64, command []byte) (result any)
	// NewEpoch marks the place in the log of a Reform: commands that were
	// committed before it may be missing. It is not called for FirstEpoch.
	NewEpoch(tx Tx, epoch uint64, note []byte)
}

// Tx is a machine's key space during one command. Reads see its writes, which
// reach the disk together or not at all. It owns the values given to it.
type Tx interface {
	disk.Reader
	Set(key string, value []byte)
	Delete(key string)
}

// FirstEpoch is the epoch of a group that was never reformed.
const FirstEpoch = 1

// MaxCommand bounds one command. One message on the LAN holds it, with the smaller ones that go in its batch.
const MaxCommand = 14 << 20

var (
	// ErrUnavailable means that a request had no effect and never will.
	ErrUnavailable = errors.New("the replica group is unavailable")
	// ErrUnknown means that a command may have been applied, or may be later.
	ErrUnknown = errors.New("the replica group lost track of the request, which may still take effect")
	// ErrAlone refuses a Reform: it takes two replicas to fence the old group.
	ErrAlone = errors.New("no other replica is in reach; start one, even with an empty disk")
	// ErrTooLarge refuses a command of more than MaxCommand bytes.
	ErrTooLarge = fmt.Errorf("the command is larger than %d bytes", MaxCommand)
)

// Phase is how far a replica has come since it started.
type Phase uint8

// Outside Running, the machines hold the last local state, which is unconfirmed:
// it may be old, or empty.
const (
	Waiting    Phase = iota // for Status.WaitingFor; if that is empty, for a Reform
	CatchingUp              // copying from a peer
	Running
)

func (p Phase) String() string { return [...]string{"waiting", "catching-up", "running"}[p] }

// NoLeader is Status.Leader when none is known.
const NoLeader = -1

// Status is a replica's view of its group.
type Status struct {
	Phase Phase
	// WaitingFor lists the peers that must answer before this replica can run.
	WaitingFor []int
	Leader     int
	// Leading is true once this replica leads and has applied everything that
	// earlier leaders committed. It is a belief: fence effects on Epoch and Term.
	Leading bool
	// Stalled is true while this replica's disk accepts no writes.
	Stalled bool
	// Blocked is true while this replica cannot join because a peer's disk accepts no writes, and the third works.
	// The group then commits nothing until that disk does, or a Reform leaves it out.
	Blocked bool
	// Epoch is that of the applied state, and 0 on an empty disk. Term and
	// Applied only grow within an epoch.
	Epoch   uint64
	Term    uint64
	Applied uint64
	// HighestEpoch is the highest that this replica or a connected peer holds.
	HighestEpoch uint64
	// Connected counts those peers. Holders counts the replicas among them and
	// this one that have a log of that epoch, and is 0 if any has a backup.
	Connected, Holders int
	// Blank is true if none of them has a backup, or has ever run.
	Blank bool
}

// Led reports whether the replica runs, and knows of a leader.
func (s Status) Led() bool { return s.Phase == Running && s.Leader != NoLeader }
