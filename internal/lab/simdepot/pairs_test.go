package simdepot_test

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"lodestar/internal/content/depot/ondisk"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/lab/artifact"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/lab/simdepot"
	"lodestar/internal/lab/world"
	"lodestar/internal/platform/disk/files/filestest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop/realloop"
	"lodestar/internal/platform/nettest"
)

func newSimulatedPair(t *testing.T) *pair {
	s := &scenario.Scenario{Header: scenario.Header{Apps: []scenario.App{{Name: "app", Kind: "binary", Size: suiteSize}}}}
	for _, change := range suiteChanges {
		s.Ops = append(s.Ops, scenario.Op{Kind: scenario.Deploy, App: "app", Change: change})
	}
	w, catalog, p := world.New(1), simdepot.NewCatalog(s), &pair{T: t}
	for version := range len(suiteChanges) + 1 {
		p.versions = append(p.versions, catalog.Release("app", version))
	}
	var hosts [2][lan.Replicas]*world.Host
	var depots [2][lan.Replicas]*simdepot.Depot
	for k := range hosts {
		site := catalog.NewSite(0)
		for i := range lan.Replicas {
			hosts[k][i] = w.NewHost("host", func(process *world.Process) { depots[k][i] = site.Open(process, lan.Replica(i)) })
			hosts[k][i].Start()
		}
	}
	for i := range lan.Replicas {
		p.ground[i], p.controllers[i] = depots[0][i], depots[1][i]
	}
	p.onLoop = func(work func()) { work() }
	p.until = func(what string, holds func() bool) {
		if t.Helper(); !w.RunUntil(time.Hour, holds) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
	p.upload = func(replica, version int) {
		p.must(p.await(func(done func(error)) { depots[0][replica].Upload(p.versions[version], done) }))
	}
	p.cutOff = func(replica int) { hosts[0][replica].Partition() }
	p.damage = func(controller int) { depots[1][controller].Corrupt() }
	return p
}

func newRealPair(t *testing.T) *pair {
	p, l := &pair{T: t}, realloop.New(realloop.Config{Now: time.Now, Speed: 1, Log: slog.New(slog.DiscardHandler)})
	go l.Run(t.Context())
	var artifacts []*release.Artifact
	for version := range len(suiteChanges) + 1 {
		dir := t.TempDir()
		p.must(artifact.App{Name: "app", Kind: "binary", Size: suiteSize}.Version(suiteChanges[:version]...).Write(dir))
		files, err := release.Open(t.Context(), dir)
		p.must(err)
		t.Cleanup(func() { files.Close() })
		artifacts, p.versions = append(artifacts, files), append(p.versions, files.ID())
	}
	var servers [2][lan.Replicas]*httptest.Server
	var configs [2][lan.Replicas]ondisk.Config
	for k := range servers {
		for i := range lan.Replicas {
			servers[k][i] = nettest.NewServer(t, nil)
			configs[k][i] = ondisk.Config{
				Dir: t.TempDir(), Loop: l, Self: lan.Replica(i), Client: &http.Client{Transport: nettest.Patient(t)},
				URL: func(peer lan.Peer) string { return "http://" + servers[k][peer.Index].Listener.Addr().String() },
			}
		}
	}
	for i := range lan.Replicas {
		ground, err := ondisk.OpenGround(configs[0][i])
		p.must(err)
		controller, err := ondisk.Open(configs[1][i])
		p.must(err)
		routes := http.NewServeMux()
		routes.Handle("/content/", ground.Handler())
		routes.Handle("/", ground.Uploads())
		p.ground[i], p.controllers[i] = ground, controller
		for k, handler := range []http.Handler{routes, controller.Handler()} {
			servers[k][i].Config.Handler = handler
			servers[k][i].Start()
			t.Cleanup(servers[k][i].Close)
		}
		t.Cleanup(func() { _, _ = ground.Close(), controller.Close() })
	}
	p.onLoop = func(work func()) {
		done := make(chan struct{})
		l.Post(func() {
			defer close(done)
			work()
		})
		<-done
	}
	p.until = func(what string, holds func() bool) {
		t.Helper()
		for held, deadline := false, time.Now().Add(2*time.Minute); ; time.Sleep(2 * time.Millisecond) {
			if p.onLoop(func() { held = holds() }); held {
				return
			} else if time.Now().After(deadline) {
				t.Fatalf("gave up waiting for %s", what)
			}
		}
	}
	p.upload = func(replica, version int) {
		server := servers[0][replica]
		p.must(upload.Client{HTTP: nettest.ClientOf(server), URL: server.URL}.Send(t.Context(), artifacts[version].Manifest, artifacts[version], nil))
	}
	p.cutOff = func(replica int) { servers[0][replica].Close() }
	// A patch reads only the chunks that it replaces.
	p.damage = func(controller int) {
		chunks := artifacts[0].Chunks()
		replaced := slices.IndexFunc(chunks, func(chunk release.Chunk) bool { return !slices.Contains(artifacts[1].Chunks(), chunk) })
		data, err := artifacts[0].Append(nil, chunks[replaced])
		p.must(err)
		filestest.Damage(t, configs[1][controller].Dir, data[:64])
	}
	return p
}
