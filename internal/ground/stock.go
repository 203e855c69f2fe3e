package ground

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/depot"
	"lodestar/internal/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/loop"
)

const (
	// tidyAfter is the fleet time between a change and the collection of what it freed.
	tidyAfter = time.Hour
	// A failed fetch is repeated after a wall time that doubles between these.
	firstPause, longestPause = time.Second, time.Hour
	parallelFetches          = 2
)

// stock keeps in this replica's depot every release that the ledger and the
// planner need, and lets the rest go.
type stock struct {
	loop    loop.Loop
	depot   depot.Depot
	ledger  *ledger.Ledger
	planned func() []digest.Sum
	read    func(done func(error))

	// missing holds the releases to fetch. True marks one that is being
	// fetched, or has failed since the last retry.
	missing    map[digest.Sum]bool
	fetching   int
	pause      time.Duration
	tidy, redo *loop.Alarm
}

func newStock(g *Ground) *stock {
	s := &stock{
		loop: g.loop, depot: g.config.Depot, ledger: g.ledger, planned: g.planner.Releases, read: g.read,
		missing: map[digest.Sum]bool{}, pause: firstPause,
	}
	s.tidy, s.redo = loop.NewAlarm(g.loop, s.collect), loop.NewAlarm(g.loop, s.retry)
	s.depot.Watch(func() {
		if len(s.depot.Damaged()) > 0 {
			s.redo.Within(loop.Wall(s.loop, s.pause))
		}
	})
	return s
}

func (s *stock) update(change ledger.Change) {
	s.tidy.Within(tidyAfter)
	if change.Cluster == "" {
		s.retry()
		return
	}
	for _, pair := range s.ledger.Touched(change) {
		for _, holding := range pair.Holdings {
			s.want(holding.Release)
		}
		// A replica that catches up can miss all the time that a cluster held one.
		for _, release := range s.ledger.App(pair.App).Offered {
			s.want(release)
		}
	}
	s.fetch()
}

func (s *stock) want(release digest.Sum) {
	if !s.missing[release] && !s.depot.Has(release) {
		s.missing[release] = false
	}
}

// wanted lists the releases that this replica should have, in order.
func (s *stock) wanted() []digest.Sum {
	wanted := slices.Clone(s.planned())
	for _, app := range s.ledger.Apps() {
		wanted = append(wanted, app.Releases()...)
	}
	slices.SortFunc(wanted, digest.Sum.Compare)
	return slices.Compact(wanted)
}

// lacking lists those of them that it does not have.
func (s *stock) lacking() []digest.Sum { return slices.DeleteFunc(s.wanted(), s.depot.Has) }

// retry looks afresh at everything, those that failed too.
func (s *stock) retry() {
	clear(s.missing)
	for _, release := range s.lacking() {
		s.missing[release] = false
	}
	s.fetch()
}

func (s *stock) fetch() {
	if s.fetching == parallelFetches {
		return
	}
	for _, release := range slices.SortedFunc(maps.Keys(s.missing), digest.Sum.Compare) {
		if s.missing[release] || s.fetching == parallelFetches {
			continue
		}
		s.missing[release] = true
		s.fetching++
		s.depot.Fetch(release, func(err error) {
			s.fetching--
			if err != nil {
				s.loop.Log().Warn("cannot copy a release from the other replicas", "release", release.Short(), "error", err)
				s.redo.Within(loop.Wall(s.loop, s.pause))
				s.pause = min(2*s.pause, longestPause)
			} else if delete(s.missing, release); len(s.missing) == 0 {
				s.pause = firstPause
			}
			s.fetch()
		})
	}
}

// collect trusts only a ledger that is known to be current: an old one would
// let go of releases that this replica is counted on to hold.
func (s *stock) collect() {
	s.read(func(err error) {
		if err != nil {
			s.tidy.Within(tidyAfter)
			return
		}
		s.depot.Retain(s.wanted())
	})
}
