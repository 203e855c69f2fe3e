package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// A release that has had its time goes by a command, and so on all replicas at once. None deletes by
// its own clock, and neither a corrected clock nor a longer retention makes one look for what has gone.

// Parted is a release that some sites had, or were to get, when they were retired.
// With no Sites, it is one that a site had until its app was removed there.
type Parted struct {
	Release digest.Sum `cbor:"1,keyasint"`
	Sites   []string   `cbor:"2,keyasint"`
	// Since is when the last of them was.
	Since int64 `cbor:"3,keyasint"`
}

// Kept is one of an app's releases, and why the ground has it.
type Kept struct {
	Release digest.Sum
	For     api.KeptFor
	// Until is the Unix time from which it may go, or zero if it stays.
	Until int64
}

// IsDue reports whether it may go now.
func (k Kept) IsDue(now int64) bool { return k.Until != 0 && k.Until <= now }

// Retention is the one in force.
func (l *Ledger) Retention() spec.Retention { return l.fleet.Spec.Retention.Or(spec.DefaultRetention) }

// Kept lists an app's Releases, the latest first, each with the time that a retention would give it.
func (l *Ledger) Kept(app *App, retention spec.Retention, now int64) (kept []Kept) {
	e := l.extentOf(app)
	if len(e.releases) == 0 {
		return nil
	}
	ends, unused := endOfReleases(l, app, retention)
	// places counts from 1, so that a release which is not offered comes before all.
	places, earlier := map[digest.Sum]int{}, app.beforeLatest(retention.Releases)
	for i, release := range app.Offered {
		places[release] = i + 1
	}
	for _, release := range e.releases {
		k := Kept{Release: release, For: api.KeptLatest, Until: ends}
		parted := slices.IndexFunc(app.Parted, func(p Parted) bool { return p.Release == release })
		switch {
		case !unused && e.held[release]:
			k.For = api.KeptNeeded
		case e.held[release], places[release] > earlier:
		case parted < 0:
			k.Until = now
		case l.mayRunAgain(app, app.Parted[parted]):
			k.For = api.KeptNeeded
		case len(app.Parted[parted].Sites) == 0:
			k.For, k.Until = api.KeptRemoved, max(ends, after(app.Parted[parted].Since, retention))
		default:
			k.For, k.Until = api.KeptRetired, after(app.Parted[parted].Since, retention)
		}
		kept = append(kept, k)
	}
	slices.SortStableFunc(kept, func(a, b Kept) int { return places[b.Release] - places[a.Release] })
	return kept
}

func after(since int64, retention spec.Retention) int64 {
	return since + int64(time.Duration(retention.Unused).Seconds())
}

// endOfReleases takes the later of two clocks for a removal, since either may have been behind.
func endOfReleases(l *Ledger, app *App, retention spec.Retention) (at int64, unused bool) {
	since := max(app.Left, l.meta.RetainsFrom)
	for pair := range l.pairsOf(app) {
		step := pair.Newest()
		if step.Outcome.State != message.Removed || needsRelease(l, pair) {
			return 0, false
		}
		since = max(since, step.Saved, step.Outcome.Time)
	}
	// A site may run what the ledger has lost, or has dropped at its retirement.
	for _, site := range l.sites {
		if status := findStatus(site.Report.Apps, app.Name); status != nil && (status.State != message.Removed || len(status.Waiting) > 0) {
			return 0, false
		}
	}
	if slices.ContainsFunc(app.Parted, func(p Parted) bool { return l.mayRunAgain(app, p) }) {
		return 0, false
	}
	return after(since, retention), true
}

// mayRunAgain reports whether a site that is served again has a release, or has yet to say.
func (l *Ledger) mayRunAgain(app *App, parted Parted) bool {
	return slices.ContainsFunc(parted.Sites, func(name string) bool {
		site := l.sites[name]
		return site != nil && (site.Moment == nil || statusOf(site.Report, app.Name).Release == parted.Release.Short())
	})
}

// partWith comes before the pairs of some retired sites are dropped.
func partWith(u *update, retired []*Site) {
	left := map[string]bool{}
	for _, site := range retired {
		now := max(u.Time, site.Report.Time)
		for _, pair := range site.Pairs() {
			app := u.apps[pair.App]
			app.Left, left[app.Name] = max(app.Left, now), true
			for _, holding := range pair.Holdings {
				if !holding.Gone {
					app.part(holding.Release, now, site.Name)
				}
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(left)) {
		u.saveApp(u.apps[name])
	}
}

func (a *App) part(release digest.Sum, now int64, sites ...string) {
	at := slices.IndexFunc(a.Parted, func(p Parted) bool { return p.Release == release })
	if at < 0 {
		at, a.Parted = len(a.Parted), append(a.Parted, Parted{Release: release})
	}
	parted := &a.Parted[at]
	parted.Since = max(parted.Since, now)
	for _, site := range sites {
		if !slices.Contains(parted.Sites, site) {
			parted.Sites = append(parted.Sites, site)
		}
	}
}

// trimOffers follows a change of the retention.
func (u *update) trimOffers() {
	for _, app := range u.Apps() {
		if u.trimOffered(app) {
			u.saveApp(app)
		}
	}
}

// trimOffered leaves an app the releases of as many latest deploys as the retention says.
func (u *update) trimOffered(app *App) (changed bool) {
	earlier := app.beforeLatest(u.Retention().Releases)
	noteDisplaced(u, app, app.Offered[:earlier])
	app.Offered, app.OfferedBy = app.Offered[earlier:], app.offers()[earlier:]
	return earlier > 0
}

// displacedPrefix, with APP/RELEASE, has each release that has left App.Offered, until the audit log has its end. It keeps none.
const displacedPrefix = "displaced/"

func displacedOf(app *App) string { return displacedPrefix + app.Name + "/" }

// noteDisplaced notes that some releases are no longer among an app's latest.
func noteDisplaced(u *update, app *App, releases []digest.Sum) {
	for _, release := range releases {
		u.put(displacedOf(app)+release.String(), release)
	}
}

// displacedAndGone lists the releases that newer deploys have displaced, and that nothing keeps any more.
func (l *Ledger) displacedAndGone(app *App) []digest.Sum {
	displaced := slices.Collect(scan[digest.Sum](l.state, displacedOf(app), ""))
	return slices.DeleteFunc(displaced, func(release digest.Sum) bool { return l.Keeps(app, release) })
}

// Expiring is the command that ends the releases of an app that were due at a time.
type Expiring struct {
	App string `cbor:"1,keyasint"`
	Due int64  `cbor:"2,keyasint"`
}

// Due lists the apps that have releases to expire.
func (l *Ledger) Due(now int64) (apps []string) {
	for _, app := range l.Apps() {
		if slices.ContainsFunc(l.Kept(app, l.Retention(), now), func(k Kept) bool { return k.IsDue(now) }) || len(l.displacedAndGone(app)) > 0 {
			apps = append(apps, app.Name)
		}
	}
	return apps
}

func (u *update) expire() {
	app := u.apps[u.Expire.App]
	if app == nil {
		return
	}
	kept, due := u.Kept(app, u.Retention(), u.Expire.Due), map[digest.Sum]bool{}
	for _, k := range kept {
		if k.IsDue(u.Expire.Due) {
			due[k.Release] = true
		}
	}
	gone := u.displacedAndGone(app)
	if len(due)+len(gone) == 0 {
		return
	}
	if len(due) == len(kept) {
		u.forgetReleases(app)
	}
	for _, release := range gone {
		due[release] = true
	}
	for _, release := range slices.SortedFunc(maps.Keys(due), digest.Sum.Compare) {
		u.delete(displacedOf(app) + release.String())
	}
	app.Parted = slices.DeleteFunc(app.Parted, func(p Parted) bool { return due[p.Release] })
	u.saveApp(app)
	u.note(Change{App: app.Name})
	u.audit(api.AuditEntry{By: spec.GroundName, Action: "expire", App: app.Name, Detail: fmt.Sprintf("%d of %d releases", len(due), len(kept)+len(gone))})
}

// Unkept reports whether an Unrecorded pair has run since before its site's retirement, from a release that has gone.
func (l *Ledger) Unkept(pair *Pair) bool {
	status := pair.Reported()
	if l.Pair(pair.Cluster, pair.App) != nil || status.Release == 0 {
		return false
	}
	_, sent := l.Step(pair.Cluster, pair.App, status.Generation)
	return sent && !slices.ContainsFunc(l.Releases(l.apps[pair.App]), func(release digest.Sum) bool { return release.Short() == status.Release })
}
