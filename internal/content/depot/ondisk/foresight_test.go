package ondisk

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"testing"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/protocol/wire"
)

// hinting is a replica's uploads, as the ground mounts them.
type hinting struct {
	ground *Ground
	hints  upload.Hints
}

func (h hinting) Do(r *http.Request) (*http.Response, error) {
	answer := httptest.NewRecorder()
	h.ground.Uploads().ServeHTTP(answer, r.WithContext(upload.WithHints(r.Context(), h.hints)))
	return answer.Result(), nil
}

// beginHinted begins an upload, and gives the positions that it is asked for, and the outcome of a reading of all its chunks.
func beginHinted(t *testing.T, g *Ground, s *sample, base digest.Sum) (client upload.Client, positions []uint32, read chan error) {
	t.Helper()
	read = make(chan error, 1)
	client.HTTP = hinting{g, upload.Hints{Base: func() digest.Sum { return base }, Read: func(m *release.Manifest, source release.Source) {
		var err error
		for i := 0; i < len(m.Chunks()) && err == nil; i++ {
			_, err = source.Append(nil, m.Chunks()[i])
		}
		read <- err
	}}}
	response, _ := client.HTTP.Do(httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/begin", bytes.NewReader(s.Encode())))
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	positions, err := wire.Decode[[]uint32](body)
	ok(t, err)
	return client, positions, read
}

func TestAPatchIsGuessedFromTheFirstChunksOfItsUpload(t *testing.T) {
	replica := newSite(t, 0)[0]
	g, base, s := replica.ground, newSample(t, noise(1, 1<<20)), newSample(t, noise(1, 1<<19), noise(2, 30<<20))
	replica.plant(t, base)
	client, positions, read := beginHinted(t, g, s, base.ID())
	if !slices.Equal(slices.Sorted(slices.Values(positions)), g.store.Missing(s.Manifest)) {
		t.Fatal("it is not asked for each chunk that is lacking, once")
	}
	for _, position := range positions[:len(positions)*2/3] {
		data, _ := s.Append(nil, s.Chunks()[position])
		ok(t, g.store.Put(s.Chunks()[position], data))
	}
	early, guessed := g.foresight.guessed(s.Manifest, base.Manifest)
	ok(t, client.Send(t.Context(), s.Manifest, s, nil))
	late, err := guess.Survey(t.Context(), s.Manifest, base.Manifest, g.store)
	if err != nil || !guessed || !reflect.DeepEqual(early, late) {
		t.Errorf("it guessed %+v early, and %+v late: %v", early, late, err)
	}
	if _, guessed := g.foresight.guessed(s.Manifest, nil); guessed {
		t.Error("the guess stands for another base")
	}
	if measured, err := g.measure(s.ID(), []digest.Sum{base.ID()}); err != nil || measured.Guesses[0] != late.Bytes || len(read) == 0 {
		t.Errorf("it measured %+v, with %d readings ended: %v", measured, len(read), err)
	}
	ok(t, <-read)
}

func TestAGuessThatAnUploadLeftUnfinishedIsNotUsed(t *testing.T) {
	replica := newSite(t, 0)[0]
	g, s := replica.ground, newSample(t, noise(2, 9<<20))
	g.uploads.Idle = 0
	if _, _, read := beginHinted(t, g, s, digest.Sum{}); !errors.Is(<-read, release.ErrMissing) {
		t.Error("chunks were read that never came")
	}
	if found, guessed := g.foresight.guessed(s.Manifest, nil); guessed {
		t.Errorf("it guessed %+v", found)
	}
}

func TestAFedUploadNeedsOnlyTheReserveOfItsOwnRelease(t *testing.T) {
	s := newSample(t, noise(1, 1000))
	if !leavesReserve(depot.Room{Size: 250e9, Free: 20e9}, s.Manifest, 1000) || leavesReserve(depot.Room{Size: 250e9, Free: 200e6}, s.Manifest, 1000) {
		t.Error("it needs a tenth of the disk, or may take the reserve")
	}
}
