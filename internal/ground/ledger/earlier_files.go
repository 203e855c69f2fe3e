package ledger

import (
	"slices"

	"lodestar/api"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// giveEarlierFiles sets each message.Floor.Prior, within some bytes. Code that was rolled back alone runs on the Files of its own commit.
func giveEarlierFiles(l *Ledger, site *Site, floors []message.Floor, room int) {
	for _, user := range floors {
		if user.Good == nil {
			continue
		}
		for _, name := range user.Good.Spec.Uses {
			suits := func(files *message.Intent) bool {
				goes, said := spec.GoTogether(user.App, user.Good.Spec.Stamp, name, files.Spec.Stamp)
				return goes || !said
			}
			at := slices.IndexFunc(floors, func(floor message.Floor) bool { return floor.App == name })
			if at < 0 || floors[at].Good == nil || floors[at].Prior != nil || suits(floors[at].Good) {
				continue
			}
			prior := earlierFiles(l, site.pairs[name], floors[at].Good.Generation, suits)
			if size := len(wire.Encode(prior)); prior != nil && size <= room {
				floors[at].Prior, room = prior, room-size
			}
		}
	}
}

// earlierFiles is the newest deploy below a generation that suits some code, and whose release the cluster may have had. It may be nil.
func earlierFiles(l *Ledger, pair *Pair, below uint64, suits func(*message.Intent) bool) *message.Intent {
	for step := range l.past(pair) {
		failed := step.Outcome.State == message.Failed && step.Outcome.Why() != message.WithGroup
		if _, held := pair.Holding(step.Release); step.Generation >= below || step.Action != api.Deploy || failed || !held {
			continue
		}
		if files := (&message.Intent{Generation: step.Generation, Release: step.Release, Spec: l.Intent(pair, step).Spec}); suits(files) {
			return files
		}
	}
	return nil
}
