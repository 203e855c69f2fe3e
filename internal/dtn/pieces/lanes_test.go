package pieces

import (
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
)

// heldLane syncs when it is told to.
type heldLane struct {
	disk.Blobs
	syncs []func(error)
}

func (h *heldLane) Sync(done func(error)) { h.syncs = append(h.syncs, done) }

type twoLanes struct {
	heldLane
	urgent heldLane
}

func (l *twoLanes) Urgent() disk.Lane { return &l.urgent }

func TestAPieceIsAcceptedOnceItsOwnLaneIsSynced(t *testing.T) {
	for _, first := range []message.Priority{message.Urgent, message.Routine} {
		w, lanes := world.New(1), &twoLanes{}
		var s *Store
		w.NewHost("relay", func(p *world.Process) {
			lanes.Blobs, lanes.urgent.Blobs = p.Blobs(), p.Blobs()
			s = Open(Config{Role: message.Relay, Loop: p, KV: p.KV(), Blobs: lanes}, relay(1<<30))
		}).Start()
		w.Run(time.Second)
		p := s.Patch(digest.Of(nil), 2*message.PieceSize)
		var accepted []message.Priority
		// Each piece comes again at the other priority, as after a promotion.
		for index, priorities := range [][]message.Priority{{message.Routine, message.Urgent}, {message.Urgent, message.Routine}} {
			for _, priority := range priorities {
				done := func(stored bool) {
					if stored {
						accepted = append(accepted, priorities[0])
					}
				}
				if _, err := s.Keep(&Arrival{Patch: p, Index: index, Done: done}, make([]byte, message.PieceSize), priority); err != nil {
					t.Fatal(err)
				}
			}
		}
		w.Run(time.Second)
		map[message.Priority]*heldLane{message.Urgent: &lanes.urgent, message.Routine: &lanes.heldLane}[first].syncs[0](nil)
		if !slices.Equal(accepted, []message.Priority{first, first}) || p.Held.Count() != 1 || s.Idle() {
			t.Errorf("after a sync of the %v lane, it accepted %v and holds %v", first, accepted, p.Held)
		}
	}
}
