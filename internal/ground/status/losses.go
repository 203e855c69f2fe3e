package status

import (
	"fmt"
	"slices"
	"strings"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
)

var lossKinds = map[message.LossKind]api.AlertKind{message.LostHistory: api.ClusterWentBack, message.LostHold: api.HoldLost, message.LostData: api.DataLost}

// lossAlerts are those of what a cluster has gone on without, and of the data that waits for a decision.
func lossAlerts(l *ledger.Ledger, site *ledger.Site) (alerts []api.Alert) {
	report, moment := site.Latest()
	add := func(kind api.AlertKind, app, text string) {
		alert := api.Alert{Kind: kind, Subject: site.Name, App: app, Cluster: site.Name, Since: taken(*moment), Reported: new(taken(*moment)), Message: text}
		if app != "" {
			alert.Subject = pairName(app, site.Name)
		}
		if at := slices.IndexFunc(alerts, func(other api.Alert) bool { return other.Key() == alert.Key() }); at < 0 {
			alerts = append(alerts, alert)
		} else if !strings.Contains(alerts[at].Message, text) {
			alerts[at].Message = fmt.Sprintf("%s. Also, %s", alerts[at].Message, text)
		}
	}
	for _, loss := range report.Losses {
		// A site that has forgotten a purge misses the data that it deleted.
		moot := loss.Kind == message.LostData && isPurged(l.Pair(site.Name, loss.App))
		if kind, known := lossKinds[loss.Kind]; known && !moot {
			add(kind, loss.App, loss.Text)
		}
	}
	// The site's own word of that takes a round trip, and never comes if the image has an earlier program.
	if slices.ContainsFunc(report.Losses, func(loss message.Loss) bool { return loss.Kind == message.LostHistory }) {
		for _, pair := range site.Pairs() {
			ranStateful := func(step ledger.Step) bool {
				return step.Settled() && l.OriginOf(pair.Cluster, pair.App, step).SpecOn(pair.Cluster).Stateful
			}
			if slices.ContainsFunc(pair.Steps, ranStateful) && !isPurged(pair) {
				add(api.DataLost, pair.App, message.OldData)
			}
		}
	}
	for _, doubt := range report.Doubts {
		add(api.DataInDoubt, doubt.App, doubt.String())
	}
	for i := range alerts {
		alerts[i].Gist = alerts[i].Message // a further loss is news
	}
	return alerts
}

func isPurged(pair *ledger.Pair) bool {
	return pair != nil && pair.Newest().Purge && pair.Newest().Outcome.State == message.Removed
}
