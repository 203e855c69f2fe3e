// Package outbox brings the files that apps put in their outboxes to the ground.
//
// A Machine packs files into a crate, and gives that to the leading controller. Each
// controller has a Dock, which copies every crate, and keeps it until the ground's receipt.
// The leader's also grants room, tells a machine when its files are safe to delete, and sends.
//
// Nothing here goes through the log. A crate holds its own label, and each node tells every
// controller which crates it has, so the disks are the only record. Whatever lets a node
// delete rests on a fact that stays true: two computers have the crate, or it is home. So
// a leader that has been deposed can do no harm, and no order needs a fence.
package outbox

import (
	"errors"
	"slices"
	"time"

	"lodestar/internal/content/crate"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// retryAfter is the wall time before a step that failed is tried again.
const retryAfter = 5 * time.Second

// Found is what waits in a box's folder.
type Found struct {
	// Files and Bytes could be packed. First is the size of the oldest.
	Files int   `cbor:"1,keyasint,omitempty"`
	Bytes int64 `cbor:"2,keyasint,omitempty"`
	First int64 `cbor:"3,keyasint,omitempty"`
	// Problem is what keeps some other file from being taken.
	Problem string `cbor:"4,keyasint,omitempty"`
}

// Packing is an order to make one crate.
type Packing struct {
	// Label has the Order that a file would get if it had come just now.
	Label message.Crate
	// Most bounds the bytes of its files.
	Most int64
	// After is the Order of this machine's newest crate of the box.
	After int64
}

// OrderOf dates a file by how long it has been in the box. Otherwise a dump that lay on a machine
// which was down would pass for the newest, and displace those that were written since on another.
// It is for a file that came after this machine's last crate, and stays after that whatever the clock has done to its age.
func (p Packing) OrderOf(age time.Duration) int64 {
	// If the cluster's clock has gone back, earlier orders are not times by it, and so cannot be compared with any.
	if p.Label.Order >= (p.Label.Taken+1)*1000 {
		age = 0
	}
	return max(p.Label.Order-max(0, age).Milliseconds(), p.After+1)
}

// LabelOf takes the order of each of the crate's files. Files that waited at a purge get no Generation, so that no restore loads them.
func (p Packing) LabelOf(orders []int64, purged bool) message.Crate {
	label := p.Label
	label.Order = slices.Max(orders)
	label.Span = label.Order - slices.Min(orders)
	if purged {
		label.Generation = 0
	}
	return label
}

// ErrUnsettled is wrapped by Pack if the files were being written, or were taken back.
var ErrUnsettled = errors.New("it is still being written")

// Largest bounds one file of a box.
func Largest(terms spec.Box) int64 { return min(terms.Room(), crate.LargestFile) }

// OpenFiles has their names by their inodes, since a log that is rotated is open under one name for ever.
type OpenFiles map[uint64]string

// Folders is a machine's. Its methods return at once, and their callbacks run on the loop.
type Folders interface {
	// Boxes lists those of an app that have a folder. It blocks.
	Boxes(app string) []message.Box
	// Watch calls changed when a folder may have.
	Watch(box message.Box, changed func()) (stop func())
	// Look also names the files that wait since they are open for writing.
	Look(box message.Box, largest int64, done func(found Found, open OpenFiles))
	// Pack makes a durable crate of a folder's oldest files. They stay in the folder.
	Pack(order Packing, done func(digest.Sum, error))
	// Remove deletes a crate's files from their folder for good, except any that has changed since, or is being written.
	Remove(crate digest.Sum, done func(error))
	// Purge deletes all of an app's outbox but the files that wait, and the folders that have any.
	// largest is by box, as for Look. A file that could never be taken does not wait.
	Purge(app string, largest map[string]int64, done func(error))
	// WriteNewest writes out the newest file of a crate that is here.
	WriteNewest(crate digest.Sum, path string, done func(name string, err error))
}

// news goes from any node to every controller. The first of a session has all that the node holds.
type news struct {
	// Tell is as in an order, from one controller to another.
	Tell bool            `cbor:"1,keyasint,omitempty"`
	Has  []message.Crate `cbor:"7,keyasint,omitempty"`
	Gone []digest.Sum    `cbor:"2,keyasint,omitempty"`
	// Asks are all of a machine's.
	Asks []ask `cbor:"3,keyasint,omitempty"`
	// Home and Sent are from a controller.
	Home []digest.Short `cbor:"4,keyasint,omitempty"`
	Sent []sent         `cbor:"5,keyasint,omitempty"`
	// LevelIn is a controller's Dock.levelIn.
	LevelIn uint64 `cbor:"470,keyasint,omitempty"`
	// More is set if Has goes on in the next.
	More bool `cbor:"6,keyasint,omitempty"`
}

// ask is a machine's request for room in a box. It comes before the packing, so that
// a file which is refused is still wholly the app's, and a crate is never refused.
type ask struct {
	Box   message.Box `cbor:"1,keyasint"`
	Terms spec.Box    `cbor:"2,keyasint,omitzero"`
	Found Found       `cbor:"3,keyasint"`
	// Turn rises with each grant that has been used.
	Turn uint64 `cbor:"4,keyasint,omitempty"`
}

// sent spares the next leader from sending again what a relay has taken.
type sent struct {
	Patch  message.CratePatch `cbor:"1,keyasint"`
	Handed span.Runs          `cbor:"2,keyasint,omitempty"`
	// Left is the time until their answer is overdue. If each leader waited anew, leaders that kept changing would never send a lost part again.
	Left time.Duration `cbor:"3,keyasint,omitempty"`
}

// order goes from a leader to a machine. But for Tell it shares no key with news, which a standby is sent too.
type order struct {
	// Tell asks for news, even if there is none.
	Tell  bool   `cbor:"1,keyasint,omitempty"`
	Grant *grant `cbor:"10,keyasint,omitzero"`
	// Step is for Crate. Place is the leader's.
	Step  step       `cbor:"11,keyasint,omitempty"`
	Crate digest.Sum `cbor:"12,keyasint,omitzero"`
	Place int        `cbor:"13,keyasint,omitempty"`
	// MakeRoom may come from any controller, which is short of disk and may share that with the machine.
	MakeRoom bool `cbor:"1500,keyasint,omitempty"`
}

type grant struct {
	_     struct{} `cbor:",toarray"`
	Box   message.Box
	Turn  uint64
	Bytes int64
	// Taken and Order are for the crate's label.
	Taken, Order int64
}

// step is what a machine is to do with a crate. The numbers are part of the wire format.
type step uint8

const (
	// give sends it to the leader.
	give step = iota + 1
	// fetch gets it from the leader, which is the only controller.
	fetch
	// keep deletes its files from their folder, and drop the crate too.
	keep
	drop
)
