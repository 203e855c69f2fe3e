package play

import (
	"sync"
	"time"

	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
)

// Reading is one row of one ground replica's status.
type Reading struct {
	Replica         int
	Asked, Answered time.Duration
	Cluster, App    string
	// The rest is zero before the cluster's first report.
	Generation uint64
	State      string
	Observed   time.Time
}

// Board follows what the ground shows. It is safe for concurrent use.
type Board struct {
	log *record.Log

	mu      sync.Mutex
	rows    map[[2]string]*row
	waiting int // rows that are not settled
}

type row struct {
	last    [lan.Replicas]answer
	highest uint64 // of any answer
	wanted  uint64 // the newest saved
	settled uint64 // the newest shown settled
}

type answer struct {
	generation uint64
	state      string
}

// NewBoard returns a board that writes shown events to log.
func NewBoard(log *record.Log) *Board { return &Board{log: log, rows: map[[2]string]*row{}} }

// Show records a reading if that replica's generation or state has changed, or
// if it is below the highest yet answered.
func (b *Board) Show(r Reading) {
	b.update(r.Cluster, r.App, func(row *row) {
		now := answer{r.Generation, r.State}
		if now == row.last[r.Replica] && r.Generation >= row.highest {
			return
		}
		row.last[r.Replica], row.highest = now, max(row.highest, r.Generation)
		if r.State != record.RollingOut {
			row.settled = max(row.settled, r.Generation)
		}
		event := record.Event{
			Kind: record.Shown, Asked: record.Seconds(r.Asked), T: record.Seconds(r.Answered),
			Cluster: r.Cluster, App: r.App, Generation: r.Generation, State: r.State,
		}
		if !r.Observed.IsZero() {
			event.Observed = new(record.Seconds(r.Observed.Sub(scenario.Epoch)))
		}
		b.log.Add(event)
	})
}

// Settled reports whether every generation saved so far has been shown settled.
func (b *Board) Settled() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.waiting == 0
}

func (b *Board) expect(cluster, app string, generation uint64) {
	b.update(cluster, app, func(row *row) { row.wanted = max(row.wanted, generation) })
}

func (b *Board) update(cluster, app string, change func(*row)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	key := [2]string{cluster, app}
	if b.rows[key] == nil {
		b.rows[key] = &row{}
	}
	row := b.rows[key]
	if row.settled < row.wanted {
		b.waiting--
	}
	change(row)
	if row.settled < row.wanted {
		b.waiting++
	}
}
