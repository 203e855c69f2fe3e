package ledger

import (
	"iter"
	"net/url"

	"lodestar/api"
)

func (u *update) audit(entry api.AuditEntry) {
	u.meta.Audited++
	u.saveMeta()
	entry.Number, entry.Time = u.meta.Audited, api.Unix(u.Time)
	if entry.Refused != "" {
		// Anyone with a token can be refused, and the log is kept for good.
		entry.Detail, entry.Refused = api.Excerpt(entry.Detail), api.Excerpt(entry.Refused)
	}
	u.put(auditOf("")+newestFirst(entry.Number), entry)
	if entry.App != "" {
		u.put(auditOf(entry.App)+newestFirst(entry.Number), entry)
	}
}

// auditOf escapes the name, since a refused request may hold any.
func auditOf(app string) string { return auditPrefix + url.PathEscape(app) + "/" }

// Audit yields the audit log, or one app's entries, newest first from a number down.
func (l *Ledger) Audit(app string, from uint64) iter.Seq[api.AuditEntry] {
	return scan[api.AuditEntry](l.state, auditOf(app), newestFirst(from))
}
