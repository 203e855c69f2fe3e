package agent

import (
	"bytes"
	"slices"

	"lodestar/internal/cluster/order"
)

// FailureKeeper is a runtime that keeps what a failed start printed while the next one runs.
type FailureKeeper interface {
	Runtime
	// TailOfFailure is Tail for the start before the latest. It is empty unless that one failed.
	TailOfFailure(app string, hook bool, limit int, done func(tail []byte, dropped int64))
}

const afterFailure = "\nlodestar: the start above failed, and the latest follows\n"

// tailWithFailure reads the end of an app's latest log. What that leaves of the limit
// goes to the last words of the start before, if that failed.
func tailWithFailure(runtime Runtime, read order.Read, done func(text []byte, dropped int64)) {
	runtime.Tail(read.App, read.Hook, read.Limit, func(latest []byte, dropped int64) {
		keeper, keeps := as[FailureKeeper](runtime)
		room := read.Limit - len(latest) - len(afterFailure)
		if !keeps || dropped > 0 || room <= 0 {
			done(latest, dropped)
			return
		}
		keeper.TailOfFailure(read.App, read.Hook, room, func(failed []byte, dropped int64) {
			if len(failed) > 0 {
				latest = slices.Concat(bytes.TrimSuffix(failed, []byte("\n")), []byte(afterFailure), latest)
			}
			done(latest, dropped)
		})
	})
}
