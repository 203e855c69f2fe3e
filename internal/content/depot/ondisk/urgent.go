package ondisk

import (
	"context"
	"io"
	"maps"
	"net/http"
	"sync"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/urgency"
)

// urgentHeader marks the manifest and the draft of a release that is hurried. That is how agents hear of it.
const urgentHeader = "Lodestar-Urgent"

// urgentFor is how long after the last Hurry new work on a release is urgent.
const urgentFor = 10 * time.Minute

// hurried knows which releases are urgent, and the work on each that is under way.
type hurried struct {
	mu    sync.Mutex
	until map[digest.Short]time.Time
	jobs  map[*urgency.Job]digest.Short
}

// Hurry implements depot.Hurrier. It may be called off the loop.
func (d *Depot) Hurry(release digest.Short) {
	h, now := &d.hurried, time.Now()
	h.mu.Lock()
	defer h.mu.Unlock()
	maps.DeleteFunc(h.until, func(_ digest.Short, until time.Time) bool { return now.After(until) })
	if h.until == nil {
		h.until = map[digest.Short]time.Time{}
	}
	h.until[release] = now.Add(urgentFor)
	for job, of := range h.jobs {
		if of == release {
			job.Hurry()
		}
	}
}

// IsUrgent implements depot.RoomJudge.
func (d *Depot) IsUrgent(release digest.Short) bool {
	d.hurried.mu.Lock()
	defer d.hurried.mu.Unlock()
	return time.Now().Before(d.hurried.until[release])
}

func (d *Depot) markUrgent(w http.ResponseWriter, id digest.Sum) {
	if d.IsUrgent(id.Short()) {
		w.Header().Set(urgentHeader, "1")
	}
}

// callFor gets what a peer says of a release, and hurries that here if it is hurried there.
func (d *Depot) callFor(ctx context.Context, id digest.Sum, peer lan.Peer, path string, limit int64) ([]byte, error) {
	response, err := d.request(ctx, stallTimeout, peer, http.MethodGet, path, nil)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.Header.Get(urgentHeader) != "" {
		d.Hurry(id.Short())
	}
	return io.ReadAll(io.LimitReader(response.Body, limit))
}

// work begins a job on a release, which goes ahead of the others while that is urgent.
func (d *Depot) work(ctx context.Context, release digest.Short) (_ context.Context, end func()) {
	h := &d.hurried
	h.mu.Lock()
	defer h.mu.Unlock()
	ctx, job := d.gate.Begin(ctx, time.Now().Before(h.until[release]))
	if h.jobs == nil {
		h.jobs = map[*urgency.Job]digest.Short{}
	}
	h.jobs[job] = release
	return ctx, func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.jobs, job)
		job.End()
	}
}

// any reports whether some job is under way.
func (h *hurried) any() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.jobs) > 0
}
