package ondisk

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/content/release/releasetest"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/realloop"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/message"
)

func ok(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patience bounds every wait. Only a failure nears it.
const patience = 3 * time.Minute

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// member is a depot behind a server that can freeze, and counts what it sends.
type member struct {
	*Depot
	ground                   *Ground
	server                   *httptest.Server
	frozen, freezesOnSending atomic.Bool
	sent                     atomic.Int64
}

type countingWriter struct {
	http.ResponseWriter
	*member
	ended <-chan struct{}
}

func (w countingWriter) Write(p []byte) (int, error) {
	if w.freezesOnSending.Load() {
		w.frozen.Store(true)
		<-w.ended
	}
	w.sent.Add(int64(len(p)))
	return w.ResponseWriter.Write(p)
}

func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// newSite returns three replicas and then the machines. With none, it is the ground.
// No member gives another up for being slow.
func newSite(t testing.TB, machines int) []*member {
	return newSiteOn(t, nettest.Patient(t), machines)
}

// newSiteThatMayFreeze has the real timeouts, so it needs the clock of nettest.Test.
func newSiteThatMayFreeze(t testing.TB, machines int) []*member {
	return newSiteOn(t, &http.Transport{DialContext: nettest.Dial}, machines)
}

func newSiteOn(t testing.TB, transport http.RoundTripper, machines int) []*member {
	l := realloop.New(realloop.Config{Now: time.Now, Speed: 1, Log: slog.New(slog.DiscardHandler)})
	go l.Run(t.Context())
	members, urls := make([]*member, lan.Replicas+machines), map[lan.Peer]string{}
	peerAt := func(i int) lan.Peer {
		if i < lan.Replicas {
			return lan.Replica(i)
		}
		return lan.Machine(i - lan.Replicas)
	}
	for i := range members {
		members[i] = &member{server: nettest.NewServer(t, nil)}
		urls[peerAt(i)] = "http://" + members[i].server.Listener.Addr().String()
	}
	for i, m := range members {
		config := Config{Dir: t.TempDir(), Loop: l, Self: peerAt(i), Machines: machines, Client: &http.Client{Transport: transport}, URL: func(p lan.Peer) string { return urls[p] }}
		routes := http.NewServeMux()
		var err error
		if machines == 0 {
			m.ground, err = OpenGround(config)
			ok(t, err)
			m.Depot, m.ground.disk.Patience = m.ground.Depot, patience
			routes.Handle("/content/", m.ground.Handler())
			routes.Handle("/", m.ground.Uploads())
		} else {
			m.Depot, err = Open(config)
			ok(t, err)
			routes.Handle("/", m.Handler())
		}
		m.server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if m.frozen.Load() {
				<-t.Context().Done()
				return
			}
			routes.ServeHTTP(countingWriter{w, m, t.Context().Done()}, r)
		})
		m.server.Start()
		t.Cleanup(func() {
			_ = m.Close()
			m.server.Close()
		})
	}
	return members
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// sample is a release with its bytes.
type sample struct {
	*release.Manifest
	releasetest.Memory
}

func newSample(t testing.TB, files ...[]byte) *sample {
	s := &sample{}
	var entries []release.Entry
	for i, data := range files {
		chunks, err := release.Split(data, &s.Memory)
		ok(t, err)
		entries = append(entries, release.Entry{Path: fmt.Sprintf("file%d", i), Mode: 0o644, Chunks: chunks})
	}
	var err error
	s.Manifest, err = release.New(entries)
	ok(t, err)
	return s
}

func (m *member) upload(t testing.TB, samples ...*sample) {
	t.Helper()
	for _, s := range samples {
		ok(t, upload.Client{HTTP: nettest.ClientOf(m.server), URL: m.server.URL}.Send(t.Context(), s.Manifest, s, nil))
	}
}

// plant stores a release as if a patch had brought it.
func (m *member) plant(t testing.TB, s *sample) {
	t.Helper()
	for _, chunk := range s.Chunks() {
		data, _ := s.Append(nil, chunk)
		ok(t, m.store.Put(chunk, data))
	}
	ok(t, m.commit(s.Manifest))
}

func await(start func(done func(error))) error {
	result := make(chan error, 1)
	start(func(err error) { result <- err })
	return <-result
}

func (m *member) get(id digest.Sum) error {
	return await(func(done func(error)) { m.Fetch(id, done) })
}

func (m *member) secure(id digest.Sum) error {
	return await(func(done func(error)) { m.ground.Secure(id, done) })
}

func (m *member) build(t testing.TB, order depot.Order) (patch message.Patch) {
	t.Helper()
	ok(t, await(func(done func(error)) {
		m.ground.Build(order, func(built depot.Built, err error) {
			patch = built.Patch
			done(err)
		})
	}))
	return patch
}

func (m *member) apply(patch message.Patch, from *member) error {
	return await(func(done func(error)) {
		m.Apply(patch, func(index int) ([]byte, bool) {
			piece, ok := from.ground.Piece(patch.ID, index)
			return piece.Data, ok
		}, done)
	})
}

// whole reads every byte of a release.
func (m *member) whole(s *sample) bool {
	m.store.Examine(s.ID())
	return m.Has(s.ID())
}
