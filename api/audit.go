package api

import (
	"context"
	"time"
)

// AuditEntry is one action, done or refused.
type AuditEntry struct {
	Number     uint64    `json:"number" cbor:"1,keyasint"`
	Time       time.Time `json:"time" cbor:"2,keyasint"`
	By         string    `json:"by" cbor:"3,keyasint"`
	Action     string    `json:"action" cbor:"4,keyasint"`
	App        string    `json:"app,omitempty" cbor:"5,keyasint,omitempty"`
	Generation uint64    `json:"generation,omitempty" cbor:"6,keyasint,omitempty"`
	Clusters   []string  `json:"clusters,omitempty" cbor:"7,keyasint,omitempty"`
	Detail     string    `json:"detail,omitempty" cbor:"8,keyasint,omitempty"`
	// Refused says why the action had no effect.
	Refused string `json:"refused,omitempty" cbor:"9,keyasint,omitempty"`
	// Message is the operator's, for a generation. It is stored with that.
	Message string `json:"message,omitempty" cbor:"-"`
}

// AuditPage is part of the audit log, newest first.
type AuditPage struct {
	Entries []AuditEntry `json:"entries"`
	// Next is the number to go on from, or zero at the end.
	Next uint64 `json:"next,omitempty"`
}

// Audit lists what operators did or were refused, newest first. An empty app
// or operator matches all.
func (c *Client) Audit(ctx context.Context, app, by string, page Page) (AuditPage, error) {
	return c.SearchAudit(ctx, app, by, "", page)
}

// SearchAudit is Audit for the entries that hold some words, in any case. A page may be empty before the end.
func (c *Client) SearchAudit(ctx context.Context, app, by, words string, page Page) (AuditPage, error) {
	values := page.values()
	if words != "" {
		values.Set("match", words)
	}
	values.Set("app", app)
	values.Set("by", by)
	return get[AuditPage](ctx, c, "/v1/audit", values)
}

// DryRunAction is the Action of an entry for a dry run or a forecast. Those are audited only if they are refused for want of rights.
const DryRunAction = "dry-run"
