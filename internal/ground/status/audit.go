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
		if (by == "" || entry.By == by) && v.seesEntry(entry) {
			entry.Time, entry.Detail = entry.Time.UTC(), entry.Detail+v.fateOfData(entry)
			found.Entries = append(found.Entries, entry)
		}
	}
	return found, nil
}

// seesEntry reports whether the caller may see an entry's app on every cluster that it may
// concern. One that names none concerns those of its generation, or else any.
func (v View) seesEntry(entry api.AuditEntry) bool {
	if v.caller.CheckAdmin() == nil {
		return true
	}
	if entry.App == "" || !v.sees(entry.App, "") {
		return false
	}
	clusters := entry.Clusters
	if len(clusters) == 0 && entry.By != v.caller.Name {
		generation, known := v.Ledger.Generation(entry.App, entry.Generation)
		if clusters = generation.Clusters; !known {
			clusters, _ = v.Ledger.Fleet().Select(api.Targets{})
		}
	}
	return !slices.ContainsFunc(clusters, func(cluster string) bool { return !v.sees(entry.App, cluster) })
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
