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
	// Gone is set if there is no folder, as after a purge.
	Gone bool `cbor:"-"`
}

// ErrUnsettled is wrapped by Pack if the files were being written, or were taken back.
var ErrUnsettled = errors.New("it is still being written")

// Largest bounds one file of a box.
func Largest(terms spec.Box) int64 { return min(terms.Room(), crate.LargestFile) }

// Folders is a machine's. Its methods return at once, and their callbacks run on the loop.
type Folders interface {
	// Watch calls changed when a folder may have.
	Watch(box message.Box, changed func()) (stop func())
	Look(box message.Box, largest int64, done func(Found))
	// Pack makes a durable crate of a folder's oldest files, up to most bytes. They stay in the folder.
	Pack(label message.Crate, most int64, done func(digest.Sum, error))
	// Remove deletes a crate's files from their folder for good, except any that has changed since.
	Remove(crate digest.Sum, done func(error))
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
