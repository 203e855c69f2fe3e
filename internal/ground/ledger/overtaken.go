package ledger

import (
	"errors"

	"lodestar/api"
	"lodestar/internal/content/digest"
)

// A command is drawn up against the fleet as its proposer read it. These refuse
// one that a change of the fleet has overtaken on its way to the log.
var (
	errAmendmentOvertaken = api.Errorf(api.Conflict, "someone else changed the fleet meanwhile; look again, and repeat the change")
	errDeployOvertaken    = api.Errorf(api.Conflict, "the fleet changed during the deploy; repeat it")
)

// Overtaken reports whether a command was refused only because the fleet had changed since it was drawn up.
func Overtaken(err error) bool {
	refusal, ok := errors.AsType[*api.Error](err)
	return ok && (refusal.Message == errAmendmentOvertaken.Message || refusal.Message == errDeployOvertaken.Message)
}

// Redrafted identifies the attempt that follows an overtaken one. Every replica
// derives the same, and only from a refusal on record, so a request that is
// retried elsewhere still takes effect once.
func (r Request) Redrafted() Request {
	if !r.Key.IsZero() {
		r.Key = digest.Of(r.Key[:])
	}
	return r
}
