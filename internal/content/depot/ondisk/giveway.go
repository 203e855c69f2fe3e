package ondisk

import (
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/wait"
	"lodestar/internal/protocol/wire"
)

// What an upload has left when it broke off only saves sending it again. So it gives way to any release that lacks the room.

// MakeRoom implements depot.Ground. A replica that does not answer keeps what it has.
func (g *Ground) MakeRoom(spared []digest.Sum, done func()) {
	g.config.Loop.Go(func() {
		var all sync.WaitGroup
		for _, peer := range g.otherReplicas() {
			all.Go(func() {
				if response, err := g.request(g.ctx, stallTimeout, peer, http.MethodPost, "room", wire.Encode(spared)); err == nil {
					_ = response.Body.Close() // it is empty
				}
			})
		}
		g.giveWay(spared...)
		all.Wait()
	}, done)
}

func (g *Ground) serveRoom(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(io.LimitReader(r.Body, mostOffered))
	spared, err := wire.Decode[[]digest.Sum](body)
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	g.giveWay(spared...)
}

// giveWay frees what the uploads that broke off have left, but for those of some releases.
func (g *Ground) giveWay(spared ...digest.Sum) {
	wait.For(g.ctx, max(g.uploads.UntilSilent(), g.fed.UntilSilent()))
	spared = slices.Concat(spared, g.uploads.EndSilent(), g.fed.EndSilent())
	g.endStartLease()
	g.collecting.Lock()
	defer g.collecting.Unlock()
	dropped, _ := g.store.Unfinished.Drop(time.Now(), spared...)
	if !g.garbage.Swap(false) && !dropped {
		return
	}
	complete, _ := g.store.Sweep() // The next meets any error again, and logs it.
	if !complete {
		g.sweepAgain.Reset(choreRetry)
	}
}

// fits reports whether the bytes that a release lacks leave the disk its reserve, if need be once others have given way.
func (g *Ground) fits(m *release.Manifest, lacking int64) bool {
	if lacking > 0 && !leavesReserve(g.Room(), m, lacking) {
		g.giveWay(m.ID())
	}
	return leavesReserve(g.Room(), m, lacking)
}

// leavesReserve goes by the release at hand. Only the ledger knows the largest, and a deploy's trial has asked that.
func leavesReserve(room depot.Room, m *release.Manifest, lacking int64) bool {
	return room.Free-lacking >= room.Reserve(m.Size())
}
