package status

import (
	"cmp"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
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
	rows := []api.Freeze{}
	for _, name := range names {
		site := v.Ledger.Site(name)
		if site == nil || !v.seesSite(name) {
			continue
		}
		wanted := site.Calendar().Since(v.now.Unix())
		for _, freeze := range wanted.Freezes {
			rows = append(rows, v.freeze(site, freeze))
		}
		for _, freeze := range site.Report.Calendar.Since(v.now.Unix()).Freezes {
			if !wanted.Has(freeze.ID) {
				rows = append(rows, v.freeze(site, freeze))
			}
		}
	}
	slices.SortStableFunc(rows, func(a, b api.Freeze) int { return cmp.Or(a.From.Compare(b.From), cmp.Compare(a.ID, b.ID)) })
	return rows, err
}

// CalendarEdit describes a freeze or a lift that is in the ledger.
func (v View) CalendarEdit(version uint64) []api.Freeze {
	rows := []api.Freeze{}
	edit := v.memo.edits.of(v.Ledger, version)
	for _, cluster := range edit.Clusters {
		if site := v.Ledger.Site(cluster); site != nil {
			rows = append(rows, v.freeze(site, edit.Freeze))
		}
	}
	return rows
}

func (v View) freeze(site *ledger.Site, freeze message.Freeze) api.Freeze {
	edit := v.memo.edits.of(v.Ledger, freeze.ID)
	row := api.Freeze{
		ID: freeze.ID, Cluster: site.Name, From: api.Unix(freeze.From), Until: api.Unix(freeze.Until),
		Message: edit.Message, By: edit.By, Lifted: !site.Calendar().Has(freeze.ID),
	}
	row.Confirmed = !row.Lifted && site.Report.Calendar.Version >= freeze.ID
	if row.Confirmed {
		return row
	}
	if row.Lifted {
		edit = v.memo.edits.of(v.Ledger, site.Calendar().Version)
	}
	arrives, planned := v.noticeArrival(site, edit.Saved)
	row.Reaches = optional(arrives, planned)
	if planned && arrives.After(v.now) {
		setback, known := v.Network.Setback(v.Ledger.Fleet().Node(site.Name), nil)
		row.Cautious = optional(arrives.Add(setback), known && setback > 0)
	}
	return row
}

// admitsWork is message.Calendar.Admits on a cluster, which keeps to a lifted freeze until the lift arrives.
func (v View) admitsWork(site *ledger.Site, work message.Work, ready time.Time) (time.Time, message.Freeze) {
	var lifted message.Freeze
	if unlifted, last := site.Report.Calendar.Admits(ready, work, message.FreezeMargin); last.ID != 0 && site.LacksCalendar() {
		if arrives, planned := v.noticeArrival(site, v.memo.edits.of(v.Ledger, site.Calendar().Version).Saved); planned && arrives.Before(unlifted) {
			unlifted = arrives
		}
		if unlifted.After(ready) {
			ready, lifted = unlifted, last
		}
	}
	begins, last := site.Calendar().Admits(ready, work, message.FreezeMargin)
	return begins, cmp.Or(last, lifted)
}

// admits is admitsWork for a step, which runs some spec.
func (v View) admits(pair *ledger.Pair, step ledger.Step, app spec.App, ready time.Time) (time.Time, message.Freeze) {
	if work, mayWait := v.Ledger.WorkOf(pair, step, app); mayWait {
		return v.admitsWork(pair.Site(), work, ready)
	}
	return ready, message.Freeze{}
}

// throughCalendar is how much later a step begins if it is ready later by some setback. A freeze may absorb that, and a window lengthen it.
func (v View) throughCalendar(pair *ledger.Pair, step ledger.Step, app spec.App, forecast planner.Forecast, setback time.Duration) time.Duration {
	work, mayWait := v.Ledger.WorkOf(pair, step, app)
	if !mayWait {
		return setback
	}
	planned, _ := v.plannedStart(pair, step, app, forecast)
	arrives, _ := v.arrival(pair, step, forecast)
	later, _ := v.admitsWork(pair.Site(), work, arrives.Add(setback))
	return max(0, later.Sub(planned))
}

// restartWait is what the calendar adds for a request that arrives at some time.
func (v View) restartWait(site *ledger.Site, request message.Request, arrives time.Time) obstacle {
	pair := v.Ledger.Pair(site.Name, request.App)
	if request.Action != message.Restart || request.BreaksFreeze || pair == nil {
		return obstacle{}
	}
	cluster, _ := v.Ledger.Fleet().Cluster(site.Name)
	running := v.servingSpec(pair)
	if begins, freeze := v.admitsWork(site, message.RestartOf(running, cluster.Machines), arrives); begins.After(arrives) && !running.Job {
		return obstacle{Wait: ledger.CalendarWait(begins, freeze), until: begins}
	}
	return obstacle{}
}

// calendarWait is what the cluster's freezes, and its own window, add for a step that is otherwise ready at some time.
func (v View) calendarWait(pair *ledger.Pair, step ledger.Step, app spec.App, ready time.Time) obstacle {
	begins, freeze := v.admits(pair, step, app, ready)
	if !begins.After(ready) {
		return obstacle{}
	}
	return obstacle{Wait: ledger.CalendarWait(begins, freeze), until: begins}
}

// awaitedCalendar is the wait for the calendar, if that keeps a step from beginning, or will once it has arrived.
func (v View) awaitedCalendar(pair *ledger.Pair, step ledger.Step, app spec.App) api.Wait {
	if _, mayWait := v.Ledger.WorkOf(pair, step, app); !mayWait {
		return api.Wait{}
	}
	arrives, planned := v.intentArrival(pair, step)
	if !planned {
		return api.Wait{}
	}
	if wait := v.calendarWait(pair, step, app, slices.MaxFunc([]time.Time{arrives, api.Unix(step.NotBefore)}, time.Time.Compare)); wait.until.After(v.now) {
		return wait.Wait
	}
	return api.Wait{}
}
