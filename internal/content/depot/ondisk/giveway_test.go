package ondisk

import (
	"errors"
	"testing"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/nettest"
)

// lastLost is a source that fails at a release's last chunk.
type lastLost struct{ *sample }

func (s lastLost) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	if chunks := s.Chunks(); chunk == chunks[len(chunks)-1] {
		return buf, errors.New("the pipeline was cancelled")
	}
	return s.sample.Append(buf, chunk)
}

func TestUploadsThatBrokeOffGiveWayOnEveryReplicaButToTheirOwnRelease(t *testing.T) {
	ground := newSite(t, 0)
	broken, resumed, saved := newSample(t, noise(1, 1<<20)), newSample(t, noise(2, 1<<20)), newSample(t, noise(3, 1000))
	has := func(m *member, s *sample) bool { return len(m.store.Missing(s.Manifest)) < len(s.Chunks()) }
	for _, m := range ground {
		m.upload(t, saved)
		for _, s := range []*sample{broken, resumed} {
			err := upload.Client{HTTP: nettest.ClientOf(m.server), URL: m.server.URL}.Send(t.Context(), s.Manifest, lastLost{s}, nil)
			if err == nil || !has(m, s) {
				t.Fatalf("the upload did not break off halfway: %v", err)
			}
			ok(t, m.store.Unfinished.Keep(s.Manifest)) // as for one of 64 MiB
		}
	}
	ok(t, await(func(done func(error)) { ground[0].ground.MakeRoom([]digest.Sum{resumed.ID()}, func() { done(nil) }) }))
	for i, m := range ground {
		if has(m, broken) || !has(m, resumed) || !m.whole(saved) {
			t.Errorf("replica %d has some of the broken upload: %t, of the resumed one: %t, and the saved release: %t", i, has(m, broken), has(m, resumed), m.whole(saved))
		}
	}
}
