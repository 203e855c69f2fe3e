package ondisk

import (
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/content/release"
	"lodestar/internal/platform/units"
)

// Admission judges the room for a release before any is taken. Work that is not urgent leaves a reserve, so that
// it fills no disk under the apps' data or a rollback. Its methods may be called off the loop.
type Admission struct {
	depot *Depot
	// room is the disk's.
	room func() siteRoom
	// hasQuota is set for a controller's, before any use.
	hasQuota bool

	mu sync.Mutex
	// promised is what the work under way has been allowed.
	promised int64
	// credit is how long work may yet wait for collections, as of credited. lastTook is how long the last took.
	credit, lastTook time.Duration
	credited         time.Time
}

// siteRoom has what apps may write, and what this process may, which is more for root.
type siteRoom struct{ apps, own, reserve int64 }

func newAdmission(d *Depot) *Admission {
	return &Admission{depot: d, room: func() siteRoom {
		room := d.Room()
		own := room.Free
		var usage syscall.Statfs_t
		if os.Geteuid() == 0 && syscall.Statfs(d.config.Dir, &usage) == nil {
			own = max(own, int64(usage.Bfree)*usage.Bsize)
		}
		return siteRoom{apps: room.Free, own: own, reserve: room.Reserve(0)}
	}}
}

// routine is what work that is not urgent may take. Inside the reserve that is half of what is left, so a small fix always passes.
func (r siteRoom) routine() int64 { return max(r.apps-r.reserve, min(r.own/2, r.reserve)) }

// Admit allows a release so many bytes until end is called, or fails with syscall.ENOSPC.
func (a *Admission) Admit(id digest.Sum, bytes int64) (end func(), err error) {
	return a.admit(a.depot.IsUrgent(id.Short()), bytes, 0)
}

// admit also wants room for some later bytes. Its errors do not say what is free, since each change of their words is reported to the ground.
func (a *Admission) admit(urgent bool, bytes, later int64) (end func(), err error) {
	room, need := a.room(), bytes+later
	if urgent && need > room.own {
		a.dropDrafts(func(digest.Short) bool { return true })
		return func() {}, fmt.Errorf("it needs %s of disk: %w", units.Size(need), syscall.ENOSPC)
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !urgent && need > max(0, room.routine()-a.promised) {
		return func() {}, fmt.Errorf("it needs %s of disk, and must leave %s for urgent work: %w", units.Size(need), units.Size(room.reserve), syscall.ENOSPC)
	}
	a.promised += bytes
	return sync.OnceFunc(func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.promised -= bytes
	}), nil
}

// chunks is Admit for those that a machine is about to fetch, after some earlier bytes of the same release. Its tree will
// need about as much again. A controller's are not judged, since the ground has counted them against the quota.
func (a *Admission) chunks(urgent bool, lacking []release.Chunk, earlier int64) (end func(), err error) {
	if !a.depot.config.Self.Machine {
		return func() {}, nil
	}
	bytes := release.Entry{Chunks: lacking}.Size()
	return a.admit(urgent, bytes, bytes+earlier)
}

// dropDrafts has a machine free at once the chunks that it has of some releases which are not whole.
func (a *Admission) dropDrafts(chosen func(digest.Short) bool) {
	if d := a.depot; d.config.Self.Machine {
		d.drafts.cancel(chosen)
		d.garbage.Store(true)
		d.collect.raise()
	}
}

// Work waits for collections for a tenth of the time at most, after mostCredit. Urgent work waits for none that is slow.
const (
	mostCredit   = 10 * time.Second
	urgentCredit = time.Second
)

// collectFirst frees what is no longer retained before a release is added, so that a controller never has both.
func (a *Admission) collectFirst(target digest.Short) {
	d, began := a.depot, time.Now()
	a.mu.Lock()
	a.credit, a.credited = min(a.credit+began.Sub(a.credited)/10, mostCredit), began
	affordable := a.lastTook <= a.credit && (a.lastTook <= urgentCredit || !d.IsUrgent(target))
	a.mu.Unlock()
	if !affordable || !a.hasQuota {
		return
	}
	if d.sweepAgain.Stop() { // a lease had spared some chunks
		d.garbage.Store(true)
	}
	d.collectGarbage()
	a.mu.Lock()
	defer a.mu.Unlock()
	a.credit -= time.Since(began)
}

// swept follows each sweep.
func (a *Admission) swept(took time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.lastTook = took
}
