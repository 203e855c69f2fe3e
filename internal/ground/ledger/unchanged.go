package ledger

import (
	"math"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/wire"
)

// Unchanged is the command which records that an amendment found nothing to change. It takes the form of
// one that was overtaken, whose answer every format keeps and none audits.
func Unchanged(caller api.Caller, request Request) Command {
	return Command{Caller: &caller, Request: request.unchanged(), Amend: &Amendment{Revision: math.MaxUint64}}
}

// ChangedNothing reports whether that was recorded of a request.
func (l *Ledger) ChangedNothing(request Request) bool {
	_, recorded := l.Answered(request.unchanged())
	return recorded
}

func (r Request) unchanged() Request {
	return Request{Key: digest.Of(wire.Encode([]any{"unchanged", r.Key, r.Content}))}
}
