package ondisk

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/wire"
)

// plantText stores a release whose bytes pack to about a quarter.
func plantText(t *testing.T, m *member, size int) *release.Manifest {
	var text []byte
	for word := range slices.Chunk(noise(7, size/4), 32) {
		text = append(text, bytes.Repeat(word, 4)...)
	}
	chunks, err := release.Split(text, m.store)
	ok(t, err)
	manifest, err := release.New([]release.Entry{{Path: "text", Mode: 0o644, Chunks: chunks}})
	ok(t, err)
	ok(t, m.commit(manifest))
	return manifest
}

func TestOnlyAPeerThatHasBeenSlowIsAskedToPack(t *testing.T) {
	var p paces
	slow, fast, brief := lan.Replica(0), lan.Replica(1), lan.Machine(0)
	p.note(slow, paceSample, time.Second)
	p.note(fast, paceSample, 10*time.Millisecond)
	p.note(fast, paceSample, time.Minute) // its processors were busy
	for range 100 {
		p.note(brief, batchBytes/8, time.Second)
	}
	if got := []packing{p.packing(slow), p.packing(fast), p.packing(brief)}; !slices.Equal(got, []packing{mustPack, mayPack, mayPack}) {
		t.Errorf("they are asked %v", got)
	}
}

func TestPackedChunksPassDownALineAndReachAnOlderProgramPlain(t *testing.T) {
	const size = 2 << 20
	site := newSite(t, 2)
	controller, first, second := site[0], site[3], site[4]
	m := plantText(t, controller, size)
	first.paces.note(lan.Replica(0), paceSample, time.Hour)
	first.passing.asked()
	ok(t, first.pullChunks(t.Context(), lan.Replica(0), m.ID(), m.Chunks()))
	ask := func(query string) []byte {
		response, err := second.request(t.Context(), time.Hour, lan.Machine(0), http.MethodPost, "chunks/"+m.ID().String()+query, wire.Encode(m.Chunks()))
		ok(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		ok(t, err)
		return answer
	}
	passed := ask("?packing=may")
	if len(passed) > size/2 {
		t.Errorf("%d bytes are passed on for %d", len(passed), size)
	}
	var want []byte
	in, b := bufio.NewReader(bytes.NewReader(passed)), bufferPool.Get().(*buffers)
	for _, chunk := range m.Chunks() {
		_, data, err := b.read(in, chunk)
		ok(t, err)
		want = append(append(want, 1), data...)
	}
	if len(want) != size+len(m.Chunks()) || !bytes.Equal(ask(""), want) {
		t.Error("a request of 3.1 is not answered plain")
	}
}

func FuzzARecordGivesItsChunkOrAnError(f *testing.F) {
	data := bytes.Repeat([]byte("chunk "), 100)
	plain := append(record{plainRecord}, data...)
	f.Add([]byte(plain))
	f.Add([]byte(plain.packed(make([]byte, 1024))))
	f.Add([]byte(append(record{plainRecord}, data[1:]...).packed(make([]byte, 1024))))
	f.Add([]byte{packedRecord, 0xff, 0xff, 0xff, 0xff})
	b := bufferPool.Get().(*buffers)
	f.Fuzz(func(t *testing.T, answer []byte) {
		r, got, err := b.read(bufio.NewReader(bytes.NewReader(answer)), release.ChunkOf(data))
		if err == nil && r != nil && !bytes.Equal(got, data) {
			t.Errorf("it gives %q", got)
		}
	})
}
