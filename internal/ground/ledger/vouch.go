package ledger

import (
	"math"

	"lodestar/api"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Vouching is the note of a new epoch of the ground.
type Vouching struct {
	By   string `cbor:"1,keyasint"`
	Time int64  `cbor:"2,keyasint"`
	// Suspend is set if revocations, or any other commands, may have been lost.
	Suspend bool `cbor:"46,keyasint,omitempty"`
	// Addresses are where the replicas listen.
	Addresses []string `cbor:"47,keyasint,omitempty"`
}

// MarshalCBOR puts a note that suspends in a list, which an older replica cannot read.
// It stops there, where it would otherwise go on taking the tokens.
func (v Vouching) MarshalCBOR() ([]byte, error) {
	type plain Vouching
	if v.Suspend {
		return wire.Encode([]plain{plain(v)}), nil
	}
	return wire.Encode(plain(v)), nil
}

func readVouching(note []byte) Vouching {
	if list, err := wire.DecodeOwn[[]Vouching](note); err == nil && len(list) == 1 {
		return list[0]
	}
	return read[Vouching](note)
}

// EpochAt is the least epoch, and so the least floor for numbers, of a vouching at a
// Unix time. A backup knows nothing of the jumps since it was taken. This grows by a
// whole jump each second, so it has passed them however many there were.
func EpochAt(now int64) uint64 {
	const latest = believable / 2 / generationJump // so that a clock that is far out uses up no numbers
	return uint64(min(max(now, 0), latest)) * generationJump
}

// NewEpoch implements replica.Machine. Generations and reports may be missing,
// so counters jump past any that a cluster may have seen, and status is unknown.
// No leader decides this, so its writes can change only with the format.
func (l *Ledger) NewEpoch(tx replica.Tx, epoch uint64, note []byte) {
	vouching := readVouching(note)
	u := &update{Ledger: l, tx: tx, Command: Command{Time: vouching.Time}}
	countDecision(tx)
	if vouching.Suspend {
		u.suspend(vouching.By)
	}
	// Epochs follow the clock, which keeps two restores of one backup apart.
	u.beginEpoch(max(epoch, u.meta.Reformed+1))
	u.meta.Outnumbered = 0
	if vouching.Suspend {
		l.lossy = u.meta.Reformed
	}
	if u.fleet != nil && u.fleet.IsHome(vouching.Addresses) {
		u.meta.AtHome = u.meta.Reformed
	}
	u.audit(api.AuditEntry{By: vouching.By, Action: "vouch"})
}

// VouchedAtHome reports whether the last vouching is known to have been no drill.
func (l *Ledger) VouchedAtHome() bool { return l.meta.AtHome == l.meta.Reformed }

// Suspension is the ground's doubt of its sites' and signers' keys, after a vouching that may have lost revocations.
type Suspension struct {
	// Epoch is the vouching's, and Since is in Unix seconds.
	Epoch uint64 `cbor:"1,keyasint"`
	Since int64  `cbor:"2,keyasint,omitempty"`
	Ended bool   `cbor:"3,keyasint,omitempty"`
	// Backdated is set if the clock was then behind the ledger's own entries.
	Backdated bool `cbor:"4,keyasint,omitempty"`
}

// IsAhead reports whether one of the last few entries of the audit log was made well after some time.
func (l *Ledger) IsAhead(now int64) bool {
	const entries, seconds = 10, 600
	read := 0
	for entry := range l.Audit("", math.MaxUint64) {
		read++
		if read > entries {
			break
		} else if entry.Time.Unix() > now+seconds {
			return true
		}
	}
	return false
}

// Restored reports whether the last vouching may have lost commands. No rule may use it, since only some replicas may know.
func (l *Ledger) Restored() bool {
	return l.meta.Reformed != 0 && (l.lossy == l.meta.Reformed || l.fleet.Suspension.Epoch == l.meta.Reformed)
}

// Holds reports whether the doubt lasts.
func (s Suspension) Holds() bool { return s.Epoch != 0 && !s.Ended }

// Suspension is the fleet's, or one with no Since that the leader has yet to record, as NewEpoch cannot.
func (l *Ledger) Suspension() Suspension {
	switch {
	case l.fleet == nil:
		return Suspension{}
	case l.lossy > l.fleet.Suspension.Epoch:
		return Suspension{Epoch: l.lossy}
	}
	return l.fleet.Suspension
}

func (u *update) beginEpoch(epoch uint64) {
	u.meta.Reformed, u.meta.RestoreBoundary = epoch, max(u.highestNumber()+generationJump, epoch)
	for _, site := range u.Sites() {
		u.forgetReports(site)
	}
}

func (u *update) forgetReports(site *Site) {
	site.Moment, site.Report, site.Stamp, site.Offers, site.Recovering = nil, keptAtVouch(site.Report), message.Stamp{}, nil, nil
	site.EpochRequests = nil // their answers are gone, so they must be answered again
	u.saveSite(site)
	for _, pair := range site.Pairs() {
		if pair.Shown != nil {
			pair.Shown, pair.ShownBefore = nil, pair.Shown.Status.Generation
		}
		pair.Unlisted = false
		u.savePair(pair)
	}
}
