package ledger

import (
	"cmp"
	"fmt"
	"strings"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Command is one entry of the ground's log. It has exactly one operation.
type Command struct {
	Format Format `cbor:"1,keyasint"`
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
	// SuspendedClient is a remark beside Configure, as in signOnRecord.
	SuspendedClient string `cbor:"46,keyasint,omitempty"`
	// Backup only leaves its entry in the audit log.
	Backup bool            `cbor:"14,keyasint,omitempty"`
	Resume *api.Resumption `cbor:"40,keyasint,omitzero"`
	Claims *api.Claims     `cbor:"85,keyasint,omitzero"`
	Batch  *Batch          `cbor:"290,keyasint,omitzero"`
	Freeze *api.Freezing   `cbor:"430,keyasint,omitzero"`

	SendingAhead *SendingAhead `cbor:"590,keyasint,omitempty"`
	// Filing is an operator's if it has a Caller.
	Filing *Filing `cbor:"610,keyasint,omitempty"`

	Found        *Founding                    `cbor:"20,keyasint,omitzero"`
	Report       *Heard[message.Report]       `cbor:"21,keyasint,omitzero"`
	Log          *Heard[message.Log]          `cbor:"22,keyasint,omitzero"`
	EpochRequest *Heard[message.EpochRequest] `cbor:"23,keyasint,omitzero"`
	Answer       *Heard[message.Answer]       `cbor:"24,keyasint,omitzero"`
	// Part is one of a decision.
	Part *Part `cbor:"191,keyasint,omitempty"`
	// Migrate is the Digest of the replica that led when a ledger below level 3 was opened.
	Migrate *digest.Short `cbor:"190,keyasint,omitempty"`
	// Again has the EpochRequest answered although it was before.
	Again bool `cbor:"25,keyasint,omitempty"`

	// Alerting is an operator's if it has a Caller.
	Alerting *Alerting `cbor:"60,keyasint,omitzero"`
	// Fetched is the ground's own answer to a fetch.
	Fetched *Heard[message.Answer] `cbor:"95,keyasint,omitempty"`
	Expire  *Expiring              `cbor:"370,keyasint,omitempty"`
	// BackedUp names a token that has finished a backup.
	BackedUp string `cbor:"310,keyasint,omitempty"`
	// Discard is the ID of a fetch.
	Discard *uint64 `cbor:"96,keyasint,omitempty"`
	// Crate is one that has come from an outbox. Unbox discards some.
	Crate *Heard[Crate]      `cbor:"390,keyasint,omitempty"`
	Unbox *api.OutboxDiscard `cbor:"391,keyasint,omitempty"`
	// Guard is from BehindStanding.
	Guard []Rollout `cbor:"580,keyasint,omitempty"`

	// Pressing is set by the leader on a report of its own that goes in the PressingLane.
	Pressing bool `cbor:"-"`
}

// Encode gives the command's form in the log.
func (c Command) Encode() []byte {
	c.Format = c.Needs().Format
	return wire.Encode(c)
}

// Refusal is the command that audits what an operator was refused outside the
// ledger. It takes the form of a submission, which every format can record.
func Refusal(caller api.Caller, request Request, action, app string, clusters []string, refusal *api.Error) Command {
	targets := api.Targets{Clusters: clusters}
	if len(clusters) == 0 {
		targets.Labels = map[string]string{"": ""} // which no cluster has
	}
	submission := api.Submission{Action: api.Action(action), App: api.Excerpt(app), Targets: targets}
	refusal = api.Errorf(refusal.Kind, "%s", api.Excerpt(refusal.Message))
	return Command{Caller: &api.Caller{Name: caller.Name}, Request: request, Submit: &Submit{Submission: submission, Refused: refusal}}
}

// Closing is the command that keeps any copy of a request from taking effect after its refusal. It is not audited.
func Closing(caller api.Caller, request Request, refusal *api.Error) Command {
	command := Refusal(caller, request, "", "", nil, refusal)
	command.Submit.Refused, command.Submit.Closes = refusal, true
	return command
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
	} else if u.Filing != nil {
		result.Amended = &u.Filing.Told
	}
	if u.Submit != nil || u.Steer != nil {
		entry.Generation = result.Number
	}
	entry.By = u.Caller.Name
	// The proposer drafts an overtaken command again, and the operator is told only of that.
	overtaken, closes := result.Refusal != nil && Overtaken(result.Refusal), u.Submit != nil && u.Submit.Closes
	if !overtaken && !closes {
		u.audit(entry)
	}
	if result.Refusal == nil {
		u.followUp(result.Number)
	}
	if !u.Request.Key.IsZero() {
		u.put(answerPrefix+u.Request.Key.String(), answer{u.Request.Content, result, u.Request.Given})
	}
	return result
}

// followUp saves what must come after the generation or the change that a command has saved.
func (u *update) followUp(number uint64) {
	switch {
	case u.Submit != nil && u.Submit.Submission.Action == api.Cancel:
		u.pruneAgain(Rollout{u.Submit.Submission.App, number})
	case u.Batch != nil && u.Batch.Undoes != 0:
		undo, _ := u.SavedBatch(number)
		for _, member := range undo.Members {
			u.pruneAgain(member)
		}
		u.waiveUndoneJobs(undo)
	}
}

func (u *update) perform() (Result, api.AuditEntry) {
	switch {
	case u.Submit != nil:
		entry := u.entryOf(*u.Submit)
		u.trimClaims(entry.App, 0) // a staged removal may have come due
		numbers, refusal := u.submit([]Submit{*u.Submit}, nil)
		if refusal != nil && u.Submit.Submission.Purge {
			entry.Detail += ", deleting its data"
		}
		return Result{Number: cmp.Or(numbers...), Refusal: refusal}, entry
	case u.Batch != nil:
		return u.saveBatch()
	case u.Steer != nil:
		entry := api.AuditEntry{Action: string(u.Steer.Verb), App: u.Steer.App, Clusters: u.Steer.Targets.Clusters}
		if u.Steer.Priority != nil {
			entry.Detail = u.Steer.Priority.String()
		}
		number, wave := nextWave(u.Ledger, *u.Steer)
		result := u.steer()
		if result.Refusal != nil && u.Steer.Targets.IsZero() {
			entry.Clusters = u.ClustersOf(u.Steer.App, u.Steer.Generation)
		} else if result.Refusal == nil && u.Steer.Verb == api.NextWave {
			entry.Clusters, entry.Detail = wave, fmt.Sprint("wave ", number)
		}
		return result, entry
	case u.Freeze != nil:
		return u.freeze()
	case u.SendingAhead != nil:
		return sendAhead(u)
	case u.Filing != nil:
		return u.administer(func() *api.Error { return fileRolls(u, *u.Filing) }), api.AuditEntry{Action: "amend-fleet", Detail: u.Filing.Summary}
	case u.Carry != nil:
		return u.carry(), api.AuditEntry{Action: "export", Clusters: []string{u.Carry.Cluster}}
	case u.Issue != nil:
		return u.administer(u.issue), api.AuditEntry{Action: "create-token", Detail: u.Issue.Name + ": " + api.GrantText(u.Issue.Grants)}
	case u.Revoke != nil:
		return u.administer(u.revoke), api.AuditEntry{Action: "revoke-token", Detail: *u.Revoke}
	case u.Resume != nil:
		return u.administer(u.resume), api.AuditEntry{Action: "resume-token", Detail: cmp.Or(strings.Join(u.Resume.Names, ", "), "all")}
	case u.Ask != nil:
		clusters, _ := u.fleet.Select(u.Ask.Targets)
		entry := api.AuditEntry{Action: u.Ask.Action, App: u.Ask.App, Clusters: clusters}
		if u.Ask.Machine != nil {
			entry.Detail = fmt.Sprintf("machine %d", *u.Ask.Machine)
		}
		if u.Ask.Path != "" {
			entry.Detail = strings.TrimSpace(fmt.Sprintf("%q %s", u.Ask.Path, entry.Detail))
		}
		if u.Ask.BreakFreeze {
			entry.Detail = "breaking any freeze"
		}
		return u.ask(), entry
	case u.Discard != nil:
		return u.discardFiles()
	case u.Unbox != nil:
		return u.discardCrates()
	case u.Configure != nil:
		return u.administer(u.setSignOn), api.AuditEntry{Action: "set-sign-on", Detail: fmt.Sprintf("issuer %q, groups %v", u.Configure.Provider.Issuer, u.Configure.Groups)}
	case u.Open != nil:
		return u.openSession(), api.AuditEntry{Action: "sign-on", Detail: u.Open.describe(u.Member(*u.Open).Grants)}
	case u.Alerting != nil:
		return u.changeWebhooks()
	case u.Command.Claims != nil:
		return u.claim()
	case u.Backup:
		return Result{Refusal: u.Caller.CheckBackup()}, api.AuditEntry{Action: "backup"}
	case u.Amend != nil:
		return u.administer(u.amend), api.AuditEntry{Action: "amend-fleet", Detail: u.Amend.Summary}
	}
	return Result{Refusal: api.Errorf(api.Invalid, "the request has no operation")}, api.AuditEntry{}
}

// ClustersOf lists a generation's, or for 0 those of the app's latest.
func (l *Ledger) ClustersOf(app string, number uint64) []string {
	generation, _ := l.Generation(app, cmp.Or(number, l.Latest(app)))
	return generation.Clusters
}

func (l *Ledger) entryOf(submit Submit) api.AuditEntry {
	submission := submit.Submission
	clusters, _ := l.Targets(submission)
	if submission.Action == api.DryRunAction { // its app may be new
		clusters = submission.Targets.Clusters
	}
	detail := submission.EffectivePriority().String()
	if submission.Hotfix != nil {
		detail += ", with a hotfix"
	}
	if submission.Abandon {
		detail += ", waiving required generations"
	}
	if submission.BreakFreeze {
		detail += ", breaking any freeze"
	}
	if submit.SignedBy != "" {
		detail += ", signed by " + submit.SignedBy
	}
	return api.AuditEntry{Action: string(submission.Action), App: submission.App, Clusters: clusters, Detail: detail}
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
	case u.Migrate != nil:
		u.migrate()
	case u.Report != nil:
		u.report()
	case u.Log != nil:
		u.log()
	case u.EpochRequest != nil:
		u.epochRequest()
	case u.Fetched != nil:
		u.takeFile()
	case u.Crate != nil:
		u.takeCrate()
	case u.Answer != nil:
		u.reply()
	case u.Alerting != nil:
		u.noteAlerts()
	case u.BackedUp != "":
		u.noteBackup()
	case u.Expire != nil:
		u.expire()
	case u.Guard != nil:
		for _, rollout := range u.Guard {
			u.guardRollout(rollout)
		}
	}
}
