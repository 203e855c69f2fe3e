package intake

import (
	"cmp"
	"hash/crc32"
	"slices"
	"sync/atomic"
	"time"

	"lodestar/internal/protocol/message"
)

// A window brings patches faster than a controller applies them, and a release is copied from a peer in a
// small part of that time. So each app belongs to one of the controllers in reach, which applies its patches first.
// The others take them only when they have nothing else to do. No message says so, and nothing waits for an owner.

// claimAfter is how long a patch is left to its owner, which may lack a piece or be stuck, before others give it a place beside their own.
const claimAfter = 10 * time.Minute

// A Share is a controller's place among those that reach each other, and their number.
type Share struct{ Place, Of int }

// distance is zero for an app's owner. Of the others, one is nearer, so that two which help seldom take the same patch.
func (s Share) distance(app string) int {
	h, count := int(crc32.ChecksumIEEE([]byte(app))>>1), max(s.Of, 1)
	distance := (h + s.Place) % count
	if h/count%2 == 1 {
		return (count - distance) % count
	}
	return distance
}

// A task is a patch that could be applied, or that is.
type task struct {
	message.Patch
	app      string
	priority message.Priority
	distance int
	// spare work gives way to any other.
	spare bool
	// latest, once it has begun, is Patch for the reader of its parts, which runs off the loop.
	latest *atomic.Pointer[message.Patch]
}

func (t task) urgent() bool { return t.priority == message.Urgent }

// inTurn sorts tasks. Short ones go first, which makes the mean wait least. A helper takes those that their owner would come to last.
func inTurn(tasks []task) {
	rank := func(t task) [3]int64 {
		r := [3]int64{int64(t.distance), int64(t.priority), t.Size}
		if t.distance > 0 {
			r[1], r[2] = -r[1], -r[2]
		}
		return r
	}
	slices.SortStableFunc(tasks, func(a, b task) int {
		x, y := rank(a), rank(b)
		return cmp.Or(cmp.Compare(min(a.priority, message.Routine), min(b.priority, message.Routine)), slices.Compare(x[:], y[:]))
	})
}

// hasRoom lets urgent work pass large patches that are applying. Those that still wait for
// pieces do not count, so routine ones can come to be more than maxApplying.
func (in *Intake) hasRoom(t task) bool {
	applying, anyUrgent := 0, false
	for _, a := range in.applying {
		if !in.lacksPieces(a.Patch) && (t.spare || !a.spare) {
			applying, anyUrgent = applying+1, anyUrgent || a.urgent()
		}
	}
	if t.spare {
		return applying == 0
	} else if t.urgent() && t.distance > 0 {
		return !anyUrgent // Beside its own, it would only slow both.
	}
	return applying < maxApplying || t.urgent() && (applying == maxApplying || !anyUrgent)
}
