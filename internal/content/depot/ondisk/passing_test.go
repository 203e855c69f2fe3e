package ondisk

import (
	"bytes"
	"io"
	"net/http"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

func TestAFollowerThatIsFarBehindGetsChunksAsTheyCame(t *testing.T) {
	const size = 2 << 20
	site := newSite(t, 2)
	first, second := site[3], site[4]
	m := plantText(t, site[0], size)
	first.passing.inMemory, first.passing.spill.room = size/64, roomFor(mostSegments)
	first.paces.note(lan.Replica(0), paceSample, time.Hour)
	first.passing.asked()
	first.passing.expiry.Stop()
	ok(t, first.pullChunks(t.Context(), lan.Replica(0), m.ID(), m.Chunks()))
	// This does not ask for the work of packing.
	response, err := second.request(t.Context(), time.Hour, lan.Machine(0), http.MethodPost, "chunks/"+m.ID().String()+"?packing=may", wire.Encode(m.Chunks()))
	ok(t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	ok(t, err)
	first.passing.mu.Lock()
	defer first.passing.mu.Unlock()
	if len(answer) > size/2 || len(first.passing.spill.segments) > 0 {
		t.Errorf("%d bytes are passed on for %d, and %d files stay", len(answer), size, len(first.passing.spill.segments))
	}
}

func roomFor(segments int64) func() depot.Room {
	return func() depot.Room { return depot.Room{Free: segments * segmentSize * spillShare} }
}

func TestASpillKeepsToItsShareAndGivesNoWrongRecord(t *testing.T) {
	s := spill{dir: t.TempDir(), room: roomFor(1)}
	defer s.clear()
	const fit = segmentSize / release.MaxChunk
	recordAt := func(i int) record { return bytes.Repeat([]byte{byte(i)}, release.MaxChunk) }
	for i := range fit + 1 {
		s.add(digest.Sum{byte(i)}, recordAt(i))
	}
	_, err := s.places[digest.Sum{1}].in.file.WriteAt([]byte("rot"), s.places[digest.Sum{1}].offset)
	ok(t, err)
	for i := range fit + 1 {
		want := recordAt(i)
		if i == 1 || i == fit {
			want = nil
		}
		if got := s.take(digest.Sum{byte(i)}, make([]byte, release.MaxChunk)); !bytes.Equal(got, want) {
			t.Errorf("record %d has %d bytes, and should have %d", i, len(got), len(want))
		}
	}
	s.add(digest.Sum{}, recordAt(0))
	if len(s.segments) != 1 || len(s.places) != 1 {
		t.Errorf("the room that was freed holds %d records in %d files", len(s.places), len(s.segments))
	}
}
