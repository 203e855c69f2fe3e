package status

import (
	"cmp"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/archive"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

const (
	mostLogbooks = 100
	// mostRollouts of one app are among a site's events, and mostStepsRead of its steps are read for them.
	mostRollouts, mostStepsRead = 200, 10_000
	// An app is restarting from its restartingFrom'th exit in a streak, until a report shows restartingFor with none.
	restartingFrom = 3
	restartingFor  = time.Hour
)

// Logbooks checks a query, and adds what the ledger and the plan know of each site.
func (v View) Logbooks(query api.LogbookQuery) (questions []archive.Question, err error) {
	names, err := v.logbookSites(query)
	if err != nil {
		return nil, err
	}
	from, to := v.now.Add(-cmp.Or(query.Since, query.Until+24*time.Hour)).Unix(), v.now.Add(-query.Until).Unix()
	if from >= to {
		return nil, api.Errorf(api.Invalid, "the span must begin longer ago than it ends")
	}
	caller, fleet := v.caller, v.Ledger.Fleet()
	for _, name := range names {
		q := archive.Question{
			Site: fleet.Node(name), From: from, To: to, App: query.App, Source: query.Source, Each: query.Each,
			Sees: func(app string) bool { return caller.May(api.Viewer, app, name) }, SeesAll: caller.MayAll(api.Viewer, name),
			Veil:  v.veilOn(name).over,
			Known: api.Logbook{Site: name, MoreDue: optional(v.inbound(name, v.now))},
		}
		if site := v.Ledger.Site(name); site != nil {
			for _, pair := range site.Pairs() {
				if cmp.Or(query.App, pair.App) == pair.App {
					events, all := v.rollouts(pair, from, to)
					q.Rollouts, q.Known.Earlier = append(q.Rollouts, events...), q.Known.Earlier || !all
				}
			}
		}
		questions = append(questions, q)
	}
	return questions, nil
}

func (v View) logbookSites(query api.LogbookQuery) ([]string, error) {
	fleet, named := v.Ledger.Fleet(), query.Targets.Clusters
	names, refusal := fleet.Select(query.Targets)
	if len(named) > 0 {
		names, refusal = fleet.SelectFor(spec.SelfApp, query.Targets)
	}
	if refusal != nil {
		return nil, refusal
	}
	for _, name := range named {
		if name == fleet.Spec.Ground.Name {
			return nil, api.Errorf(api.Invalid, "the ground keeps no logbook of its own; see 'lodestar audit', and its replicas' logs")
		}
		if !v.sees(query.App, name) {
			return nil, api.Errorf(api.Forbidden, "%s is not a viewer of %s", v.caller.Name, strings.TrimPrefix(pairName(query.App, name), " on "))
		}
	}
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return !v.sees(query.App, name) || query.App != "" && v.Ledger.Pair(name, query.App) == nil
	})
	switch {
	case len(names) == 0 && query.App != "":
		return nil, api.Errorf(api.NotFound, "no such cluster has an app named %q", query.App)
	case len(names) > mostLogbooks:
		return nil, api.Errorf(api.Invalid, "that is %d clusters; choose at most %d, by name or by label", len(names), mostLogbooks)
	}
	return names, nil
}

// rollouts are the outcomes of a pair's generations in a span of time. They come with the reports, and so cross every link.
func (v View) rollouts(pair *ledger.Pair, since, until int64) (events []logbook.Event, all bool) {
	step, found := pair.Newest(), true
	for read := 0; read < mostStepsRead && len(events) < mostRollouts; read++ {
		outcome := step.Outcome
		if heard := pair.Site().Moment; heard != nil { // its cluster's clock may have been fast
			outcome.Time = min(outcome.Time, cmp.Or(step.OutcomeHeard, heard.Received))
		}
		if !found || step.Settled() && outcome.Time < since {
			return events, true
		}
		if step.Settled() && outcome.State != message.Superseded && outcome.Time <= until {
			text := strings.TrimSuffix(fmt.Sprintf("generation %d %s: %s", step.Generation, outcome.State, outcome.Note), ": ")
			events = append(events, logbook.Event{Kind: "generation", Time: outcome.Time, App: pair.App, Generation: step.Generation, Text: text})
		}
		step, found = v.Ledger.StepBefore(pair.Cluster, pair.App, step.Generation)
	}
	return events, false
}

func restartsOf(exits message.Exits) *api.Restarts {
	if exits.Count == 0 {
		return nil
	}
	return &api.Restarts{Count: exits.Count, Last: api.Unix(exits.Last), Reason: exits.Problem}
}

// restarting is the alert of an app whose instances keep exiting. It does not begin beside
// another that says so, but goes on through one, since many a report will catch the app down.
func (v View) restarting(pair *ledger.Pair, others []api.AlertKind) (alert api.Alert, is bool) {
	if pair.Shown == nil || pair.Shown.Moment != nil || pair.Shown.Status.Exits.Streak < restartingFrom {
		return alert, false
	}
	shown, reported := pair.Shown.Status, taken(*pair.Site().Moment)
	alert = alertOn(pair, api.AppRestarting)
	alert.Since, alert.Reported, alert.Message = reported, &reported, "it has "+restartsOf(shown.Exits).String()
	_, open := v.Noted(alert.Key())
	told := !shown.State.Settled() || slices.Contains(others, api.AppDegraded)
	lately := api.Unix(pair.Site().Moment.Observed).Sub(api.Unix(shown.Exits.Last)) < restartingFor || v.isRecent(pair.Shown.Trend.Exit)
	return alert, lately && (open || !told)
}

func outageText(outage message.Outage) string {
	from, to := api.Unix(outage.From), api.Unix(outage.To)
	return fmt.Sprintf("for %v, from %s to %s", spec.Duration(to.Sub(from)), from.Format(time.RFC3339), to.Format(time.RFC3339))
}

// diskAlerts has one for each computer, of its disk that will be full first.
func (v View) diskAlerts(site *ledger.Site) (alerts []api.Alert) {
	report, moment := site.Latest()
	for _, disk := range report.Disks {
		reported := taken(*moment)
		alert := api.Alert{Kind: api.DiskFilling, Subject: site.Name + "/" + disk.Source, Cluster: site.Name, Since: reported, Reported: &reported}
		if slices.ContainsFunc(alerts, func(other api.Alert) bool { return other.Subject == alert.Subject }) {
			continue
		}
		alert.Message, alert.Gist = fmt.Sprintf("the disk of %s is full", disk.Path), "full"
		if disk.Free > message.FullDisk {
			full := api.Unix(disk.Full).Truncate(time.Minute)
			alert.Message, alert.Gist = fmt.Sprintf("the disk of %s has %s free, and will be full at about %s%s",
				disk.Path, units.Size(disk.Free), full.Format(time.RFC3339), v.lastChance(site.Name, api.Unix(moment.Received), full)), ""
		}
		alerts = append(alerts, alert)
	}
	if report.MoreDisks > 0 && len(alerts) > 0 {
		alerts[len(alerts)-1].Message += fmt.Sprintf("; %d more disks there are filling", report.MoreDisks)
	}
	return alerts
}

// lastChance says when a fix must leave the ground to reach a cluster in time, unless that is much the same.
func (v View) lastChance(cluster string, from, deadline time.Time) string {
	const step = 10 * time.Minute
	from = from.Truncate(step)
	leaving := func(steps int) time.Time { return from.Add(time.Duration(steps) * step) }
	all := max(0, int(deadline.Sub(from)/step)) + 1
	switch inTime := sort.Search(all, func(steps int) bool {
		arrives, ok := v.outbound(cluster, leaving(steps))
		return !ok || arrives.After(deadline)
	}); {
	case inTime == 0:
		return "; no contact can bring a fix before then"
	case inTime < all-1:
		return "; a fix must leave the ground by " + leaving(inTime-1).Format(time.RFC3339)
	}
	return ""
}
