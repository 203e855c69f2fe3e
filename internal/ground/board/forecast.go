package board

import (
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
)

// A forecast takes time on the ground's loop, so it is made only for a reader who shows it, and all readers share it.
// A change to one row moves the ETAs of others on its links, so each is made again after a while.

// forecastsPerSecond bounds how many are made again, however many rows are open and however many read them.
const forecastsPerSecond = 2000

type forecast struct {
	// eta is the latest. told is what it was at the tick moved, when watchers were last sent it.
	eta, told *time.Time
	moved     uint64
	// made is zero if the row has changed since.
	made time.Time
	// making is closed once a reader who is making it has done.
	making chan struct{}
}

// needsForecast is false where status gives no ETA.
func (s *shape) needsForecast() bool {
	seen := s.row.Observed
	return !s.row.Halted && (!seen.Settled() || seen.Generation < s.row.Desired.Generation)
}

// outdate is called before a cell takes another shape. An ETA serves until the next, if it is of the same generation.
func (c *cell) outdate(next *shape) {
	if old := c.forecast; old != nil && next.needsForecast() && next.row.Desired == c.shape.row.Desired {
		c.forecast = &forecast{eta: old.eta, told: old.eta}
	} else {
		c.forecast = nil
	}
}

// forecast brings up to date the ETAs of the cells that pick yields, which it calls under the lock.
func (b *Board) forecast(view status.View, pick func(yield func(*cell) bool)) {
	if !b.anyStale(view.Now(), pick) {
		return
	}
	var cells []*cell
	var claimed []*forecast
	var keys []ledger.Change
	own, others, renewals := make(chan struct{}), map[chan struct{}]bool{}, 0
	b.mu.Lock()
	for cell := range pick {
		if !b.isStale(cell, view.Now()) {
			continue
		}
		if cell.forecast == nil {
			cell.forecast = &forecast{}
		}
		switch f := cell.forecast; {
		case f.making != nil && f.made.IsZero():
			others[f.making] = true
		case f.making == nil && (f.made.IsZero() || renewals < forecastsPerSecond):
			f.making = own
			if !f.made.IsZero() {
				renewals++
			}
			cells, claimed, keys = append(cells, cell), append(claimed, f), append(keys, ledger.Change{Cluster: cell.site.name, App: appOfCell(cell)})
		}
	}
	b.mu.Unlock()
	b.make(view, keys, cells, claimed, own)
	for making := range others {
		<-making
	}
}

func (b *Board) anyStale(now time.Time, pick func(yield func(*cell) bool)) bool {
	b.mu.RLock()
	defer b.mu.RUnlock()
	for cell := range pick {
		if b.isStale(cell, now) {
			return true
		}
	}
	return false
}

func (b *Board) isStale(c *cell, now time.Time) bool {
	life := time.Duration(1+b.open/forecastsPerSecond) * time.Second
	return c.shape.needsForecast() && (c.forecast == nil || c.forecast.made.IsZero() || now.Sub(c.forecast.made).Abs() >= life)
}

// make fills in the forecasts that a reader has claimed, and gives them up even if its view panics.
func (b *Board) make(view status.View, keys []ledger.Change, cells []*cell, claimed []*forecast, making chan struct{}) {
	rows := map[ledger.Change]api.Status{}
	defer func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		defer close(making)
		b.tick++
		for i, f := range claimed {
			f.making = nil
			// The view may be behind the board, and the cell may have changed meanwhile.
			row, found := rows[keys[i]]
			if !found || cells[i].forecast != f || row.Desired != cells[i].shape.row.Desired {
				continue
			}
			f.eta, f.made = row.ETA, view.Now()
			if b.hasMoved(f.told, f.eta, view.Now()) {
				f.told, f.moved = f.eta, b.tick
				named(b.apps, row.App, appName).changed = b.tick
			}
		}
	}()
	for _, row := range view.Unrestricted().Rows(keys, true) {
		rows[ledger.Change{Cluster: row.Cluster, App: row.App}] = row
	}
}

// hasMoved overlooks a change of under a hundredth of the wait while very many rows are open, since each booking then moves them all a little.
func (b *Board) hasMoved(told, eta *time.Time, now time.Time) bool {
	if told == nil || eta == nil {
		return told != eta
	}
	was, is := max(0, told.Sub(now)), max(0, eta.Sub(now))
	return was != is && (b.open <= forecastsPerSecond || (was-is).Abs() > min(was, is)/100)
}
