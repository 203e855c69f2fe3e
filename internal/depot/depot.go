// Package depot is the seam between protocol logic and the bytes of releases.
//
// Methods are called on the node's loop and return at once, and callbacks run
// on the loop. Real depots work on chunk stores and fetch from the site's other
// members; the simulator's know only sizes.
package depot

import (
	"errors"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/message"
)

// Depot holds one process's releases.
type Depot interface {
	// Has reports whether a release is whole and durable here.
	Has(release digest.Sum) bool
	// Releases lists those that Has, in order of id.
	Releases() []digest.Sum
	// Fetch makes a release whole here from the site's other members, taking
	// only the chunks that are missing or damaged. It fails if those that can
	// be reached lack some.
	Fetch(release digest.Sum, done func(error))
	// Retain lets every release that is not listed be collected, except one
	// in use or just uploaded. Nothing is collected before the first call.
	Retain(releases []digest.Sum)
	// Damaged lists the releases that scrubbing or use found no longer whole.
	Damaged() []message.Damage
	// Watch registers a callback for any change in Releases or Damaged.
	Watch(changed func())
}

// ErrAbsent is wrapped by a failure to get what no member within reach has.
// Any other failure may pass, and is worth trying again.
var ErrAbsent = errors.New("no member within reach has it")

// Order asks for a patch.
type Order struct {
	Target digest.Sum
	// Base is the same app's release to start from, or zero.
	Base digest.Sum
	// Others are releases of other apps that the patch may also draw on.
	Others []digest.Sum
	// Repair, if not empty, asks for just these chunks of Target.
	Repair []uint32
	// Plain asks for whole chunks, which every version of Lodestar can apply.
	Plain bool
	// Priority orders the queue of builds.
	Priority message.Priority
	// Within is the fleet time left before a contact could carry the patch.
	Within time.Duration
}

// Ground is a ground replica's depot.
type Ground interface {
	Depot
	// Secure makes a release whole and durable here and on at least one other
	// replica, and keeps it for long enough that an intent can name it.
	Secure(release digest.Sum, done func(error))
	// Measure gives the length of a release's distinct chunks and, for each
	// base, of those that it lacks. An absent base lacks them all.
	Measure(release digest.Sum, bases []digest.Sum, done func(size int64, added []int64, err error))
	// Build makes a patch, applies it to check it, and stores it durably. It
	// first fetches any release that it lacks.
	Build(order Order, done func(message.Patch, error))
	// Piece reads one piece of a stored patch. It is false if the patch is
	// absent, or was found damaged and dropped.
	Piece(patch digest.Sum, index int) (message.Piece, bool)
	// HasPatch reports whether a patch is stored here.
	HasPatch(patch digest.Sum) bool
	// FetchPatch copies a patch from another replica.
	FetchPatch(patch digest.Sum, done func(error))
	// RetainPatches lets every patch that is not listed be collected, except
	// one just built.
	RetainPatches(patches []digest.Sum)
}

// PieceReader returns the Data of one piece. It may be called off the loop.
type PieceReader func(index int) ([]byte, bool)

// ErrBadPatch is returned by Apply for a patch that will never apply here,
// although its pieces and bases are whole.
var ErrBadPatch = errors.New("the patch does not apply")

// Cluster is a controller's depot.
type Cluster interface {
	Depot
	// Apply builds a patch's target and makes it durable. If a base proves
	// damaged, it fails and Damaged lists that base.
	Apply(patch message.Patch, read PieceReader, done func(error))
}
