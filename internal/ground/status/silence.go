package status

import (
	"maps"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/protocol/spec"
)

// A site reports at least hourly while it is in contact. A report is overdue
// once the next should have been here for a while.
const (
	reportEvery  = time.Hour
	overdueAfter = 15 * time.Minute
)

// overdueFrom is when a site that last reported at some time is overdue.
func (v View) overdueFrom(site string, last time.Time) time.Time {
	next := last.Add(reportEvery)
	if !v.now.After(next) {
		return next // or later, which needs no search yet
	}
	if due, planned := v.reportArrives(site, next); planned {
		return due.Add(overdueAfter).UTC().Truncate(time.Second)
	}
	return next
}

// reportArrives is when a report should be here, that a site made at some time.
func (v View) reportArrives(site string, ready time.Time) (time.Time, bool) {
	fleet := v.Ledger.Fleet()
	if fleet.Awaited[site].Ready != ready.Unix() {
		return v.inbound(site, ready)
	}
	_, routes := v.reportRoutes(site, ready)
	return routes.Arrival(fleet.Spec.Ground.Node)
}

// reportRoutes lead a report home from its site, or from where earlier plans should have brought it, if that is sooner.
func (v View) reportRoutes(site string, ready time.Time) (from ledger.Awaited, routes contact.Routes) {
	fleet, router := v.Ledger.Fleet(), v.Network.Router()
	ground := fleet.Spec.Ground.Node
	from = ledger.Awaited{Ready: ready.Unix(), Node: fleet.Node(site), At: ready.Unix()}
	routes = router.Routes(from.Node, ground, ready)
	if earlier := fleet.Awaited[site]; earlier.Ready == from.Ready {
		onward := router.Routes(earlier.Node, ground, api.Unix(earlier.At))
		afresh, planned := routes.Arrival(ground)
		if due, leads := onward.Arrival(ground); leads && (!planned || due.Before(afresh)) {
			return earlier, onward
		}
	}
	return from, routes
}

// Awaited says how far each site's next report should have come by now. It is saved with
// a new plan, which may leave out the windows that have passed.
func (v View) Awaited() (map[string]ledger.Awaited, error) {
	all, ground := map[string]ledger.Awaited{}, v.Ledger.Fleet().Spec.Ground.Node
	for _, site := range v.Ledger.Sites() {
		_, moment := site.Latest()
		if moment == nil || site.RelayOrGround || !v.now.After(taken(*moment).Add(reportEvery)) {
			continue
		}
		reached, routes := v.reportRoutes(site.Name, taken(*moment).Add(reportEvery))
		for _, hop := range routes.Path(ground) {
			if arrives, _ := routes.Arrival(hop.To); arrives.Add(-hop.Delay).Before(v.now) {
				reached.Node, reached.At = hop.To, arrives.Unix()
			}
		}
		if reached.Node != ground {
			reached.At = max(reached.At, v.now.Unix()) // it has had no window onward, whatever the next plan says of the past
		}
		if v.name(reached.Node) != site.Name {
			all[site.Name] = reached
		}
	}
	return all, nil
}

// alertedOf reports whether an alert is on record for the silence since a report. It holds
// until a newer one comes, since the next plan may leave out the windows that were missed.
func (v View) alertedOf(kind api.AlertKind, site string, last time.Time) (since time.Time, alerted bool) {
	if !v.now.After(last.Add(reportEvery)) {
		return since, false
	}
	alert, _ := v.Ledger.NotedAlert(api.Alert{Kind: kind, Subject: site}.Key())
	if alert.Reported != nil && last.Unix() <= alert.Reported.Unix() {
		return alert.Since.UTC(), true
	}
	return since, false
}

// overdueSince is overdueFrom, unless an earlier plan has said.
func (v View) overdueSince(cluster string, last time.Time) time.Time {
	if since, alerted := v.alertedOf(api.ClusterOverdue, cluster, last); alerted {
		return since
	}
	return v.overdueFrom(cluster, last)
}

type reportOf struct {
	cluster string
	moment  ledger.Moment
}

func (v View) isOverdue(cluster string, moment ledger.Moment) bool {
	overdue, known := v.memo.overdue[reportOf{cluster, moment}]
	if !known {
		_, overdue = v.alertedOf(api.ClusterOverdue, cluster, taken(moment))
		overdue = overdue || v.now.After(v.overdueFrom(cluster, taken(moment)))
		v.memo.overdue[reportOf{cluster, moment}] = overdue
	}
	return overdue
}

// silentRelays are those that have missed two chances to report, or have stopped answering
// a short link, and since when. One missed contact is only weather.
func (v View) silentRelays() map[contact.Node]time.Time {
	if v.memo.silent != nil {
		return v.memo.silent
	}
	heard := v.relaysHeard()
	v.memo.silent = v.unansweredRelays(heard)
	for _, relay := range v.Ledger.Fleet().Spec.Relays {
		last, ever := heard[relay.Node]
		if !ever {
			if since, noted := v.Noted(api.Alert{Kind: api.RelaySilent, Subject: relay.Name}.Key()); noted {
				v.memo.silent[relay.Node] = since
				continue
			}
			last = v.Started()
		} else if since, alerted := v.alertedOf(api.RelaySilent, relay.Name, last); alerted {
			v.memo.silent[relay.Node] = since
			continue
		}
		if since := v.overdueFrom(relay.Name, v.overdueFrom(relay.Name, last)); v.now.After(since) && v.memo.silent[relay.Node].IsZero() {
			v.memo.silent[relay.Node] = since
		}
	}
	return v.memo.silent
}

// cutOffBy names the silent relays on the way to a site, if no planned route goes round them.
func (v View) cutOffBy(site string) []string {
	silent := v.silentRelays()
	names, known := v.memo.cutOff[site]
	if len(silent) == 0 || known {
		return names
	}
	fleet, router := v.Ledger.Fleet(), v.Network.Router()
	to := fleet.Node(site)
	query := contact.Query{From: fleet.Spec.Ground.Node, At: v.now, Onward: func(node contact.Node) []contact.Node { return router.Onward(node, to) }}
	for _, hop := range router.Plan().Earliest(query).Path(to) {
		if !silent[hop.To].IsZero() {
			names = append(names, v.name(hop.To))
		}
	}
	query.AvoidLink = func(link contact.Link) bool { return !silent[link.To].IsZero() }
	if len(names) > 0 {
		if _, detour := router.Plan().Earliest(query).Arrival(to); detour {
			names = nil
		}
	}
	v.memo.cutOff[site] = names
	return names
}

func (v View) isRelay(node contact.Node) bool {
	name := v.name(node)
	return name != spec.GroundName && v.Ledger.Fleet().IsRelayOrGround(name)
}

// silentOnTheWay names the silent relays that a step's intent or bytes have yet to pass.
func (v View) silentOnTheWay(pair *ledger.Pair, step ledger.Step, forecast planner.Forecast) []string {
	silent, names := v.silentRelays(), map[string]bool{}
	if len(silent) == 0 {
		return nil
	}
	if !pair.Confirmed(step) || forecast.Bytes > 0 {
		for _, name := range v.cutOffBy(pair.Cluster) {
			names[name] = true
		}
	}
	for _, hop := range forecast.Route {
		if !silent[hop.From].IsZero() {
			names[v.name(hop.From)] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}
