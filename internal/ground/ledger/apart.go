package ledger

import (
	"lodestar/api"
	"lodestar/internal/protocol/wire"
)

// A release to all sites takes seconds to decide. So it is decided on a snapshot, off the loop, and made
// again if anything urgent has to go first. Its Base keeps it from counting for any other ledger than that one.

// IsWide reports whether an encoded command has more than some targets, and DecideApart can take it.
func IsWide(l *Ledger, data []byte, most int) bool {
	// A snapshot does not know of a suspension that the fleet has yet to record.
	if len(l.sites) <= most || l.lossy > l.fleet.Suspension.Epoch {
		return false
	}
	type submit struct {
		Submission api.Submission `cbor:"1,keyasint"`
	}
	command, _ := wire.DecodeOwn[struct { // Decide refuses one that is unreadable
		Request Request `cbor:"4,keyasint"`
		Submit  *submit `cbor:"5,keyasint"`
		Batch   struct {
			Submits []submit `cbor:"1,keyasint"`
		} `cbor:"290,keyasint"`
	}](data)
	// A client that has waited asks the other replicas too, and those only need the first one's answer.
	if _, answered := l.Answered(command.Request); answered {
		return false
	}
	submits := command.Batch.Submits
	if command.Submit != nil {
		submits = append(submits, *command.Submit)
	}
	for _, one := range submits {
		most -= CountTargets(l, one.Submission.Targets)
		if most < 0 {
			return true
		}
	}
	return false
}

// CountTargets is the most clusters that a submission with some targets can have.
func CountTargets(l *Ledger, targets api.Targets) int {
	if len(targets.Clusters) > 0 || l.fleet == nil {
		return len(targets.Clusters)
	}
	clusters, _ := l.fleet.Select(targets)
	return len(clusters)
}

// DecideApart is Decide for one command that IsWide. It takes a snapshot, and may run on any goroutine.
func DecideApart(snapshot *Ledger, undecided Undecided) (entries [][]byte, result Result) {
	command, err := wire.DecodeOwn[Command](undecided.Command)
	var submits []Submit
	switch _, answered := snapshot.Answered(command.Request); {
	case answered, command.Caller == nil:
	case command.Submit != nil:
		submits = []Submit{*command.Submit}
	case command.Batch != nil:
		submits = withRepeats(snapshot, *command.Caller, *command.Batch, command.Time).Submits
	}
	scratch := snapshot.scratch(submits)
	d, results := try(scratch, []decoded{{undecided.Index, command, err}})
	return d.entries(packsDecisions(snapshot.Format())), results[0]
}
