package upload

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/content/store"
)

// ground is a server, reached through a wire that a test can tap.
type ground struct {
	*store.Store
	server *Server
	before func(*http.Request) error
	sent   atomic.Int64
}

func newGround(t *testing.T) (*ground, Client) {
	chunks, err := store.Open(t.TempDir(), func() {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = chunks.Close() })
	g := &ground{Store: chunks, server: NewServer(chunks, chunks.Commit, func() {}), before: func(*http.Request) error { return nil }}
	return g, Client{HTTP: g, URL: "http://ground"}
}

func (g *ground) Do(request *http.Request) (*http.Response, error) {
	if err := g.before(request); err != nil {
		return nil, err
	}
	if request.ContentLength > MaxBody {
		return nil, errors.New("a proxy would refuse that")
	}
	g.sent.Add(request.ContentLength)
	answer := httptest.NewRecorder()
	g.server.ServeHTTP(answer, request)
	return answer.Result(), nil
}

// sample makes releases of which each longer one starts with each shorter one.
func sample(size int) (*release.Manifest, release.Source) {
	data, source := make([]byte, size), &releasetest.Memory{}
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	chunks, _ := release.Split(data, source)
	m, _ := release.New([]release.Entry{{Path: "file", Chunks: chunks}})
	return m, source
}

func TestAnInterruptedUploadResumes(t *testing.T) {
	g, client := newGround(t)
	m, source := sample(12 << 20)
	var requests atomic.Int32
	g.before = func(*http.Request) error {
		if requests.Add(1)%20 == 0 {
			return errors.New("cut")
		}
		return nil
	}
	attempts := 1
	for ; client.Send(t.Context(), m, source, nil) != nil && attempts < 50; attempts++ {
		if g.Has(m.ID()) {
			t.Fatal("a failed upload was committed")
		}
	}
	if attempts == 1 || !g.Has(m.ID()) || g.sent.Load() > m.Size()*102/100 {
		t.Fatalf("%d attempts sent %d bytes of %d", attempts, g.sent.Load(), m.Size())
	}
}

func TestOnlyMissingChunksAreSentAndTheRestArePinned(t *testing.T) {
	g, client := newGround(t)
	old, source := sample(2_000_000)
	if err := client.Send(t.Context(), old, source, nil); err != nil {
		t.Fatal(err)
	}
	m, source := sample(2_100_000)
	want := m.UniqueSize(old)
	if missing, err := client.Missing(t.Context(), m); err != nil || missing != want {
		t.Fatalf("%d missing, want %d: %v", missing, want, err)
	}
	g.sent.Store(0)
	g.before = func(r *http.Request) error {
		if !strings.HasSuffix(r.URL.Path, "/commit") {
			return nil
		}
		_, dropErr := g.Drop(store.Present, func(digest.Sum) bool { return false })
		_, err := g.Sweep()
		return errors.Join(dropErr, err)
	}
	var last [2]int64
	err := client.Send(t.Context(), m, source, func(sent, total int64) { last = [2]int64{sent, total} })
	if g.Examine(m.ID()); err != nil || !g.Has(m.ID()) || last != [2]int64{want, want} || g.sent.Load() > want+2000 {
		t.Fatalf("sent %d of %d, with progress %v: %v", g.sent.Load(), want, last, err)
	}
}

func TestAnUploadOutlivesARestartOfTheServer(t *testing.T) {
	g, client := newGround(t)
	m, source := sample(100_000)
	restarted := false
	g.before = func(r *http.Request) error {
		if strings.HasSuffix(r.URL.Path, "/commit") && !restarted {
			g.server, restarted = NewServer(g.Store, g.Commit, func() {}), true
		}
		return nil
	}
	if err := client.Send(t.Context(), m, source, nil); err != nil || !g.Has(m.ID()) {
		t.Fatal(err)
	}
}

type zeros struct{}

func (zeros) Append(buf []byte, chunk release.Chunk) ([]byte, error) {
	return append(buf, make([]byte, chunk.Size)...), nil
}

func TestWrongBytesAreRefused(t *testing.T) {
	g, client := newGround(t)
	m, _ := sample(1000)
	err := client.Send(t.Context(), m, zeros{}, nil)
	if status, ok := errors.AsType[*StatusError](err); !ok || status.Code != http.StatusBadRequest || len(g.Missing(m)) != 1 {
		t.Fatal(err)
	}
}

func TestTheWindowHoldsAFewSecondsOfAnyLine(t *testing.T) {
	for _, rate := range []int64{20_000, 200_000, 100_000_000} {
		var window Window
		for range 200 {
			queued := time.Duration(window.Size() * int64(time.Second) / rate)
			if queued > 3*queueTarget {
				t.Fatalf("at %d B/s, a ping waits %v", rate, queued)
			}
			window.Note(window.Size()/batchesPerWindow, queued)
		}
		if window.Size() < min(2*rate, mostWindow) {
			t.Errorf("at %d B/s, the window stays at %d", rate, window.Size())
		}
	}
}

func TestChunksAreCompressedOnlyForAReplicaThatAsks(t *testing.T) {
	var text []byte
	for i := range 200_000 {
		text = fmt.Appendf(text, "line %d\n", i)
	}
	source := &releasetest.Memory{}
	chunks, _ := release.Split(text, source)
	m, _ := release.New([]release.Entry{{Path: "file", Chunks: chunks}})
	for _, asks := range []bool{true, false} {
		g, client := newGround(t)
		if !asks {
			client.Manifests = silent{g}
		}
		if err := client.Send(t.Context(), m, source, nil); err != nil || !g.Has(m.ID()) || asks != (g.sent.Load() < m.Size()/2) {
			t.Errorf("asked: %v; sent %d bytes of %d: %v", asks, g.sent.Load(), m.Size(), err)
		}
	}
}

// silent answers as a replica of the first level does.
type silent struct{ *ground }

func (s silent) Do(request *http.Request) (*http.Response, error) {
	response, err := s.ground.Do(request)
	if err == nil {
		response.Header.Del("Accept-Encoding")
	}
	return response, err
}

func TestAManifestThatCannotBeReadIsNotCalledBad(t *testing.T) {
	g, _ := newGround(t)
	answer := httptest.NewRecorder()
	g.server.ServeHTTP(answer, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/begin", iotest.ErrReader(os.ErrDeadlineExceeded)))
	if answer.Code != http.StatusServiceUnavailable {
		t.Errorf("it answered %d: %s", answer.Code, answer.Body)
	}
}

func TestChunksArePassedOnAndASlowPeerHoldsUpNothing(t *testing.T) {
	g, client := newGround(t)
	quick, toQuick := newGround(t)
	frozen, toFrozen := newGround(t)
	full, toFull := newGround(t)
	thaw, asked := make(chan struct{}), make(chan int64, 1)
	defer close(thaw)
	frozen.before = func(*http.Request) error { <-thaw; return errors.New("it was frozen") }
	full.server.Admit = func(_ *release.Manifest, lacking int64) error { asked <- lacking; return errors.New("it has no room") }
	g.server.Peers = func() []Client { return []Client{toFrozen, toQuick, toFull} }
	m, source := sample(4 << 20)
	if err := client.Send(t.Context(), m, source, nil); err != nil {
		t.Fatal(err)
	}
	for _, chunk := range m.Chunks() {
		for arrival := quick.Arrival(chunk); arrival != nil; arrival = quick.Arrival(chunk) {
			<-arrival
		}
	}
	if lacking := <-asked; lacking != m.Size() || full.Bytes() > 0 || quick.Has(m.ID()) {
		t.Errorf("the full peer lacked %d bytes and took %d; the quick one keeps the release: %v", lacking, full.Bytes(), quick.Has(m.ID()))
	}
}

func TestPlainBytesAreSentOnlyWhereTheyAreQuicker(t *testing.T) {
	const compressors, shrinks = 600e6, 3
	for line, want := range map[float64]int{1e6: 0, 100e6: 0, 400e6: 3, 2000e6: 19} {
		now, plain := time.Unix(0, 0), 0
		way := gear{began: now}
		for range 20 {
			packing, posting := stretchSize/compressors, stretchSize/shrinks/line
			if way.plain {
				packing, posting, plain = 0, stretchSize/line, plain+1
			}
			seconds := func(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
			now = now.Add(seconds(max(packing, posting)))
			way.note(now, stretchSize, seconds(packing), seconds(posting))
		}
		if plain != want {
			t.Errorf("at %.0f MB/s, %d stretches of 20 were plain", line/1e6, plain)
		}
	}
}

func TestALargeUploadResumesAfterItsSessionHasEnded(t *testing.T) {
	g, client := newGround(t)
	m, source := sample(leastResumed)
	g.before = func(r *http.Request) error {
		if strings.HasSuffix(r.URL.Path, "/commit") {
			return errors.New("the line broke")
		}
		return nil
	}
	if err := client.Send(t.Context(), m, source, nil); err == nil {
		t.Fatal("it was not interrupted")
	}
	g.server.end(g.server.uploads[m.ID().String()])
	if _, err := g.Sweep(); err != nil {
		t.Fatal(err)
	}
	if missing, err := client.Missing(t.Context(), m); err != nil || missing > 0 {
		t.Errorf("%d bytes must be sent again: %v", missing, err)
	}
}
