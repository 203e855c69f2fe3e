package ground

import (
	"encoding/binary"

	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
)

// A referral takes a command straight to the leader. Through the log it would cost a round trip more.
//
//	| number: 8 bytes, big-endian | command |
//
// The number is drawn at random, above any index of the log. One byte alone goes the other way, and is the leader's strain.
const (
	referralHeader = 8
	leastReferral  = 1 << 63
)

// refer needs no answer but the decision. If the session breaks, this replica loses its leader, and follow gives the command up.
func (d *decider) refer(leader int, command []byte, done func(ledger.Result, error)) {
	number := d.loop.Rand().Uint64() | leastReferral
	d.net.Send(lan.Replica(leader), lan.Referrals, append(binary.BigEndian.AppendUint64(nil, number), command...))
	d.await(number, done)
}

// referrals is the leader's end.
type referrals struct{ *decider }

func (referrals) Up(lan.Peer)   {}
func (referrals) Down(lan.Peer) {}

func (r referrals) Receive(_ lan.Peer, message []byte) {
	if len(message) == 1 && r.follow().Leader != r.place {
		r.gate.note(strain(message[0]))
	}
	if len(message) > referralHeader && r.follow().Leader == r.place {
		command := ledger.Undecided{Index: binary.BigEndian.Uint64(message), Command: message[referralHeader:]}
		r.enqueue(pending{Undecided: command, done: func(ledger.Result, error) {}})
	}
}
