package ledger

import (
	"fmt"
	"iter"
	"net/url"

	"lodestar/internal/api"
	"lodestar/internal/digest"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

// Command is one entry of the ground's log. It has exactly one operation.
type Command struct {
	Format uint8 `cbor:"1,keyasint"`
	// Time is the proposer's, in Unix seconds.
	Time int64 `cbor:"2,keyasint"`

	// An operator's command has a Caller, and is audited. One with a Request
	// takes effect once, however often it is proposed.
	Caller    *api.Caller   `cbor:"3,keyasint,omitzero"`
	Request   Request       `cbor:"4,keyasint,omitzero"`
	Submit    *Submit       `cbor:"5,keyasint,omitzero"`
	Steer     *api.Steering `cbor:"6,keyasint,omitzero"`
	Carry     *Carry        `cbor:"7,keyasint,omitzero"`
	Issue     *Token        `cbor:"8,keyasint,omitzero"`
	Revoke    *string       `cbor:"9,keyasint,omitzero"`
	Amend     *Amendment    `cbor:"10,keyasint,omitzero"`
	Ask       *api.OneOff   `cbor:"11,keyasint,omitzero"`
	Configure *api.SignOn   `cbor:"12,keyasint,omitzero"`
	Open      *Session      `cbor:"13,keyasint,omitzero"`
	// Backup only leaves its entry in the audit log.
	Backup bool `cbor:"14,keyasint,omitempty"`

	Found  *Founding              `cbor:"20,keyasint,omitzero"`
	Report *Heard[message.Report] `cbor:"21,keyasint,omitzero"`
	Log    *Heard[message.Log]    `cbor:"22,keyasint,omitzero"`
	Plea   *Heard[message.Plea]   `cbor:"23,keyasint,omitzero"`
	Answer *Heard[message.Answer] `cbor:"24,keyasint,omitzero"`
	// Again has the Plea answered although it was before.
	Again bool `cbor:"25,keyasint,omitempty"`
}

// Encode gives the command's form in the log.
func (c Command) Encode() []byte {
	if c.Format = firstFormat; c.Novelty() != "" {
		c.Format = secondFormat
	}
	return wire.Encode(c)
}

// Request identifies an operator's request across retries.
type Request struct {
	Key digest.Sum `cbor:"1,keyasint"`
	// Content tells a retry from another request under the same id.
	Content digest.Short `cbor:"2,keyasint"`
}

// NewRequest is zero if there is no id. Each caller has ids of its own.
func NewRequest(caller api.Caller, id string, content any) Request {
	if id == "" {
		return Request{}
	}
	return Request{Key: digest.Of(wire.Encode([]string{caller.Name, id})), Content: digest.Of(wire.Encode(content)).Short()}
}

type answer struct {
	Content digest.Short `cbor:"1,keyasint"`
	Result  Result       `cbor:"2,keyasint"`
}

// Answered returns the result that a request has had. Refusals are kept too, or
// a copy still under way could be saved after its caller was told otherwise.
func (l *Ledger) Answered(request Request) (Result, bool) {
	earlier, ok := get[answer](l.state, answerPrefix+request.Key.String())
	if ok && earlier.Content != request.Content {
		return Result{Refusal: api.Errorf(api.Conflict, "this request id was already used for a different request")}, true
	}
	return earlier.Result, ok
}

func (u *update) operate() Result {
	if earlier, ok := u.Answered(u.Request); ok {
		return earlier
	}
	result, entry := u.perform()
	if result.Refusal != nil {
		result.Number, entry.Refused = 0, result.Refusal.Message
	} else if u.Amend != nil {
		result.Amended = &u.Amend.Told
	}
	if u.Submit != nil || u.Steer != nil {
		entry.Generation = result.Number
	}
	entry.By = u.Caller.Name
	u.audit(entry)
	if !u.Request.Key.IsZero() {
		u.put(answerPrefix+u.Request.Key.String(), answer{u.Request.Content, result})
	}
	return result
}

func (u *update) perform() (Result, api.AuditEntry) {
	switch {
	case u.Submit != nil:
		submission := u.Submit.Submission
		clusters, _ := u.Targets(submission)
		detail := submission.EffectivePriority().String()
		if submission.Abandon {
			detail += ", waiving required generations"
		}
		return u.submit(), api.AuditEntry{Action: string(submission.Action), App: submission.App, Clusters: clusters, Detail: detail}
	case u.Steer != nil:
		entry := api.AuditEntry{Action: string(u.Steer.Verb), App: u.Steer.App, Clusters: u.Steer.Targets.Clusters}
		if u.Steer.Priority != nil {
			entry.Detail = u.Steer.Priority.String()
		}
		return u.steer(), entry
	case u.Carry != nil:
		return u.carry(), api.AuditEntry{Action: "export", Clusters: []string{u.Carry.Cluster}}
	case u.Issue != nil:
		return u.administer(u.issue), api.AuditEntry{Action: "create-token", Detail: u.Issue.Name + ": " + api.GrantText(u.Issue.Grants)}
	case u.Revoke != nil:
		return u.administer(u.revoke), api.AuditEntry{Action: "revoke-token", Detail: *u.Revoke}
	case u.Ask != nil:
		clusters, _ := u.fleet.Select(u.Ask.Targets)
		entry := api.AuditEntry{Action: u.Ask.Action, App: u.Ask.App, Clusters: clusters}
		if u.Ask.Machine != nil {
			entry.Detail = fmt.Sprintf("machine %d", *u.Ask.Machine)
		}
		return u.ask(), entry
	case u.Configure != nil:
		return u.administer(u.setSignOn), api.AuditEntry{Action: "set-sign-on", Detail: fmt.Sprintf("issuer %q, groups %v", u.Configure.Provider.Issuer, u.Configure.Groups)}
	case u.Open != nil:
		return u.openSession(), api.AuditEntry{Action: "sign-on", Detail: api.GrantText(u.Member(*u.Open).Grants)}
	case u.Backup:
		return Result{Refusal: u.Caller.CheckAdmin()}, api.AuditEntry{Action: "backup"}
	case u.Amend != nil:
		return u.administer(u.amend), api.AuditEntry{Action: "amend-fleet", Detail: u.Amend.Summary}
	}
	panic("ledger: an operator's command has no operation")
}

func (u *update) administer(operation func() *api.Error) Result {
	if refusal := u.Caller.CheckAdmin(); refusal != nil {
		return Result{Refusal: refusal}
	}
	return Result{Refusal: operation()}
}

func (u *update) record() {
	switch {
	case u.Found != nil:
		u.found()
	case u.Report != nil:
		u.report()
	case u.Log != nil:
		u.log()
	case u.Plea != nil:
		u.plea()
	case u.Answer != nil:
		u.reply()
	default:
		panic("ledger: a command has no operation")
	}
}

func (u *update) audit(entry api.AuditEntry) {
	u.meta.Audited++
	u.saveMeta()
	entry.Number, entry.Time = u.meta.Audited, api.Unix(u.Time)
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
