package known

import (
	"cmp"
	"slices"

	"lodestar/internal/platform/lan"
)

// Roster names the keepers: the nodes whose disks hold the values.
type Roster struct {
	// Number orders rosters, and ID, which is random, those of one number.
	Number uint64 `cbor:"1,keyasint"`
	ID     uint64 `cbor:"2,keyasint,omitempty"`
	// Done is set once every value has been recorded under this roster and all
	// before it, which then no longer count.
	Done        bool  `cbor:"3,keyasint,omitempty"`
	Controllers []int `cbor:"4,keyasint,omitempty"`
	Machines    []int `cbor:"5,keyasint,omitempty"`
}

// Compare orders rosters, oldest first.
func (r Roster) Compare(other Roster) int {
	return cmp.Or(cmp.Compare(r.Number, other.Number), cmp.Compare(r.ID, other.ID))
}

// Members lists the keepers, controllers first.
func (r Roster) Members() []lan.Peer {
	members := make([]lan.Peer, 0, len(r.Controllers)+len(r.Machines))
	for _, index := range r.Controllers {
		members = append(members, lan.Replica(index))
	}
	for _, index := range r.Machines {
		members = append(members, lan.Machine(index))
	}
	return members
}

// Has reports whether a node is one of the keepers.
func (r Roster) Has(node lan.Peer) bool {
	if node.Machine {
		return slices.Contains(r.Machines, node.Index)
	}
	return slices.Contains(r.Controllers, node.Index)
}

func (r Roster) size() int { return len(r.Controllers) + len(r.Machines) }

// WriteQuorum is how many keepers must hold a record. Any two quorums share two
// keepers, so one is left if the other loses its disk.
func (r Roster) WriteQuorum() int { return min(r.size(), (r.size()+3)/2) }

// Losses is how many of the keepers' disks may be old copies at once.
func (r Roster) Losses() int {
	if r.size() >= 7 {
		return 3
	}
	return min(2, r.WriteQuorum()-1)
}

// Trust is how far a node can trust its own disk.
type Trust uint8

// The degrees of trust. Their numbers are sent.
const (
	// Empty has been wiped or damaged, or is new, and has not caught up since.
	Empty Trust = iota
	// Unsure has not caught up since it started. Its disk may be an old copy.
	Unsure
	// Sure holds all that it has ever said that it stored.
	Sure
)

// Answer is a keeper's answer to an asking.
type Answer struct {
	Trust Trust
	// Stored is false if its disk has yet to take what it was told.
	Stored bool
	// Hosted is set by a machine whose agent runs in the controller of its number, on one disk.
	Hosted bool
}

// Tally counts one roster's answers.
type Tally struct {
	roster                        Roster
	silent, unsure, empty, stored int
	// twins counts the unsure machines that share a disk with a controller of the roster.
	twins int
}

// Count asks for each keeper's answer, if it gave one.
func (r Roster) Count(answer func(lan.Peer) (Answer, bool)) Tally {
	t := Tally{roster: r}
	for _, member := range r.Members() {
		a, ok := answer(member)
		t.silent += oneIf(!ok)
		t.unsure += oneIf(ok && a.Trust != Sure)
		t.empty += oneIf(ok && a.Trust == Empty)
		t.twins += oneIf(ok && a.Trust != Sure && a.Hosted && r.Has(lan.Replica(member.Index)))
		t.stored += oneIf(ok && a.Stored)
	}
	return t
}

// Looked is the read quorum: no record can lie wholly on keepers that are silent
// or may have forgotten it. An old disk may be that of two keepers.
func (t Tally) Looked() bool {
	losses := t.roster.Losses()
	old := min(t.unsure, losses+min(t.twins, losses), t.roster.WriteQuorum()-1)
	return t.silent+max(t.empty, old) < t.roster.WriteQuorum()
}

// Stored is the write quorum.
func (t Tally) Stored() bool { return t.stored >= t.roster.WriteQuorum() }
