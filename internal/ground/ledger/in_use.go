package ledger

import (
	"slices"
	"sync"

	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// A site may run from a release that no step names any more: the last good one under a failure, or Files that
// have been replaced or removed. The ground keeps such a release, and sends it again, for as long as the site says so.

// inUse reports whether the latest report lists a release in Report.InUse.
func (p *Pair) inUse(release digest.Sum) bool {
	return slices.Contains(p.site.Report.InUse, release.Short())
}

// Missing lists a step for each release that the cluster needs now and cannot mend from its own copies, whatever
// generations wait there. Those may wait for weeks, or fail and return to it. The step is the newest that
// names the release, or else has only that and a time.
func (l *Ledger) Missing(pair *Pair) (missing []Step) {
	if pair.Removed() && !pair.Begun(pair.Newest()) {
		return nil
	}
	for _, damage := range pair.site.Report.Damage {
		_, held := pair.Holding(damage.Release)
		runs := damage.Release.Short() == pair.Reported().Release && !pair.Removed()
		if runs || held && pair.inUse(damage.Release) {
			missing = append(missing, l.stepOf(pair, damage.Release))
		}
	}
	return missing
}

func (l *Ledger) stepOf(pair *Pair, release digest.Sum) Step {
	for step := range l.past(pair) {
		if step.Release == release {
			return step
		}
	}
	return Step{Release: release, Saved: pair.Steps[0].Saved}
}

// reviewHoldings follows Pair.takeInventory. before are the holdings that the pair had until then.
func reviewHoldings(u *update, pair *Pair, before []Holding) {
	pair.leaveToTwins()
	u.keepWayBack(pair, before)
}

// leaveToTwins drops the holdings that the site lists only for the sake of another app with the same release.
// A report does not say whose a release is, so an app that was renamed would keep its share of the quota for good.
func (p *Pair) leaveToTwins() {
	named, count := sync.OnceValue(p.named), len(p.Holdings)
	for i := range p.Holdings {
		holding := &p.Holdings[i]
		short := holding.Release.Short()
		if holding.Whole && !holding.Carried && !named()[short] && !p.inUse(holding.Release) && p.Reported().Release != short && p.site.names(holding.Release) {
			holding.Whole, count = false, count-1
		}
	}
	if count < len(p.Holdings) {
		p.release()
	}
}

// names reports whether any of the site's pairs has a step that runs or keeps a release.
func (s *Site) names(release digest.Sum) bool {
	for _, pair := range s.pairs {
		if _, held := pair.Holding(release); held && pair.named()[release.Short()] {
			return true
		}
	}
	return false
}

// keepWayBack keeps the releases to which a rollback of a removal would return, once the site has let them go.
// App.Offered need not have them, if other clusters were deployed to since.
func (u *update) keepWayBack(pair *Pair, before []Holding) {
	if len(before) == len(pair.Holdings) || !pair.Newest().Removes() {
		return
	}
	now, app := max(u.Time, pair.site.Report.Time), u.apps[pair.App]
	target := u.rollbackWay(pair, now, false).target
	good, _, _ := choice{u.Ledger, pair, now}.lastGood()
	for _, holding := range before {
		if _, held := pair.Holding(holding.Release); !held && !holding.Gone && (holding.Release == target.Release || holding.Release == good.target.Release) {
			app.part(holding.Release, now)
			u.saveApp(app)
		}
	}
}

// needsRelease reports whether a site may need any of a removed pair's holdings. Files outlast their removal while
// an app reads them. Any other release that it has is on its way out, though the report of the removal may be its last.
func needsRelease(l *Ledger, pair *Pair) bool {
	return slices.ContainsFunc(pair.Holdings, func(h Holding) bool {
		mayBeRead := func() bool {
			step := l.stepOf(pair, h.Release)
			return step.Origin == 0 || l.bringsFiles(pair.App, step)
		}
		return !h.Gone && (pair.inUse(h.Release) || h.Whole && mayBeRead())
	})
}

// waitsLong reports whether the cluster says that a step waits for more than its release and its turn.
func (p *Pair) waitsLong(step Step) bool {
	return slices.ContainsFunc(p.Reported().Waiting, func(w message.Waiting) bool {
		return w.Generation == step.Generation && slices.Contains([]message.Reason{message.ForNeed, message.ForGroup, message.ForFreeze, message.ForWindow}, w.Reason)
	})
}

// Coming bounds the bytes that each app has yet to get to a cluster, or through a relay, and has their sum under "".
func (l *Ledger) Coming(name string) map[string]int64 {
	coming := map[string]int64{}
	for _, site := range l.sites {
		if site.Name != name && !l.fleet.IsRelayOrGround(name) {
			continue
		}
		for app, pair := range site.pairs {
			_, bytes, _ := pair.sizes()
			coming[app], coming[""] = coming[app]+bytes, coming[""]+bytes
		}
	}
	return coming
}
