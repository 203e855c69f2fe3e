package status

import (
	"slices"

	"lodestar/api"
)

// mostSearched bounds the audit entries read for one answer, so that a rare
// filter cannot hold up the replica.
const mostSearched = 1000

// Audit lists what operators did, newest first. Only an admin sees the entries
// that concern no app.
func (v View) Audit(app, by string, page api.Page) (api.AuditPage, error) {
	from, limit := bounds(page)
	found, searched := api.AuditPage{Entries: []api.AuditEntry{}}, 0
	for entry := range v.Ledger.Audit(app, from) {
		if searched++; searched > mostSearched || len(found.Entries) == limit {
			found.Next = entry.Number
			break
		}
		visible := v.caller.CheckAdmin() == nil ||
			(entry.App != "" && v.sees(entry.App, "") && !slices.ContainsFunc(entry.Clusters, func(c string) bool { return !v.sees(entry.App, c) }))
		if visible && (by == "" || entry.By == by) {
			entry.Time, entry.Detail = entry.Time.UTC(), entry.Detail+v.fateOfData(entry)
			found.Entries = append(found.Entries, entry)
		}
	}
	return found, nil
}

// fateOfData adds to a removal's entry what the log keeps only with its steps.
func (v View) fateOfData(entry api.AuditEntry) string {
	if entry.Action != string(api.Remove) || entry.Generation == 0 || len(entry.Clusters) == 0 {
		return ""
	}
	if step, _ := v.Ledger.Step(entry.Clusters[0], entry.App, entry.Generation); step.Purge {
		return ", deleting its data"
	}
	return ", keeping its data"
}
