// Package disk is the seam between protocol logic and durable storage.
package disk

import (
	"errors"
	"io/fs"
	"os"
)

// Failed reports whether an error is of this machine's storage, and not of a peer or of the input.
func Failed(err error) bool {
	return errors.As(err, new(*fs.PathError)) || errors.As(err, new(*os.LinkError))
}

// Reader reads ordered keys. The slices it hands out must not be changed, and
// those given to visit are valid only during the call.
type Reader interface {
	Get(key string) (value []byte, ok bool)
	// Scan visits the keys with a prefix in order, until visit returns false.
	Scan(prefix string, visit func(key string, value []byte) bool)
	// ScanFrom is Scan without the keys before start.
	ScanFrom(prefix, start string, visit func(key string, value []byte) bool)
}

// KV is a node's small state. It is used from the node's loop.
//
// It returns no errors, because protocol logic could do nothing with them. On
// a full disk, Sync waits for room. On damage, the node starts again with an
// empty KV, which every role recovers from. It never returns damaged bytes.
type KV interface {
	Reader
	// Write applies a batch atomically. Reads see it at once. A crash keeps
	// some prefix of the batches written since the last completed Sync.
	Write(b *Batch)
	// Sync calls done on the loop once every earlier Write is durable. Calls
	// complete in order.
	Sync(done func())
}

// Freezer is a KV that can be read off the loop.
type Freezer interface {
	// Freeze gives what a read would see now. Later writes do not change it.
	Freeze() Frozen
}

// Frozen is one moment of a KV. Any number of goroutines may read it, until one releases it.
type Frozen interface {
	Reader
	Release()
}

// Batch is a list of changes. It owns the values given to it.
type Batch struct {
	Changes []Change
}

// Change sets or deletes one key.
type Change struct {
	Key    string
	Value  []byte
	Delete bool
}

// Set stores value under key.
func (b *Batch) Set(key string, value []byte) {
	b.Changes = append(b.Changes, Change{Key: key, Value: value})
}

// Delete removes key.
func (b *Batch) Delete(key string) {
	b.Changes = append(b.Changes, Change{Key: key, Delete: true})
}

// Blobs holds pieces, of up to about 260 KiB each. Deleting one frees its disk
// space at once, so that a relay can keep within its storage. It is safe for
// concurrent use.
type Blobs interface {
	// Put stores a blob, or fails if the disk is full. Get sees it at once.
	Put(key string, data []byte) error
	// Get returns a blob. A damaged one is deleted and reported as absent. One
	// that cannot be read is reported as absent too, but kept.
	Get(key string) (data []byte, ok bool)
	Delete(key string)
	// Keys visits every key in order, without reading blobs.
	Keys(visit func(key string))
	// Sync calls done on the loop once every earlier Put is durable, or with
	// an error if some may not be. Calls complete in order.
	Sync(done func(error))
}

// Lane is the writing side of Blobs. Its Sync covers only its own Puts.
type Lane interface {
	Put(key string, data []byte) error
	Sync(done func(error))
}

// Laned is Blobs on a disk that may be far behind its Puts.
type Laned interface {
	// Urgent is a second lane, which waits for nothing in the first.
	Urgent() Lane
}
