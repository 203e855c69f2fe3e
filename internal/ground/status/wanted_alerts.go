package status

import (
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/wanted"
	"lodestar/internal/ground/ledger"
)

// WantedAlerts has one for each site that more contact time should be asked for, with its best request. They take two
// bookings of all that waits, so only the leader finds them, now and then. Everyone else reads them from the ledger.
func WantedAlerts(v View) ([]api.Alert, error) {
	if v.Network.Charter().Version < v.Ledger.Fleet().Charter.Version {
		return nil, errPlanBehind
	}
	alerts, listed := []api.Alert{}, map[string]bool{}
	misses := slices.DeleteFunc(gainsOf(v, wanted.Usual, 0, ""), func(g wanted.Gain) bool { return g.Tight })
	requests := wanted.Rank(misses)
	for _, r := range requests {
		site, end := v.name(r.Contact.To), r.Contact.End.UTC()
		if listed[site] {
			continue
		}
		listed[site] = true
		if len(listed) == ManyClusters {
			return []api.Alert{manyWants(requests, v.now)}, nil
		}
		// The minutes change with every booking, so only another window or priority is posted again.
		alert := api.Alert{Kind: api.ContactWanted, Subject: site, Since: v.now, Gist: fmt.Sprint(r.Contact.From, end.Unix(), r.Priority)}
		alert.Message = fmt.Sprintf("if the contact from %s that ends at %s lasted until %s, %v work would be spared %d minutes; `lodestar contacts wanted --site %s` has the request",
			v.name(r.Contact.From), end.Format(time.RFC3339), end.Add(r.Extra).Format(time.RFC3339), r.Priority, r.Saves/time.Minute, site)
		if v.Ledger.Fleet().IsRelayOrGround(site) {
			alert.Relay = site
		} else {
			alert.Cluster = site
		}
		alerts = append(alerts, alert)
	}
	return alerts, nil
}

// manyWants stands for them all, or each wide release would put thousands of alerts in the ledger. It names no site, since anyone may read it.
func manyWants(requests []wanted.Request, now time.Time) api.Alert {
	best := requests[0].Priority
	return api.Alert{
		Kind: api.ContactWanted, Subject: "many sites", Since: now, Gist: best.String(),
		Message: fmt.Sprintf("%d contacts are too short for what waits, such as %v work; `lodestar contacts wanted` has the requests", len(requests), best),
	}
}

func notedWants(book *ledger.Ledger) (alerts []api.Alert) {
	for alert := range book.NotedAlerts() {
		if alert.Kind == api.ContactWanted {
			alerts = append(alerts, alert)
		}
	}
	return alerts
}
