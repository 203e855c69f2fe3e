package ondisk

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"strings"
	"syscall"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/units"
)

// Room implements depot.Ground. It may be called off the loop.
func (d *Depot) Room() depot.Room {
	var usage syscall.Statfs_t
	if syscall.Statfs(d.config.Dir, &usage) != nil || usage.Blocks == 0 {
		return depot.Room{Free: math.MaxInt64 / 2}
	}
	return roomOf(usage)
}

// fewInodes allows for the few that a failed write frees again.
const fewInodes = 32

// roomOf takes a disk with no inodes left for full, however many blocks are free. Some file systems count none.
func roomOf(usage syscall.Statfs_t) depot.Room {
	if usage.Files > 0 && usage.Ffree < fewInodes {
		usage.Bavail = 0
	}
	return depot.Room{Free: int64(usage.Bavail) * usage.Bsize, Size: int64(usage.Blocks) * usage.Bsize}
}

// keepUpload covers a new upload for depot.Grace, or until it is disowned.
func (g *Ground) keepUpload(id digest.Sum) {
	letGo := g.store.Hold(id)
	g.mu.Lock()
	defer g.mu.Unlock()
	var end *time.Timer
	end = time.AfterFunc(g.grace, func() {
		letGo()
		g.collect.raise()
		g.mu.Lock()
		defer g.mu.Unlock()
		if g.uploaded[id] == end {
			delete(g.uploaded, id)
		}
	})
	g.uploaded[id] = end
}

// Disown implements depot.Ground. A release that is being secured has a hold of its own.
func (g *Ground) Disown(id digest.Sum) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if end := g.uploaded[id]; end != nil {
		end.Reset(0)
	}
}

// An upload does not say how urgent it is, so any may take the reserve, but for
// this part of it. That is left for patches and the ledger.
const floorShare = 4

func (g *Ground) checkFloor() error {
	if room := g.Room(); room.Free < room.Reserve(0)/floorShare {
		g.collect.raise()
		return fmt.Errorf("its disk has only %s free", units.Size(room.Free))
	}
	return nil
}

// aboveFloor reads an upload for as long as the disk has room for it.
type aboveFloor struct {
	io.Reader
	ground    *Ground
	unchecked int
}

func (a *aboveFloor) Read(p []byte) (int, error) {
	const checkEvery = 1 << 20
	if a.unchecked <= 0 {
		if err := a.ground.checkFloor(); err != nil {
			return 0, err
		}
		a.unchecked = checkEvery
	}
	n, err := a.Reader.Read(p)
	a.unchecked -= n
	return n, err
}

// Uploads serves operators' uploads. Whoever mounts it must authenticate them.
func (g *Ground) Uploads() http.Handler { return guardUploads(g, g.uploads) }

func guardUploads(g *Ground, server http.Handler) http.Handler {
	// This answers 503 when the request's context ends, so that the client goes to another replica.
	uploads := http.TimeoutHandler(server, math.MaxInt64, "")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx, stop := g.disk.Watch(r.Context())
		defer stop()
		if strings.HasSuffix(r.URL.Path, "/chunks") {
			r.Body = io.NopCloser(&aboveFloor{Reader: r.Body, ground: g})
		}
		uploads.ServeHTTP(w, r.WithContext(ctx))
	})
}
