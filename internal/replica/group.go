package replica

import (
	"io"

	"lodestar/internal/disk"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
)

// Config is what a replica runs on. It uses the keys under "replica/".
type Config struct {
	Loop  loop.Loop
	KV    disk.KV
	Net   lan.Net
	Index int // 0, 1 or 2
}

// Group is one replica's part in the group.
type Group struct{}

// New reads the replica's disk. It fails on a format from the future.
func New(config Config) (*Group, error) { panic("pending") }

// Register adds a machine, before Start, and returns its key space.
func (g *Group) Register(tag Tag, machine Machine) disk.Reader { panic("pending") }

// Start loads the machines, before it returns, and begins to read the peers.
func (g *Group) Start() { panic("pending") }

// Propose commits a command from any replica, and calls done, which may be nil,
// with this replica's result of applying it. It waits a few seconds for a leader.
// One replica's commands apply in the order proposed, apart from those that fail.
func (g *Group) Propose(tag Tag, command []byte, done func(result any, err error)) {
	panic("pending")
}

// Barrier calls done once this replica has applied every command that was
// committed before the call, or with ErrUnavailable after a few seconds.
func (g *Group) Barrier(done func(error)) { panic("pending") }

// Status is the replica's present view.
func (g *Group) Status() Status { panic("pending") }

// Watch calls watcher soon, and after each change of Status other than Applied.
func (g *Group) Watch(watcher func(Status)) { panic("pending") }

// Reform begins a new epoch from the best log among the replicas in reach, as
// soon as there are two, empty or not. One call on one replica is enough, and
// more do no harm. It does nothing if the group has reached that epoch, and is
// forgotten if they all restart first. The machines get note in NewEpoch.
func (g *Group) Reform(epoch uint64, note []byte) { panic("pending") }

// Backup writes the machines' state as of this call to w, off the loop.
func (g *Group) Backup(w io.Writer, done func(error)) { panic("pending") }

// Restore loads a backup into the empty KV of a stopped replica. The group
// uses it only after a Reform.
func Restore(kv disk.KV, backup io.Reader) error { panic("pending") }

// Init makes an empty KV a founding member of a new group. The group runs once
// all three have started.
func Init(kv disk.KV) { panic("pending") }

// WriteMarker leaves the one-use marker in a new replica's data directory.
func WriteMarker(dir string) error { panic("pending") }

// UseMarker calls Init if dir holds the marker, which it removes once that is
// durable. Call it on the loop, before New.
func UseMarker(l loop.Loop, dir string, kv disk.KV) error { panic("pending") }
