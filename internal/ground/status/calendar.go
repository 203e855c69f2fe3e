package status

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// edits reads each of the ledger's once, since one may name 2,000 clusters.
type edits map[uint64]ledger.CalendarEdit

func (e edits) of(l *ledger.Ledger, version uint64) ledger.CalendarEdit {
	if _, read := e[version]; !read {
		e[version] = l.CalendarEdit(version)
	}
	return e[version]
}

// Freezes lists those that have not ended, the earliest first. One that was lifted stays until its cluster has let it go.
func (v View) Freezes(targets api.Targets) ([]api.Freeze, error) {
	names, err := v.Select(api.Query{Targets: targets})
	rows, read := []api.Freeze{}, edits{}
	for _, name := range names {
		site := v.Ledger.Site(name)
		if site == nil || !v.seesSite(name) {
			continue
		}
		wanted := site.Calendar().Since(v.now.Unix())
		for _, freeze := range wanted.Freezes {
			rows = append(rows, v.freeze(site, freeze, read))
		}
		for _, freeze := range site.Report.Calendar.Since(v.now.Unix()).Freezes {
			if !wanted.Has(freeze.ID) {
				rows = append(rows, v.freeze(site, freeze, read))
			}
		}
	}
	slices.SortStableFunc(rows, func(a, b api.Freeze) int { return cmp.Or(a.From.Compare(b.From), cmp.Compare(a.ID, b.ID)) })
	return rows, err
}

// CalendarEdit describes a freeze or a lift that is in the ledger.
func (v View) CalendarEdit(version uint64) []api.Freeze {
	rows, read := []api.Freeze{}, edits{}
	edit := read.of(v.Ledger, version)
	for _, cluster := range edit.Clusters {
		if site := v.Ledger.Site(cluster); site != nil {
			rows = append(rows, v.freeze(site, edit.Freeze, read))
		}
	}
	return rows
}

func (v View) freeze(site *ledger.Site, freeze message.Freeze, read edits) api.Freeze {
	edit := read.of(v.Ledger, freeze.ID)
	row := api.Freeze{
		ID: freeze.ID, Cluster: site.Name, From: api.Unix(freeze.From), Until: api.Unix(freeze.Until),
		Message: edit.Message, By: edit.By, Lifted: !site.Calendar().Has(freeze.ID),
	}
	if row.Confirmed = !row.Lifted && site.Report.Calendar.Version >= freeze.ID; row.Confirmed {
		return row
	}
	if row.Lifted {
		edit = read.of(v.Ledger, site.Calendar().Version)
	}
	arrives, planned := v.noticeArrival(site, edit.Saved)
	if row.Reaches = optional(arrives, planned); planned && arrives.After(v.now) {
		setback, known := v.Network.Setback(v.Ledger.Fleet().Node(site.Name), nil)
		row.Cautious = optional(arrives.Add(setback), known && setback > 0)
	}
	return row
}

// calendarWait is what the cluster's freezes, and its own window, add for a step that is otherwise ready at some time.
func (v View) calendarWait(pair *ledger.Pair, step ledger.Step, app spec.App, ready time.Time) obstacle {
	begins, freeze := v.Ledger.Admits(pair, step, app, ready)
	if !begins.After(ready) {
		return obstacle{}
	}
	return obstacle{reason: ledger.CalendarWait(begins, freeze), until: begins}
}

// awaitedCalendar says so if the calendar would keep a step from beginning now.
func (v View) awaitedCalendar(pair *ledger.Pair, step ledger.Step, app spec.App) string {
	arrives, planned := v.intentArrival(pair, step)
	if !planned || arrives.After(v.now) {
		return ""
	}
	if wait := v.calendarWait(pair, step, app, slices.MaxFunc([]time.Time{arrives, api.Unix(step.NotBefore)}, time.Time.Compare)); wait.until.After(v.now) {
		return wait.reason
	}
	return ""
}
