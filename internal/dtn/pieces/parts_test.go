package pieces

import (
	"strconv"
	"testing"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/lab/world"
	"lodestar/internal/protocol/message"
)

// relay is an owner whose one cluster lacks everything.
type relay int64

func (r relay) Capacity() int64                       { return int64(r) }
func (relay) Lacks(_ contact.Node, p *Patch) span.Set { return span.Whole(p.Count) }
func (relay) StillBound(*Patch, Bound, int) bool      { return true }
func (relay) Landed([]*Arrival, bool)                 {}
func (relay) Shrank()                                 {}
func (relay) Damaged(*Patch)                          {}

func TestPartsKeepToTheirShareAndGiveWayToPieces(t *testing.T) {
	const capacity, pieces = 40 * partSpace, 20
	w := world.New(1)
	var s *Store
	host := w.NewHost("relay", func(p *world.Process) {
		s = Open(Config{Role: message.Relay, Loop: p, KV: p.KV(), Blobs: p.Blobs()}, relay(capacity))
	})
	host.Start()
	w.Run(time.Second)
	offer := func(from int) (taken int) {
		for index := range 40 {
			s.KeepPart(strconv.Itoa(from+index), make([]byte, message.PartSize), func(stored bool) {
				if stored {
					taken++
				}
			})
		}
		w.Run(time.Minute)
		return taken
	}
	if taken := offer(0); taken != 40/partShare {
		t.Fatalf("an empty relay took %d parts", taken)
	}
	p := s.Patch(digest.Of(nil), pieces*message.PieceSize)
	for index := range pieces {
		_, err := s.Keep(&Arrival{Patch: p, Index: index, Bound: []Bound{{Cluster: 3}}, Done: func(bool) {}}, make([]byte, message.PieceSize), message.Urgent)
		if w.Run(time.Second); err != nil || s.Used+s.PartSpace() > capacity {
			t.Fatalf("with piece %d, pieces take %d and parts %d of %d: %v", index, s.Used, s.PartSpace(), capacity, err)
		}
	}
	if taken := offer(40); taken > 0 || p.Held.Count() != pieces {
		t.Errorf("a full relay took %d parts, and has %d pieces", taken, p.Held.Count())
	}
}

func TestABacklogOfBulkCratesStopsNeitherRoutineOnesNorAFetch(t *testing.T) {
	w := world.New(1)
	var s *Store
	w.NewHost("relay", func(p *world.Process) {
		s = Open(Config{Role: message.Relay, Loop: p, KV: p.KV(), Blobs: p.Blobs()}, relay(80*partSpace))
	}).Start()
	w.Run(time.Second)
	offer := func(key func(index int) string) int {
		before := len(s.Parts())
		for index := range 40 {
			s.KeepPart("3/"+key(index), make([]byte, message.PartSize), func(bool) {})
		}
		w.Run(time.Minute)
		return len(s.Parts()) - before
	}
	patch := message.CratePatch{ID: 1, Size: 1 << 30}
	bulk := offer(func(index int) string { return message.CrateKey(message.Bulk, patch, index) })
	routine := offer(func(index int) string { return message.CrateKey(message.Routine, patch, index) })
	fetched := offer(func(index int) string { return message.PartKey(1, 1, index) })
	if bulk != 16 || routine != 3 || fetched != 20 {
		t.Errorf("a relay for 80 parts took %d bulk, %d routine and %d fetched ones", bulk, routine, fetched)
	}
}
