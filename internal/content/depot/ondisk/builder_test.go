package ondisk

import (
	"bytes"
	"errors"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/patch/patchtest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/nettest"
	"lodestar/internal/protocol/wire"
)

// remote is a builder whose answers a test can replace.
type remote struct {
	*Builder
	address string
	// forge, if set, answers for a patch. It is given the patch that was really made.
	forge atomic.Pointer[func(w io.Writer, made []byte)]
	// verdict, if set, answers for every check.
	verdict  atomic.Pointer[verdict]
	frozen   atomic.Bool
	received atomic.Int64
}

// plainHTTP stands in for TLS.
type plainHTTP struct{ http.RoundTripper }

func (p plainHTTP) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme = "http"
	return p.RoundTripper.RoundTrip(r)
}

func newRemote(t *testing.T, ground *member) *remote {
	builder, err := OpenBuilder(Config{Dir: t.TempDir(), Loop: ground.config.Loop})
	ok(t, err)
	r, handler := &remote{Builder: builder}, builder.Handler()
	server := nettest.NewServer(t, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		r.received.Add(int64(len(body)))
		switch forge := r.forge.Load(); {
		case r.frozen.Load():
			<-request.Context().Done()
		case r.verdict.Load() != nil && strings.HasSuffix(request.URL.Path, "/checks"):
			_, _ = w.Write(wire.Encode(r.verdict.Load()))
		case forge != nil && strings.HasSuffix(request.URL.Path, "/patches"):
			c, _ := wire.Decode[commission](body)
			honest := httptest.NewRecorder()
			handler.ServeHTTP(honest, request)
			part, _ := multipart.NewReader(honest.Body, c.Name).NextRawPart()
			made, _ := io.ReadAll(part)
			parts := multipart.NewWriter(w)
			_ = parts.SetBoundary(c.Name)
			first, _ := parts.CreatePart(nil)
			(*forge)(first, made)
			// The replica may have hung up on what it was sent.
			if last, err := parts.CreatePart(nil); err == nil {
				_, _ = last.Write(wire.Encode(outcome{}))
				_ = parts.Close()
			}
		default:
			handler.ServeHTTP(w, request)
		}
	}))
	server.Start()
	t.Cleanup(func() {
		server.Close()
		_ = builder.Close()
	})
	r.address = server.Listener.Addr().String()
	ground.config.Builders = &http.Client{Transport: plainHTTP{ground.config.Client.Transport}}
	return r
}

func (m *member) tryBuild(order depot.Order) error {
	return await(func(done func(error)) { m.ground.Build(order, func(_ depot.Built, err error) { done(err) }) })
}

func upgradeOn(t *testing.T, ground *member) (order depot.Order, old, next *sample) {
	data := noise(1, 1_000_000)
	old, next = newSample(t, data), newSample(t, patchtest.Edit(1, data, 3))
	ground.upload(t, old, next)
	return depot.Order{Target: next.ID(), Base: old.ID(), Effort: depot.Rough}, old, next
}

func TestABuilderMakesTheSamePatchAndIsSentEachChunkOnce(t *testing.T) {
	ground := newSite(t, 0)[0]
	builder := newRemote(t, ground)
	order, old, _ := upgradeOn(t, ground)
	own := ground.build(t, order)
	order.Builder = builder.address
	for range 2 {
		if made := ground.build(t, order); made.ID != own.ID {
			t.Fatalf("it made %v, and the replica %v", made, own)
		}
	}
	if builder.Made.Load() != 2 || builder.received.Load() > 1_700_000 {
		t.Errorf("it made %d patches of %d bytes", builder.Made.Load(), builder.received.Load())
	}

	// Damage to its cache fails one patch at most.
	for _, chunk := range old.Chunks() {
		data, err := old.Append(nil, chunk)
		ok(t, err)
		filestest.Damage(t, builder.config.Dir, data[:64])
	}
	if err := ground.tryBuild(order); err != nil && !errors.Is(err, depot.ErrBuilder) {
		t.Fatal(err)
	}
	ok(t, ground.tryBuild(order))
}

func TestNothingThatAWrongBuilderMakesIsStored(t *testing.T) {
	ground := newSite(t, 0)[0]
	builder, checker := newRemote(t, ground), newRemote(t, ground)
	order, _, _ := upgradeOn(t, ground)
	order.Builder, order.Format = builder.address, version.Second
	for name, forge := range map[string]func(io.Writer, []byte){
		"nothing":       func(io.Writer, []byte) {},
		"a flipped bit": func(w io.Writer, made []byte) { made[len(made)-9] ^= 1; _, _ = w.Write(made) },
		"cut short":     func(w io.Writer, made []byte) { _, _ = w.Write(made[:len(made)/2]) },
		"too long":      func(w io.Writer, made []byte) { _, _ = w.Write(append(made, 0)) },
		// It would apply here, and not on the site.
		"a newer format": func(w io.Writer, made []byte) { made[0] = byte(version.Third); _, _ = w.Write(made) },
		"a repair":       func(w io.Writer, _ []byte) { _, _ = w.Write([]byte{formatRepair}) },
		"without end": func(w io.Writer, made []byte) {
			for err := error(nil); err == nil; {
				_, err = w.Write(made)
			}
		},
	} {
		builder.forge.Store(&forge)
		for _, order.Checker = range []string{"", checker.address} {
			if err := ground.tryBuild(order); !errors.Is(err, depot.ErrBuilder) || len(ground.ground.patches.all) > 0 {
				t.Errorf("%s gave %v, with the checker %q", name, err, order.Checker)
			}
		}
	}
}

func TestABuilderThatFreezesIsGivenUp(t *testing.T) {
	nettest.Test(t, func(t *testing.T) {
		ground := newSiteThatMayFreeze(t, 0)[0]
		builder := newRemote(t, ground)
		// An upload would start the process's zstd coder, which must not be done under nettest.Test.
		target := newSample(t, noise(1, 1000))
		ground.plant(t, target)
		order := depot.Order{Target: target.ID()}
		var cores atomic.Int64
		ground.config.Loop.Post(func() {
			ground.ground.WatchBuilders([]string{builder.address}, func(_ string, has depot.Computer) { cores.Store(int64(has.Cores)) })
		})
		eventually(t, "it is heard", func() bool { return cores.Load() > 0 })
		builder.frozen.Store(true)
		order.Builder = builder.address
		began := time.Now()
		if err := ground.tryBuild(order); !errors.Is(err, depot.ErrBuilder) || time.Since(began) > builderPatience+2*askGap {
			t.Errorf("after %v it gave %v", time.Since(began), err)
		}
		eventually(t, "it is missed", func() bool { return cores.Load() == 0 })
	})
}

func TestABuilderLetsGoWhatItHasNotUsed(t *testing.T) {
	ground := newSite(t, 0)[0]
	builder := newRemote(t, ground)
	order, old, next := upgradeOn(t, ground)
	order.Builder = builder.address
	ground.build(t, order)
	roomy, crowded := depot.Room{Free: 50, Size: 100}, depot.Room{Free: 10, Size: 100}
	builder.tidy(time.Now().Add(time.Hour), roomy)
	builder.tidy(time.Now(), crowded)
	if !builder.Retains(old.ID()) || !builder.Retains(next.ID()) {
		t.Fatal("it let go of a release although it had room, or had just used it")
	}
	builder.use(next.ID())
	builder.tidy(time.Now().Add(time.Hour), crowded)
	eventually(t, "the older has gone", func() bool { return !builder.Has(old.ID()) })
	if !builder.Has(next.ID()) {
		t.Fatal("the newer has gone too")
	}
	builder.tidy(time.Now().Add(keepUsed+time.Hour), roomy)
	eventually(t, "its chunks have gone", func() bool { return builder.Stored() == 0 })
}
