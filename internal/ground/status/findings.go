package status

import (
	"slices"
	"sync"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
)

// findings keeps the alerts from one look to the next, so that a look reads only the sites
// that have changed, and the few pairs whose alerts can change with time or with other pairs.
type findings struct {
	sync.Mutex
	// The rest is as of these.
	mark     ledger.Mark
	now      time.Time
	troubles [lan.Replicas]replica.Trouble

	sites map[string]*siteFindings
	// lacks are the alerts of each app's claims.
	lacks map[string][]api.Alert
	// contacts are the alerts of the sites' silences and routes, by plan. Its contacts lie between first and last.
	contacts    map[string][]api.Alert
	plan        *contact.Plan
	first, last time.Time

	// each and merged are never changed in place.
	each, merged []api.Alert
}

type siteFindings struct {
	// own are the cluster's, and steady those of its pairs that are not restless.
	own, steady []api.Alert
	restless    []string
	// outboxes were found by one plan, and stand between two times.
	outboxes    []api.Alert
	plan        *contact.Plan
	from, until time.Time
}

// Alerts lists what needs a person, causes before symptoms. What many clusters share is one alert.
func (v View) Alerts() ([]api.Alert, error) {
	each, merged := v.findAlerts()
	if v.seesAll() {
		return slices.Clone(merged), nil
	}
	return merge(v.seenAlerts(each)), nil
}

// EachAlert is Alerts with none merged.
func (v View) EachAlert() ([]api.Alert, error) {
	each, _ := v.findAlerts()
	return v.seenAlerts(each), nil
}

func (v View) seenAlerts(all []api.Alert) []api.Alert {
	alerts := []api.Alert{}
	for _, alert := range all {
		if v.sees(alert.App, alert.Cluster) {
			alerts = append(alerts, v.seenAlert(alert))
		}
	}
	return alerts
}

// findAlerts gives what another reader has found, if that is as new as this view.
func (v View) findAlerts() (each, merged []api.Alert) {
	var troubles [lan.Replicas]replica.Trouble
	for index := range troubles {
		troubles[index] = v.Group.TroubleOf(index)
	}
	f, mark := &v.Shared.findings, v.Ledger.Mark()
	f.Lock()
	defer f.Unlock()
	// A reader whose snapshot is older cannot bring them forward, and need not.
	switch order := mark.Compare(f.mark); {
	case mark == ledger.Mark{}, order > 0, order == 0 && (!v.now.Equal(f.now) || troubles != f.troubles):
		f.update(v.Unrestricted(), troubles)
	}
	return f.each, f.merged
}

func (f *findings) update(v View, troubles [lan.Replicas]replica.Trouble) {
	changes, plan := v.Ledger.Changes(f.mark), v.Network.Plan()
	// A clock that is put back can make a failure recent again.
	if slices.Contains(changes, ledger.Change{}) || f.now.Sub(v.now) > time.Minute {
		changes, f.sites, f.lacks = nil, map[string]*siteFindings{}, map[string][]api.Alert{}
		f.contacts = nil
	}
	if f.contacts == nil || !v.now.Equal(f.now) || plan != f.plan {
		f.contacts = map[string][]api.Alert{}
	}
	f.mark = ledger.Mark{} // so that the next look starts again if this one fails
	for _, change := range changes {
		delete(f.sites, change.Cluster)
		delete(f.contacts, change.Cluster)
		if change.App != "" {
			delete(f.lacks, change.App)
			continue
		}
		for _, pair := range v.Ledger.Touched(change) {
			delete(f.lacks, pair.App)
		}
	}
	f.measure(plan)

	alerts := slices.Concat(v.replicaAlerts(troubles), v.builderAlerts(), v.relayAlerts(), relayAndGroundKeyAlerts(v), v.linkAlerts(), v.backupAlerts(), lostReleaseAlerts(v.Ledger, v.Lost, v.now), v.webhookAlerts(), notedWants(v.Ledger))
	for _, site := range v.Ledger.Sites() {
		alerts = f.appendSite(alerts, v, site)
	}
	for _, app := range v.Ledger.Apps() {
		if _, known := f.lacks[app.Name]; !known {
			f.lacks[app.Name] = v.lackAlerts(app.Name)
		}
		alerts = append(alerts, f.lacks[app.Name]...)
	}
	for i, alert := range alerts {
		// A report dates a trouble only by its own time, which moves on with each.
		if since, noted := v.began(alert); noted {
			alerts[i].Since = since
		}
	}
	slices.SortFunc(alerts, api.Alert.Compare)
	f.mark, f.now, f.troubles, f.each, f.merged = v.Ledger.Mark(), v.now, troubles, alerts, merge(alerts)
}

func (f *findings) measure(plan *contact.Plan) {
	if plan == f.plan {
		return
	}
	f.plan, f.first, f.last = plan, contact.Forever, contact.Dawn
	for _, planned := range plan.Schedule().Contacts {
		if planned.Start.Before(f.first) {
			f.first = planned.Start
		}
		if planned.End.After(f.last) {
			f.last = planned.End
		}
	}
}

func (f *findings) appendSite(alerts []api.Alert, v View, site *ledger.Site) []api.Alert {
	if _, known := f.contacts[site.Name]; !known && !site.RelayOrGround {
		f.contacts[site.Name] = v.contactAlerts(site, v.planNotice(f.first, f.last))
	}
	found := f.sites[site.Name]
	if found == nil {
		found = v.findSite(site)
		f.sites[site.Name] = found
	}
	alerts = append(append(append(alerts, f.contacts[site.Name]...), found.own...), found.steady...)
	if found.plan != f.plan || v.now.Before(found.from) || v.now.After(found.until) {
		found.plan, found.from = f.plan, v.now
		found.outboxes, found.until = v.outboxAlerts(site)
	}
	alerts = append(alerts, found.outboxes...)
	for _, app := range found.restless {
		pair := v.Ledger.Pair(site.Name, app)
		alerts = append(alerts, v.appAlerts(pair, found.own)...)
		if pair.Newest().Removes() {
			delete(f.lacks, app)
		}
	}
	return alerts
}

func (v View) findSite(site *ledger.Site) *siteFindings {
	found := &siteFindings{steady: v.lossAlerts(site)}
	if !site.RelayOrGround {
		found.own = slices.Concat(v.clusterAlerts(site), v.diskAlerts(site), lossAlerts(v.Ledger, site), keyAlerts(v, site))
	}
	for _, pair := range site.Pairs() {
		if v.isRestless(pair) {
			found.restless = append(found.restless, pair.App)
		} else {
			found.steady = append(found.steady, v.appAlerts(pair, found.own)...)
		}
	}
	return found
}

// isRestless reports whether a pair's alerts may change although nothing does at its site.
func (v View) isRestless(pair *ledger.Pair) bool {
	if newest := pair.Newest(); mayHalt(pair) || newest.Removes() && newest.NotBefore != 0 && !pair.Begun(newest) {
		return true
	}
	if pair.Shown == nil {
		return false
	}
	trend := pair.Shown.Trend
	return v.now.Sub(api.Unix(max(trend.Rollout.Heard, trend.Run.Heard, trend.Outage.Heard, trend.Exit.Heard))) < pastFailureLife
}
