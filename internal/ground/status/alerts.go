package status

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
)

// nearlyFull is the share of a quota, or of a relay's storage, that raises an alert.
const nearlyFull = 0.9

// began is when an alert was noted, unless what is noted under its key is another generation's.
func (v View) began(alert api.Alert) (time.Time, bool) {
	if earlier, noted := v.Ledger.NotedAlert(alert.Key()); noted && earlier.Generation != alert.Generation {
		return time.Time{}, false
	}
	return v.Noted(alert.Key())
}

func (v View) replicaAlerts(troubles [lan.Replicas]replica.Trouble) (alerts []api.Alert) {
	if v.Notice != nil && v.Notice() != "" {
		alerts = append(alerts, api.Alert{Kind: api.GroundRestored, Subject: "ground", Since: v.now, Message: v.Notice()})
	}
	if v.PeerAlerts != nil {
		alerts = append(alerts, v.PeerAlerts(v.now)...)
	}
	for index, trouble := range troubles {
		if trouble != replica.Sound {
			text := trouble.String()
			if !trouble.Votes() {
				text += "; the ground stops if another fails"
			}
			alerts = append(alerts, api.Alert{Kind: api.ReplicaDown, Subject: v.holder(index), Since: v.now, Message: text})
		}
	}
	return alerts
}

func (v View) relayAlerts() (alerts []api.Alert) {
	relays, _ := v.Relays()
	unanswered := v.unansweredRelays(v.relaysHeard())
	for _, relay := range relays {
		alert := api.Alert{Subject: relay.Name, Relay: relay.Name, Reported: relay.AsOf}
		if since, silent := v.silentRelays()[contact.Node(relay.Node)]; silent {
			alert.Kind, alert.Since, alert.Message = api.RelaySilent, since, "the relay has never been heard, and has missed two chances to report"
			if relay.AsOf != nil {
				alert.Message = "the relay is silent, and has missed two chances to report"
			}
			if !unanswered[contact.Node(relay.Node)].IsZero() {
				alert.Message = "the relay is silent, and answers no call"
			}
			alerts = append(alerts, alert)
		}
		if relay.Problem != "" {
			alert.Kind, alert.Since, alert.Message = api.RelayProblem, *relay.AsOf, relay.Problem
			alerts = append(alerts, alert)
		}
		// What it has cached gives way to new custody, and so does not fill it.
		if used := relay.Custody + relay.Reserved; float64(used) > nearlyFull*float64(relay.Storage) {
			alert.Kind, alert.Since = api.RelayFull, *relay.AsOf
			alert.Message = fmt.Sprintf("the relay's storage is nearly full: it must keep %s of %s", units.Size(used), units.Size(relay.Storage))
			alerts = append(alerts, alert)
		}
	}
	return alerts
}

// contactAlerts says whether a cluster is heard, and can be reached.
func (v View) contactAlerts(site *ledger.Site, notice time.Duration) (alerts []api.Alert) {
	alert := api.Alert{Subject: site.Name, Cluster: site.Name, Since: v.now}
	switch {
	case !v.inContact(site.Name, v.now.Truncate(time.Minute)):
		alert.Kind, alert.Message = api.NoContact, "the contact plan has no route to it and back"
		alerts = append(alerts, alert)
		alert.Cause = site.Name
	case !v.inContact(site.Name, v.now.Add(notice).Truncate(time.Minute)):
		alert.Kind, alert.Message = api.PlanEnding, fmt.Sprintf("its last planned contact ends within %.0f hours; apply a longer plan", notice.Hours())
		alerts = append(alerts, alert)
	}
	alert.Kind, alert.Message = api.ClusterOverdue, "it has never reported, although the plan has given it the chance"
	var overdue bool
	if _, moment := site.Latest(); moment != nil {
		alert.Reported, alert.Message = new(taken(*moment)), "its report is overdue"
		alert.Since, overdue = v.overdueSince(site.Name, taken(*moment)), v.isOverdue(site.Name, *moment)
	} else {
		// A ground that restarts must not take a cluster that it never heard for a new one.
		_, noted := v.Noted(alert.Key())
		alert.Since = v.overdueFrom(site.Name, v.Started())
		overdue = noted || v.now.After(alert.Since)
	}
	if !overdue {
		return alerts
	}
	if silent := v.cutOffBy(site.Name); len(silent) > 0 {
		alert.Cause = silent[0]
	}
	return append(alerts, alert)
}

func (v View) inContact(cluster string, at time.Time) bool {
	_, out := v.outbound(cluster, at)
	_, back := v.inbound(cluster, at)
	return out && back
}

// planNotice is how long before a plan's end that is worth an alert. Those who
// write short plans renew them often, so it is a quarter of the plan's length.
func (v View) planNotice(first, last time.Time) time.Duration {
	const least, most = 12 * time.Hour, 7 * 24 * time.Hour
	first, last = slices.MinFunc([]time.Time{first, v.now}, time.Time.Compare), slices.MaxFunc([]time.Time{last, v.now}, time.Time.Compare)
	return min(max(last.Sub(first)/4, least), most)
}

// clusterAlerts are those of a cluster's quota and of its latest report.
func (v View) clusterAlerts(site *ledger.Site) (alerts []api.Alert) {
	if limits, _ := v.Ledger.Fleet().Cluster(site.Name); float64(site.Used()) > nearlyFull*float64(limits.Quota) {
		alerts = append(alerts, api.Alert{
			Kind: api.QuotaFull, Subject: site.Name, Cluster: site.Name, Since: v.now,
			Message: fmt.Sprintf("its quota is nearly used: %s of %s", units.Size(site.Used()), limits.Quota),
		})
	}
	report, moment := site.Latest()
	if moment == nil {
		return alerts
	}
	add := func(kind api.AlertKind, subject, text string) {
		alerts = append(alerts, api.Alert{Kind: kind, Subject: subject, Cluster: site.Name, Since: taken(*moment), Reported: new(taken(*moment)), Message: text})
	}
	if site.AsksForEpoch() {
		add(api.ClusterRecovering, site.Name, "its controllers have lost their state, and have asked for a new epoch")
	}
	if len(report.Problems) > 0 {
		add(api.ClusterProblem, site.Name, strings.Join(report.Problems, "; "))
		alerts[len(alerts)-1].Gist = alerts[len(alerts)-1].Message
	}
	if report.Hold != "" {
		add(api.ClusterHeld, site.Name, "held by the crew: "+report.Hold)
	}
	for _, index := range report.ControllersDown.Members() {
		text := "the controller is down; no rollout goes on if another fails"
		if report.Standbys.Has(index) {
			text = "the controller is down, and cannot stand by"
		}
		add(api.ControllerDown, fmt.Sprintf("%s/controller/%d", site.Name, index), text)
	}
	for index := range report.Machines {
		if report.Down.Has(index) && !report.Retired.Has(index) {
			add(api.MachineDown, fmt.Sprintf("%s/machine/%d", site.Name, index), "the machine is down")
		}
	}
	return alerts
}

// appAlerts gives what a pair's cluster reported amiss, and what keeps its
// newest generation from beginning. site holds the alerts of the cluster itself.
func (v View) appAlerts(pair *ledger.Pair, site []api.Alert) (alerts []api.Alert) {
	blank, step := alertOn(pair, ""), pair.Newest()
	kinds := troublesOf(pair)
	if v.lacksInstances(pair) {
		kinds = append(kinds, api.AppDegraded)
	} else if pair.Shown != nil && v.isRecent(pair.Shown.Trend.Outage) {
		alerts = append(alerts, pastOutage(pair))
	}
	if alert, is := missingUnshown(pair); is {
		alerts = append(alerts, alert)
	}
	if alert, is := v.restarting(pair, kinds); is {
		alerts = append(alerts, alert)
	}
	if v.jobFails(pair) {
		kinds = append(kinds, api.JobFailed)
	}
	if past, recent := v.pastFailure(pair); recent && !slices.Contains(kinds, api.RolloutFailed) {
		alerts = append(alerts, past)
	}
	for _, kind := range kinds {
		alert, seen := blank, v.observed(pair)
		alert.Kind = kind
		if kind == api.RolloutFailed || kind == api.RolloutStuck {
			alert.Generation = seen.Generation
		}
		alert.Message, alert.Since, alert.Reported, alert.Cause = troubleText(kind, seen, pair.Shown.Status), seen.Time, &seen.Time, v.causeOf(alert, seen, site)
		if failed, _ := v.Ledger.Step(pair.Cluster, pair.App, seen.Generation); kind == api.RolloutFailed && failed.Outcome.State == message.Failed {
			alert.Since, alert.Cause = api.Unix(min(failed.Outcome.Time, seen.Time.Unix())), ""
		}
		alert.Down = kind == api.AppDegraded && seen.Serving == 0
		alert.Gist = gistOf(alert, pair.Shown.Status)
		if kind == api.AppDegraded && !alert.Down && v.isRecent(pair.Shown.Trend.Outage) {
			alert.Message, alert.Gist = alert.Message+"; "+pastOutage(pair).Message, alert.Gist+"; "+pastOutage(pair).Gist
		}
		// A fix that is on its way does not make a failure old news.
		if step.Generation > seen.Generation {
			alert.Message += fmt.Sprintf("; generation %d is pending", step.Generation)
		}
		alerts = append(alerts, alert)
	}
	if !mayHalt(pair) {
		return alerts
	}
	if wait := v.pending(pair, step); wait.Halted {
		since, cause := v.now, ""
		if step.Paused {
			since = api.Unix(max(step.Saved, step.Revised))
		}
		if step.Queued {
			cause = v.failedCanary(pair, step)
		} else if pair.Site().Report.Hold != "" && !step.Paused {
			cause = pair.Cluster
		} else if step.After != 0 && hasTrouble(pair, api.RolloutStuck) {
			cause = blank.Subject
		}
		alert := blank
		alert.Kind, alert.Since, alert.Message, alert.Cause = api.RolloutHalted, since, fmt.Sprintf("generation %d: %s", step.Generation, wait), cause
		alerts = append(alerts, alert)
	}
	return alerts
}

// mayHalt is false for most pairs that wait, whose newest steps are merely on their way.
func mayHalt(pair *ledger.Pair) bool {
	step := pair.Newest()
	return !pair.Begun(step) && (step.HeldBack() || step.After != 0 || awaitsUpgrade(pair) || len(pair.Reported().Waiting) > 0)
}

// causeOf picks among a cluster's alerts one that accounts for an app's. An alert with a
// cause pages nobody, so in doubt there is none.
func (v View) causeOf(alert api.Alert, seen *api.Observed, site []api.Alert) string {
	since := func(alert api.Alert) time.Time {
		if noted, ok := v.began(alert); ok {
			return noted
		}
		return seen.Time
	}
	var machines []string
	for _, other := range site {
		switch {
		// A cluster gives its problems as the note of each app that they hold up. A long note lacks its middle.
		case other.Kind == api.ClusterProblem:
			if start, _, _ := strings.Cut(seen.Reason, " … "); start != "" && strings.HasPrefix(other.Message, start) {
				return other.Subject
			}
		// The report that first shows a machine down also shows the replicas that went with it.
		case other.Kind == api.MachineDown && since(other).Equal(since(alert)):
			machines = append(machines, other.Subject)
		}
	}
	tooFew := alert.Kind == api.AppDegraded && seen.Replicas-seen.Serving > len(machines)
	failedByItself := alert.Kind == api.JobFailed && seen.Runs != nil && seen.Runs.State == message.RunFailed.String()
	if len(machines) == 0 || tooFew || failedByItself || alert.Kind == api.RolloutFailed {
		return ""
	}
	return machines[0]
}

// gistOf is what must be posted if it changes while an app's alert lasts: that the last instance
// has gone, that a further run has failed, or that the alert has outlived its cause.
func gistOf(alert api.Alert, shown message.AppStatus) string {
	switch {
	case alert.Down:
		return "down " + alert.Cause
	case alert.Kind == api.JobFailed:
		return fmt.Sprint(shown.Runs.Failures, " ", alert.Cause)
	}
	return alert.Cause
}

func alertOn(pair *ledger.Pair, kind api.AlertKind) api.Alert {
	return api.Alert{Kind: kind, Subject: pairName(pair.App, pair.Cluster), App: pair.App, Cluster: pair.Cluster}
}

func pairName(app, cluster string) string { return app + " on " + cluster }

// failedCanary is the subject of a failure that halts a step's wave, if there is one.
func (v View) failedCanary(pair *ledger.Pair, step ledger.Step) string {
	generation, _ := v.Ledger.Generation(pair.App, step.Generation)
	progress := v.Ledger.Progress(pair.App, generation)
	alerted := func(cluster string) bool {
		canary := v.Ledger.Pair(cluster, pair.App)
		return canary != nil && v.sees(pair.App, cluster) && (hasTrouble(canary, api.RolloutFailed) || v.lacksInstances(canary) || v.jobFails(canary))
	}
	for _, clusters := range [][]string{progress.Failed, progress.Ailing} {
		if at := slices.IndexFunc(clusters, alerted); at >= 0 {
			return pairName(pair.App, clusters[at])
		}
	}
	return ""
}
