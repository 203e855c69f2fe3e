package status

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/protocol/spec"
)

// mostSearched bounds the audit entries read for one answer, so that a rare
// filter cannot hold up the replica.
const mostSearched = 1000

// Audit lists what operators did, newest first. Only an admin sees the entries
// that concern no app and no cluster.
func (v View) Audit(app, by string, page api.Page) (api.AuditPage, error) {
	from, limit := bounds(page)
	found, searched := api.AuditPage{Entries: []api.AuditEntry{}}, 0
	for entry := range v.Ledger.Audit(app, from) {
		searched++
		if searched > mostSearched || len(found.Entries) == limit {
			found.Next = entry.Number
			break
		}
		if by != "" && entry.By != by {
			continue
		}
		if entry, seen := v.entryFor(entry); seen {
			found.Entries = append(found.Entries, entry)
		}
	}
	return found, nil
}

// entryFor completes an entry from its generation, and cuts it to the clusters that the
// caller may see. It is false if the entry touched none of those.
func (v View) entryFor(entry api.AuditEntry) (api.AuditEntry, bool) {
	admin := v.caller.CheckAdmin() == nil
	if !admin && (entry.App == "" && len(entry.Clusters) == 0 || !v.sees(entry.App, "")) {
		return entry, false
	}
	entry.Time, entry.Detail = entry.Time.UTC(), entry.Detail+v.fateOfData(entry)
	if generation, known := v.Ledger.Generation(entry.App, entry.Generation); known {
		// A steering that names no cluster is for all of its generation's.
		if len(entry.Clusters) == 0 {
			entry.Clusters = generation.Clusters
		}
		if entry.Action == string(generation.Action) {
			entry.Message = generation.Message
		}
	}
	if entry.By == v.caller.Name {
		entry.Refused = ledger.Tell(v.caller, entry.Refused)
	}
	if !admin && entry.By != v.caller.Name && entry.Refused != "" {
		entry.Refused = v.veilOf(entry).over(entry.Refused)
	}
	if admin || entry.By == v.caller.Name && len(entry.Clusters) == 0 {
		return entry, true
	}
	// What is done to a whole cluster may name any of its apps.
	hidden := func(cluster string) bool {
		return !v.sees(entry.App, cluster) || entry.App == "" && !v.caller.MayAll(api.Viewer, cluster)
	}
	if len(entry.Clusters) == 0 {
		all, _ := v.Ledger.Fleet().Select(api.Targets{})
		return entry, !slices.ContainsFunc(all, hidden)
	}
	if entry.Refused != "" && entry.By != v.caller.Name && slices.ContainsFunc(entry.Clusters, hidden) {
		entry.Refused = "the reason may concern a cluster that you may not see"
	}
	own := entry.By == v.caller.Name
	entry.Clusters = slices.DeleteFunc(slices.Clone(entry.Clusters), hidden)
	return entry, own || len(entry.Clusters) > 0
}

// veilOf is for the reason of a refusal, which was worded for whoever was refused.
func (v View) veilOf(entry api.AuditEntry) veil {
	hidden := v.veilOn(entry.Clusters...)
	for _, name := range word.FindAllString(entry.Refused, -1) {
		if name != spec.SelfApp && v.Ledger.App(name) != nil && !v.sees(name, "") {
			hidden[name] = true
		}
	}
	return hidden
}

// fateOfData adds to a removal's entry what the log keeps only with its steps.
func (v View) fateOfData(entry api.AuditEntry) string {
	if entry.Action != string(api.Remove) || entry.Generation == 0 || len(entry.Clusters) == 0 {
		return ""
	}
	if step, _ := v.Ledger.Step(entry.Clusters[0], entry.App, entry.Generation); step.Purge {
		return ", deleting its data by a purge"
	}
	return ", keeping its data"
}
