package status

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/units"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Box checks that the caller may read a box's files, and that it exists.
func (v View) Box(name api.OutboxName) (message.Box, error) {
	box, err := message.ParseBox(name.App + "/" + name.Box)
	if err != nil {
		return box, api.Errorf(api.Invalid, "%v", err)
	}
	if refusal := v.caller.Check(api.Viewer, name.App, []string{name.Cluster}); refusal != nil {
		return box, refusal
	}
	if !slices.ContainsFunc(v.outboxesOf(name.Cluster, name.App, false), func(row api.Outbox) bool { return row.OutboxName == name }) {
		return box, api.Errorf(api.NotFound, "%s has no outbox %s", api.Excerpt(name.Cluster), box)
	}
	return box, nil
}

// Outboxes lists them by cluster, app and box. Those of a retired cluster are listed while the ground keeps their files.
func (v View) Outboxes(query api.Query) ([]api.Outbox, error) {
	var retired []string
	for box := range v.Ledger.Boxes("") {
		if v.Ledger.Site(box.Cluster) == nil && box.Files > 0 {
			retired = append(retired, box.Cluster)
		}
	}
	served, named := query.Targets, query.Targets.Clusters
	served.Clusters = slices.DeleteFunc(slices.Clone(named), func(name string) bool { return slices.Contains(retired, name) })
	clusters, refusal := v.Ledger.Fleet().Select(served)
	switch {
	case refusal != nil:
		return nil, refusal
	case len(named) > 0 && len(served.Labels) == 0:
		clusters = named
	case len(served.Labels) == 0:
		clusters = slices.Concat(clusters, retired)
	}
	rows := []api.Outbox{}
	for _, cluster := range slices.Compact(slices.Sorted(slices.Values(clusters))) {
		rows = append(rows, v.outboxesOf(cluster, query.App, true)...)
	}
	return rows, nil
}

func priorityOf(terms spec.Box) message.Priority {
	if terms.IsBulk() {
		return message.Bulk
	}
	return message.Routine
}

func (v View) outboxesOf(cluster, app string, withBacklog bool) (rows []api.Outbox) {
	// row is nil for a box that is not asked for, or may not be seen.
	row := func(box message.Box, terms spec.Box) *api.Outbox {
		name := api.OutboxName{App: box.App, Box: box.Name, Cluster: cluster}
		if cmp.Or(app, box.App) != box.App || !v.sees(box.App, cluster) {
			return nil
		}
		at := slices.IndexFunc(rows, func(r api.Outbox) bool { return r.OutboxName == name })
		if at < 0 {
			at, rows = len(rows), append(rows, api.Outbox{OutboxName: name})
		}
		rows[at].Priority = priorityOf(terms).String()
		return &rows[at]
	}
	if cluster == "" {
		return nil
	}
	site := v.Ledger.Site(cluster)
	for box := range v.Ledger.Boxes(cluster) {
		if last := box.Last; box.Files > 0 || site != nil {
			if r := row(box.Name(), last.Label.Terms); r != nil {
				r.Home = api.OutboxHome{Files: box.Files, Bytes: box.Bytes, Crate: last.Number, Taken: new(api.Unix(last.Label.Taken)), Sent: box.Sent, Gap: v.gapOf(box)}
			}
		}
	}
	if site != nil && !site.RelayOrGround {
		for _, pair := range site.Pairs() {
			for name, terms := range v.boxesOf(pair, app) {
				row(message.Box{App: pair.App, Name: name}, terms)
			}
		}
		for _, status := range v.boxBacklogs(site) {
			if r := row(status.Box, status.Terms); r != nil && withBacklog {
				r.Waiting = backlogOf(site, status)
				if status.Files > 0 {
					r.Waiting.ETA, r.Waiting.CarriesDaily = v.homeAt(site, status), v.wayHome(cluster, priorityOf(status.Terms), v.now).daily()
				}
			}
		}
	}
	slices.SortFunc(rows, func(a, b api.Outbox) int { return cmp.Or(cmp.Compare(a.App, b.App), cmp.Compare(a.Box, b.Box)) })
	return rows
}

func (v View) gapOf(box ledger.Box) *api.OutboxGap {
	const shownFor = 30 * 24 * time.Hour
	switch until := api.Unix(box.Gap[1]); {
	case v.Ledger.RestoredSince(box):
		return &api.OutboxGap{From: api.Unix(box.Last.Label.Taken)}
	case v.now.Sub(until) < shownFor:
		return &api.OutboxGap{From: api.Unix(box.Gap[0]), Until: &until}
	}
	return nil
}

// boxesOf has the boxes that an app is meant to have, if it was asked for by name. Reading every app's spec would cost too much.
func (v View) boxesOf(pair *ledger.Pair, asked string) map[string]spec.Box {
	if pair.App != asked {
		return nil
	}
	return v.Ledger.Intent(pair, pair.Newest()).Spec.Outbox
}

// boxBacklogs are those of a cluster's last report, without the files that have come since.
func (v View) boxBacklogs(site *ledger.Site) (list []message.BoxStatus) {
	report, _ := site.Latest()
	for _, status := range report.Boxes {
		if home, some := v.Ledger.CameSince(site.Name, status.Box, status.Ends[0]); some {
			status = v.without(site.Name, status, home)
		}
		if status.Files+status.Refused > 0 || status.Problem != "" {
			list = append(list, status)
		}
	}
	return list
}

func (v View) without(cluster string, status message.BoxStatus, home ledger.Amount) message.BoxStatus {
	if _, all := v.Ledger.Came(cluster, status.Ends[1]); all && home.Files >= status.Files {
		status.Files, status.Bytes, status.Unsent, status.Daily = 0, 0, 0, 0
		return status
	}
	box, _ := v.Ledger.Box(cluster, status.Box)
	status.Files, status.Bytes = max(1, status.Files-home.Files), max(0, status.Bytes-home.Bytes)
	status.Oldest = min(max(status.Oldest, box.Last.Label.Taken), status.Newest)
	return status
}

// backlogOf leaves the forecast out.
func backlogOf(site *ledger.Site, status message.BoxStatus) *api.OutboxBacklog {
	_, moment := site.Latest()
	backlog := &api.OutboxBacklog{
		Files: status.Files, Bytes: status.Bytes, Unsent: status.Unsent, GrowsDaily: status.Daily,
		Refused: status.Refused, Problem: status.Problem, Reported: taken(*moment),
	}
	if status.Files > 0 {
		backlog.Oldest = new(api.Unix(status.Oldest))
		backlog.Due = optional(backlog.Oldest.Add(time.Duration(status.Terms.Within)), status.Terms.Within != 0)
	}
	return backlog
}

// homeAt has boxes of one priority take turns, and a better one go first.
func (v View) homeAt(site *ledger.Site, status message.BoxStatus) *time.Time {
	report, moment := site.Latest()
	priority, ahead := priorityOf(status.Terms), int64(0)
	for _, other := range report.Boxes {
		if its := priorityOf(other.Terms); its < priority {
			ahead += other.Unsent
		} else if its == priority {
			ahead += min(other.Unsent, status.Unsent)
		}
	}
	return optional(v.wayHome(site.Name, priority, taken(*moment)).carries(ahead))
}

// outboxAlerts change with the time, so it also says until when they stand. A forecast searches many routes.
func (v View) outboxAlerts(site *ledger.Site) (alerts []api.Alert, until time.Time) {
	const forecastLife = 30 * time.Minute
	until = v.now.Add(forecastLife)
	for _, status := range v.boxBacklogs(site) {
		backlog := backlogOf(site, status)
		if due := backlog.Due; due != nil && !due.Before(v.now) {
			backlog.ETA = v.homeAt(site, status)
			if due.Before(until) {
				until = *due
			}
		}
		add := func(kind api.AlertKind, gist, format string, args ...any) {
			alerts = append(alerts, api.Alert{
				Kind: kind, Subject: status.Box.String() + " on " + site.Name, App: status.Box.App, Cluster: site.Name,
				Since: backlog.Reported, Reported: &backlog.Reported, Gist: gist, Message: fmt.Sprintf(format, args...),
			})
		}
		if waits := units.Size(status.Bytes); status.Refused > 0 {
			add(api.OutboxFull, "full", "it takes no more files, and %d stay in the app's folder: %s", status.Refused,
				cmp.Or(status.Problem, fmt.Sprintf("%s waits to go home, and the limit is %s", waits, units.Size(status.Terms.Room()))))
		} else if status.Problem != "" {
			add(api.OutboxStuck, "", "%s", status.Problem)
		}
		switch waits := units.Size(status.Bytes); {
		case backlog.Due == nil:
		case backlog.Due.Before(v.now):
			add(api.OutboxLate, "overdue", "%s waits, and the oldest file should have been home by %s", waits, backlog.Due.Format(time.RFC3339))
		case backlog.ETA == nil:
			add(api.OutboxLate, "not carried", "%s waits, and the plan does not carry it", waits)
		case backlog.ETA.After(v.newestDue(status)):
			add(api.OutboxLate, "will be late", "%s waits, and the plan cannot bring it all home within %v", waits, status.Terms.Within)
		}
	}
	return alerts, until
}

func (v View) newestDue(status message.BoxStatus) time.Time {
	return api.Unix(status.Newest).Add(time.Duration(status.Terms.Within))
}
