package outbox

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// A restore may go on while one computer is away only if those in reach must have every crate. That is not so of a
// controller whose disk is new, or has gone back, until it has heard all the others and copied what they have. It
// is then level, until it loses a crate or the site begins another epoch.

// levelKey holds the epoch in which this controller was last level.
const levelKey = "outbox/level"

func loadLevel(kv disk.KV) uint64 {
	if value, ok := kv.Get(levelKey); ok && len(value) == 8 {
		return binary.BigEndian.Uint64(value)
	}
	return 0
}

func (d *Dock) setLevel(epoch uint64) {
	if d.levelIn == epoch {
		return
	}
	d.levelIn = epoch
	d.config.KV.Write(&disk.Batch{Changes: []disk.Change{{Key: levelKey, Value: binary.BigEndian.AppendUint64(nil, epoch)}}})
	d.config.KV.Sync(func() {})
	d.tellSiblings(news{})
}

// isLevel takes the epoch in which some controller last was.
func (d *Dock) isLevel(levelIn uint64) bool { return levelIn != 0 && levelIn == d.config.Epoch() }

// awaitsLevel is false while the site has no outboxes.
func (d *Dock) awaitsLevel() bool { return d.config.Epoch() != 0 && !d.isLevel(d.levelIn) }

// noteLevel follows each step.
func (d *Dock) noteLevel() {
	if d.awaitsLevel() && d.heardAll() && d.Backlog() == "" {
		d.setLevel(d.config.Epoch())
	}
}

// Newest finds the newest crate of a box that a controller can hand to a machine. Until
// sure, a node that has yet to answer may have a newer one. Heard is called when that may have changed.
// absence is set if it waits for nodes that are out of reach. Given that as waived, it goes on without them.
func (d *Dock) Newest(name message.Box, waived uint64) (_ message.Crate, absence uint64, sure bool) {
	absence, sure = d.absence(), d.HeardEnough()
	if absence != 0 && absence == waived {
		absence, sure = 0, true
	}
	if b := d.boxes[name]; b != nil {
		for _, c := range slices.Backward(b.crates) {
			switch {
			case d.purged(c):
			case c.controllers() > 0:
				return c.Crate, absence, sure
			default:
				sure = false // it is on its way from a machine
			}
		}
	}
	return message.Crate{}, absence, sure
}

// NewestTaken marks the newest crate of a box whose files may have left their folder. Heard is called when that changes.
func (d *Dock) NewestTaken(name message.Box) message.CrateMark {
	mark := cmp.Or(d.boxes[name], &box{}).taken
	mark.Box = name
	return mark
}

// noteTaken follows each step.
func (d *Dock) noteTaken(b *box) {
	for _, c := range slices.Backward(b.crates) {
		if safe := d.home.has(c.Release) || d.secure(c, d.config.Others); !safe || d.purged(c) {
			continue
		}
		if b.taken != c.Mark() {
			b.taken = c.Mark()
			d.config.Heard()
		}
		return
	}
}

// holders lists the other nodes that should have copies.
func (d *Dock) holders() (peers []lan.Peer) {
	if !d.config.Alone {
		return slices.DeleteFunc([]lan.Peer{lan.Replica(0), lan.Replica(1), lan.Replica(2)}, func(p lan.Peer) bool { return p == d.self })
	}
	for _, index := range d.config.Others() {
		peers = append(peers, lan.Machine(index))
	}
	return peers
}

// poll asks each node that should have copies what it holds. It lists those out of reach, and reports whether the rest have answered.
func (d *Dock) poll() (absent []lan.Peer, answered bool) {
	answered = d.stock.loaded
	for _, peer := range d.holders() {
		if d.sessions[peer] != nil {
			answered = d.hasTold(peer) && answered
		} else if !d.config.GivenUp(peer) {
			absent = append(absent, peer)
		}
	}
	// After a takeover the only copies are those that this computer's own machine kept for the former controller.
	if own, hosted := d.config.OwnMachine(); d.config.Alone && hosted {
		answered = d.sessions[lan.Machine(own)] != nil && d.hasTold(lan.Machine(own)) && answered
	}
	return absent, answered
}

func (d *Dock) heardAll() bool {
	absent, answered := d.poll()
	return answered && len(absent) == 0
}

// HeardEnough reports whether the nodes that have answered must have every crate between them.
func (d *Dock) HeardEnough() bool {
	absent, answered := d.poll()
	if !answered || len(absent) == 0 {
		return answered
	}
	if d.config.Alone { // it has had every crate that any machine has
		return d.isLevel(d.levelIn)
	}
	// Two controllers had each crate, and so one of any two still has.
	sibling := slices.ContainsFunc(d.holders(), func(peer lan.Peer) bool { return d.sessions[peer] != nil && d.isLevel(d.sessions[peer].levelIn) })
	return sibling && d.isLevel(d.levelIn)
}

// absence stands for the epoch and the nodes that are out of reach, if only those keep HeardEnough false. Otherwise it is 0.
func (d *Dock) absence() uint64 {
	absent, answered := d.poll()
	if !answered || d.HeardEnough() {
		return 0
	}
	return uint64(digest.Of(fmt.Append(nil, d.config.Epoch(), absent)).Short()) | 1
}
