package ledger

import (
	"github.com/fxamacker/cbor/v2"

	"lodestar/api"
	"lodestar/internal/protocol/wire"
)

// Lane is a queue of commands that wait for the leader. No answer has been given for any of them, so any order is right.
type Lane int

// The lanes, the most pressing first.
const (
	// UrgentLane has urgent submissions, and steering: a pause may be what stops a bad release.
	UrgentLane Lane = iota
	// PressingLane has the reports of sites with an urgent generation open. No command shows that by itself.
	PressingLane
	OperatorsLane
	// SitesLane has the reports, and whatever else has no caller.
	SitesLane
	Lanes
)

// LaneOf reads little of an encoded command.
func LaneOf(data []byte) Lane {
	command, _ := wire.DecodeOwn[struct { // Decide refuses one that is unreadable
		Caller cbor.RawMessage `cbor:"3,keyasint"`
		Submit *struct {
			Submission api.Submission `cbor:"1,keyasint"`
		} `cbor:"5,keyasint"`
		Steer cbor.RawMessage `cbor:"6,keyasint"`
		Batch struct {
			Urgent bool `cbor:"4,keyasint"`
		} `cbor:"290,keyasint"`
	}](data)
	switch {
	case command.Steer != nil, command.Batch.Urgent, command.Submit != nil && command.Submit.Submission.IsUrgent():
		return UrgentLane
	case command.Caller != nil:
		return OperatorsLane
	}
	return SitesLane
}

// HasUrgentOpen reports whether somebody waits to hear how an urgent generation has ended there.
func (s *Site) HasUrgentOpen() bool {
	for _, pair := range s.pairs {
		if newest := &pair.Steps[len(pair.Steps)-1]; newest.Priority == api.Urgent && !newest.Settled() {
			return true
		}
	}
	return false
}
