package ground

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/platform/seating"
)

const (
	// tidyAfter is the fleet time between a change and the collection of what it freed.
	tidyAfter = time.Hour
	// A failed fetch is repeated after a wall time that doubles between these.
	firstPause, longestPause = time.Second, time.Minute
	parallelFetches          = 2
)

// retention keeps in this replica's depot every release that the ledger and the
// planner need, and lets the rest go.
type retention struct {
	loop    loop.Loop
	depot   depot.Ground
	ledger  *ledger.Ledger
	planned func() []digest.Sum
	// ahead lists the builds that are being sent ahead. They are kept if they are here, and never missed.
	ahead  func() []digest.Sum
	read   func(done func(error))
	stored func(error)
	copied func(digest.Sum)
	// computers says who else may have releases.
	computers seating.View
	// boxed was read since the ledger was last reformed, which may have taken it back.
	boxed    boxed
	reformed uint64
	// offered has each app's newest generation as of when its latest releases were wanted. It may have one for each cluster.
	offered map[string]uint64

	// missing holds the releases to fetch. True marks one that is being
	// fetched, or has failed since the last retry.
	missing    map[digest.Sum]bool
	fetching   int
	pause      time.Duration
	tidy, redo *loop.Alarm
	// nowhere holds the releases that each of the other replicas said it lacked, when it was last asked.
	nowhere map[digest.Sum]bool
}

func newRetention(g *Ground) *retention {
	r := &retention{
		loop: g.loop, depot: g.config.Depot, ledger: g.ledger, planned: g.planner.Releases, read: g.read, stored: g.group.NoteStored,
		missing: map[digest.Sum]bool{}, nowhere: map[digest.Sum]bool{}, pause: firstPause, boxed: boxed{}, offered: map[string]uint64{},
		ahead:  func() []digest.Sum { return g.prospects.stock.releases() },
		copied: func(release digest.Sum) { g.crates.copied(release) },
	}
	r.tidy, r.redo = loop.NewAlarm(g.loop, func() { r.survey(r.ledger.Apps(), r.collect) }), loop.NewAlarm(g.loop, func() {
		r.pause = min(2*r.pause, longestPause)
		r.retry()
	})
	r.depot.Watch(func() {
		if len(r.depot.Damaged()) > 0 {
			r.redo.Within(loop.Wall(r.loop, r.pause))
		}
	})
	r.depot.OnSurplus(func() { r.tidy.Within(0) })
	return r
}

// update leaves the fetching to fetch.
func (r *retention) update(pair *ledger.Pair) {
	r.tidy.Within(tidyAfter)
	app := r.ledger.App(pair.App)
	for _, holding := range pair.Holdings {
		if !holding.Gone {
			r.want(holding.Release)
		}
	}
	if r.offered[app.Name] == app.Newest {
		return
	}
	// A replica that catches up can miss all the time that a cluster held one.
	r.offered[app.Name] = app.Newest
	for _, release := range app.Offered {
		r.want(release)
	}
}

// updateCrates does too. It is for one cluster, or with "" for all.
func (r *retention) updateCrates(cluster string) {
	if epoch := r.ledger.Reformed(); epoch != r.reformed {
		r.boxed, r.reformed = boxed{}, epoch
	}
	fresh, changed := r.boxed.follow(r.ledger, cluster)
	for _, id := range fresh {
		r.want(id)
	}
	if changed {
		r.tidy.Within(tidyAfter)
	}
}

func (r *retention) want(release digest.Sum) {
	if !r.missing[release] && !r.depot.Has(release) {
		r.missing[release] = false
	}
}

// wanted lists the releases that this replica should have, in order.
func (r *retention) wanted() []digest.Sum { return r.pick(func(digest.Sum) bool { return true }) }

// lacks counts those of them that it has yet to copy, and those that no replica has. Once the ledger has
// been followed, each is missing or damaged, so most often it need look at none.
func (r *retention) lacks(followed bool) (lacking, lost int) {
	if followed && len(r.missing) == 0 && len(r.depot.Damaged()) == 0 {
		return 0, 0
	}
	for _, release := range r.lacking() {
		if r.nowhere[release] {
			lost++
		} else {
			lacking++
		}
	}
	return lacking, lost
}

func (r *retention) lacking() []digest.Sum {
	return r.pick(func(release digest.Sum) bool { return !r.depot.Has(release) })
}

// lost is a new set of the releases that no replica has, as after a partial restore.
func (r *retention) lost() map[digest.Sum]bool {
	maps.DeleteFunc(r.nowhere, func(release digest.Sum, _ bool) bool { return r.depot.Has(release) })
	if len(r.nowhere) == 0 {
		return nil
	}
	return maps.Clone(r.nowhere)
}

// gone reports whether a failed copy shows that no computer has the release. A standby that was a replica may, if it is out of reach.
func (r *retention) gone(err error) bool {
	view := r.computers
	away := view.Former != "" && view.HasStandby() && !view.Reaches[view.Standby()]
	return errors.Is(err, depot.ErrAbsent) && !errors.Is(err, depot.ErrUnheard) && !away
}

func (r *retention) pick(chosen func(digest.Sum) bool) (picked []digest.Sum) {
	take := func(release digest.Sum) bool {
		if chosen(release) {
			picked = append(picked, release)
		}
		return true
	}
	slices.Values(r.planned())(take)
	r.updateCrates("") // the follower may be behind
	r.boxed.all(take)
	ledger.SurveyAll(r.ledger)
	for _, app := range r.ledger.Apps() {
		slices.Values(r.ledger.Releases(app))(take)
	}
	slices.SortFunc(picked, digest.Sum.Compare)
	return slices.Compact(picked)
}

// retry looks afresh at everything, those that failed too.
func (r *retention) retry() {
	r.survey(r.ledger.Apps(), func() {
		clear(r.missing)
		for _, release := range r.lacking() {
			r.missing[release] = false
		}
		r.fetch()
	})
}

// survey calls then once wanted would be quick, which for most ledgers is at once.
func (r *retention) survey(apps []*ledger.App, then func()) {
	apps = r.ledger.Survey(apps)
	if len(apps) == 0 {
		then()
		return
	}
	r.loop.Spare(func() { r.survey(apps, then) })
}

func (r *retention) fetch() {
	if r.fetching == parallelFetches || len(r.missing) == 0 {
		return
	}
	for _, release := range slices.SortedFunc(maps.Keys(r.missing), digest.Sum.Compare) {
		if r.missing[release] || r.fetching == parallelFetches {
			continue
		}
		r.missing[release] = true
		r.fetching++
		r.depot.Fetch(release, func(err error) {
			r.fetching--
			delete(r.nowhere, release)
			if r.gone(err) {
				r.nowhere[release] = true
			}
			r.stored(err)
			if err != nil {
				r.loop.Log().Warn("cannot copy a release from the other replicas", "release", release.Short(), "error", err)
				r.redo.Within(loop.Wall(r.loop, r.pause))
			} else {
				delete(r.missing, release)
				if len(r.missing) == 0 {
					r.pause = firstPause
				}
			}
			if err == nil {
				r.copied(release)
			}
			r.fetch()
		})
	}
}

// collect trusts only a ledger that is known to be current: an old one would
// let go of releases that this replica is counted on to hold.
func (r *retention) collect() {
	finish := r.depot.Collect()
	r.read(func(err error) {
		if err != nil {
			r.tidy.Within(tidyAfter)
			return
		}
		wanted := r.wanted()
		finish(slices.Concat(wanted, crateBases(r.ledger), r.ahead()))
		maps.DeleteFunc(r.missing, func(release digest.Sum, _ bool) bool {
			_, found := slices.BinarySearchFunc(wanted, release, digest.Sum.Compare)
			return !found
		})
		for _, release := range wanted {
			r.want(release)
		}
		r.fetch()
	})
}
