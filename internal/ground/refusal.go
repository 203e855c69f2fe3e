package ground

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
)

// repeatWithin is the wall time in which the same refusal is audited once, so
// that retries and polls do not fill the log.
const repeatWithin = time.Minute

// Audited is the error for a refusal that the ledger made, and so has on record.
type Audited struct{ Refusal *api.Error }

func (a Audited) Error() string { return a.Refusal.Error() }
func (a Audited) Unwrap() error { return a.Refusal }

// Attempt is what a refused request was for.
type Attempt struct {
	Action, App, RequestID string
	Targets                api.Targets
	// Steering, if it has no targets, is for all of its generation's.
	Steering   bool
	Generation uint64
	// Undoes is the change that a rollback is of, if any.
	Undoes uint64
	// Detail is what else the request named, such as a machine.
	Detail string
}

// AuditRefusal records a refusal that was made outside the ledger.
func (g *Ground) AuditRefusal(caller api.Caller, attempt Attempt, refusal *api.Error, done func(error)) {
	if !g.Serving() {
		g.loop.Post(func() { done(api.Errorf(api.Unavailable, "the ground's group is not running")) })
		return
	}
	period := g.config.Node.Now().Truncate(loop.Wall(g.loop, repeatWithin)).Unix()
	// No operator's request id can be this, since it is not text.
	request := ledger.NewRequest(caller, fmt.Sprintf("\xff%d %#v %q", period, attempt, refusal.Message), nil)
	if _, repeated := g.ledger.Answered(request); repeated {
		g.loop.Post(func() { done(nil) })
		return
	}
	if attempt.Undoes != 0 {
		member := g.memberRefused(caller, attempt.Undoes)
		attempt.App, attempt.Generation = member.App, member.Generation
	}
	var clusters []string
	if !attempt.Targets.IsZero() && g.ledger.Fleet() != nil {
		clusters, _ = g.ledger.Fleet().SelectFor(attempt.App, attempt.Targets) // the refusal may be that there are none
	} else if attempt.Steering || attempt.Generation != 0 {
		clusters = g.ledger.ClustersOf(attempt.App, attempt.Generation)
	}
	if attempt.Detail != "" {
		refusal = api.Errorf(refusal.Kind, "%s: %s", attempt.Detail, refusal.Message)
	}
	g.propose(ledger.Refusal(caller, request, attempt.Action, attempt.App, clusters, refusal), func(_ uint64, err error) {
		if _, recorded := errors.AsType[Audited](err); recorded {
			err = nil
		}
		done(err)
	})
}

// closeRequest goes before an error that this replica has come to by itself. A client that waits asks the other replicas
// too, and one of those may be saving the same request. So a refusal is put in the log, and done is told whichever came first.
func closeRequest(g *Ground, caller api.Caller, request ledger.Request, failure error, done func(uint64, error)) {
	_, recorded := errors.AsType[Audited](failure)
	final := slices.Contains([]api.Kind{api.Invalid, api.NotFound, api.Forbidden, api.OverQuota, api.Conflict}, api.KindOf(failure))
	if recorded || !final || request.Key.IsZero() {
		done(0, failure)
		return
	}
	refusal := api.Errorf(api.KindOf(failure), "%v", failure)
	g.propose(ledger.Closing(caller, request, refusal), func(number uint64, err error) {
		if first, ok := errors.AsType[Audited](err); ok && *first.Refusal == *refusal {
			err = failure // which has yet to be audited
		}
		done(number, err)
	})
}

// memberRefused is the member of a change under which its refused undo is audited: the first that the caller may not deploy, or else the last.
func (g *Ground) memberRefused(caller api.Caller, change uint64) (member ledger.Rollout) {
	record, _ := g.ledger.SavedBatch(change)
	for _, member = range record.Members {
		if !caller.May(api.Deployer, member.App, "") {
			break
		}
	}
	return member
}
