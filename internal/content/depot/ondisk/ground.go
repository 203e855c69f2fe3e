package ondisk

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch"
	"lodestar/internal/content/patch/guess"
	"lodestar/internal/content/related"
	"lodestar/internal/content/release"
	"lodestar/internal/content/upload"
	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
)

// Ground is a ground replica's depot. It implements depot.Ground.
type Ground struct {
	*Depot
	patches *patches
	ahead   readAhead
	// uploads are operators' own, and fed those that another replica passes on.
	uploads, fed *upload.Server
	// endStartLease stops sparing the chunks of no release that were here at the start.
	endStartLease func()
	// grace is depot.Grace, except for crates and in tests.
	grace time.Duration
	// uploaded has the timer that ends the hold on each new upload. Depot.mu guards it.
	uploaded map[digest.Sum]*time.Timer
	// early has an *earlyCopy for each small upload that has only just ended.
	early     sync.Map
	foresight foresight

	finder   related.Finder
	computer depot.Computer
	begun    *begun
	// unwatch ends the last WatchBuilders. It is used on the loop.
	unwatch context.CancelFunc
}

var (
	_ depot.Ground    = (*Ground)(nil)
	_ depot.Forgetter = (*Ground)(nil)
	_ depot.Cluster   = (*Depot)(nil)
)

// OpenGround loads or creates a ground replica's depot.
func OpenGround(config Config) (*Ground, error) { return openGround(config, depot.Grace) }

func openGround(config Config, grace time.Duration) (*Ground, error) {
	if err := os.RemoveAll(filepath.Join(config.Dir, incomingDir)); err != nil {
		return nil, err
	}
	d, err := open(config, groundBatchBytes)
	if err != nil {
		return nil, err
	}
	g := &Ground{Depot: d, grace: grace, computer: thisComputer(replicaShare), unwatch: func() {}, uploaded: map[digest.Sum]*time.Timer{}}
	// Patches are made and checked from one budget, so that a check does not wait while memory lies idle.
	d.memory = patch.NewBudget(g.computer.Memory)
	if g.patches, err = openPatches(filepath.Join(config.Dir, "patches")); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	if g.begun, err = openBegun(filepath.Join(config.Dir, begunDir)); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	g.uploads = upload.NewServer(d.store, g.commitUpload, func() { d.garbage.Store(true) })
	g.foresight.depot, g.uploads.Begun = d, g.foresight.begin
	g.uploads.Guess = guess.Judge(d.store)
	g.uploads.Base, g.fed = g.baseManifest, fedUploads(g)
	g.uploads.Admit = func(m *release.Manifest, lacking int64) error {
		g.fits(m, lacking) // An urgent one may take the reserve.
		return nil
	}
	g.finder.Source, g.finder.Has = d.store, d.store.Has
	// A restart may have come in the middle of an upload, or between Secure and its intent.
	// Sparing all for a while keeps an intent from naming a release that was just collected.
	lease := d.store.Lease()
	g.endStartLease = sync.OnceFunc(func() {
		lease.Close()
		d.garbage.Store(true)
	})
	time.AfterFunc(g.grace, g.endStartLease)
	g.keepAWhile(d.store.Known()...)
	return g, nil
}

// keepAWhile covers releases for depot.Grace.
func (g *Ground) keepAWhile(ids ...digest.Sum) {
	letGo := g.store.Hold(ids...)
	time.AfterFunc(g.grace, func() {
		letGo()
		g.collect.raise()
	})
}

// keepFor covers a release while work runs, however long that takes, and a while after.
func (g *Ground) keepFor(id digest.Sum, work func() error) error {
	defer g.store.Hold(id)()
	defer g.keepAWhile(id)
	return work()
}

// Collect implements depot.Ground.
func (g *Ground) Collect() func([]digest.Sum) {
	began := g.store.Now()
	return func(wanted []digest.Sum) { g.retain(wanted, began) }
}

// OnSurplus implements depot.Ground.
func (g *Ground) OnSurplus(collect func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.onSurplus = collect
}

// Handler serves /content/ to the other replicas.
func (g *Ground) Handler() http.Handler {
	mux := g.routes()
	mux.Handle("POST /content/v1/copies/{id}", withID(g.serveCopy))
	mux.Handle("POST "+fedPath+"/", http.StripPrefix(fedPath, guardUploads(g, g.fed)))
	mux.HandleFunc("POST /content/v1/room", g.serveRoom)
	mux.Handle("GET /content/v1/patches/{id}", withID(g.patches.serve))
	return mux
}

func (g *Ground) commitUpload(m *release.Manifest) error {
	g.keepUpload(m.ID())
	if g.store.Has(m.ID()) && len(g.store.Missing(m)) == 0 {
		return nil
	}
	return g.commit(m)
}

// Piece implements depot.Ground.
func (g *Ground) Piece(patch digest.Sum, index int) (message.Piece, bool) {
	return g.patches.piece(patch, index)
}

// HasPatch implements depot.Ground.
func (g *Ground) HasPatch(patch digest.Sum) bool { return g.patches.has(patch) }

// RetainPatches implements depot.Ground.
func (g *Ground) RetainPatches(patches []digest.Sum) {
	if g.patches.retain(setOf(patches)) {
		g.config.Loop.Go(g.patches.collect, func() {})
	}
}

// FetchPatch implements depot.Ground.
func (g *Ground) FetchPatch(patch digest.Sum, done func(error)) {
	var err error
	g.config.Loop.Go(func() {
		if g.patches.has(patch) {
			return
		}
		for peer := range g.holders(g.ctx, g.otherReplicas(), "patches", patch) {
			if err = g.pullPatch(peer, patch); err == nil {
				return
			}
		}
		if err == nil || errors.Is(err, errNotFound) {
			err = fmt.Errorf("fetching patch %s: %w", patch.Short(), depot.ErrAbsent)
		}
	}, func() { done(err) })
}

func (g *Ground) pullPatch(peer lan.Peer, id digest.Sum) error {
	response, err := g.request(g.ctx, stallTimeout, peer, http.MethodGet, "patches/"+id.String(), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	draft, err := g.patches.newDraft()
	if err != nil {
		return err
	}
	defer draft.Discard()
	whole := bufio.NewWriterSize(draft, message.PieceSize) // TLS gives 16 KiB at a time, and small writes are dear
	if _, err := io.Copy(whole, response.Body); err != nil {
		return err
	}
	if err := whole.Flush(); err != nil {
		return err
	}
	if draft.tree().PatchID() != id {
		return fmt.Errorf("%s sent the wrong patch", peer)
	}
	return g.patches.commit(draft)
}
