package known

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/protocol/message"
)

// Probation is how far the watch over a generation that has settled has come.
type Probation struct {
	Generation uint64 `cbor:"1,keyasint"`
	Stage      Stage  `cbor:"2,keyasint,omitempty"`
	// Rebound is Begun.Rebound as this watch began. New files begin another.
	Rebound message.Change `cbor:"410,keyasint,omitzero"`
	// Served is the running time that leaders have counted in this stage, each on a clock that is never set.
	Served time.Duration `cbor:"3,keyasint,omitempty"`
	// Exits has the ID of each order.Incident that has counted as one in this stage.
	Exits []uint64 `cbor:"4,keyasint,omitempty"`
	// Longest is the longest that one instance has been seen healthy in this stage, until that is long enough.
	Longest time.Duration `cbor:"480,keyasint,omitempty"`
	// Lasting identifies the longest run that still goes on, and Lasted is its length. Compare ignores them.
	Lasting uint64        `cbor:"490,keyasint,omitempty"`
	Lasted  time.Duration `cbor:"493,keyasint,omitempty"`
	// Overtime is the running time beyond the probation in which it has waited for such an instance. It stays once it has Passed only if none came.
	Overtime time.Duration `cbor:"491,keyasint,omitempty"`
	// Instances is the most that have been seen at once. After a power cut, they return one by one.
	Instances int `cbor:"492,keyasint,omitempty"`
	// Blind is set if metrics went missing when Served had come this far.
	Blind bool `cbor:"481,keyasint,omitempty"`
	// Alike says how the last good version has failed too.
	Alike string `cbor:"5,keyasint,omitempty"`
}

// Stage is what a Probation is for.
type Stage uint8

// The stages. Their numbers are stored, and the higher one wins a merge.
const (
	// Trying is the probation itself.
	Trying Stage = iota
	Passed
	// Comparing follows a failure. The last good version is put to the same test, which reverts nothing.
	Comparing
	Compared
	// Vetting is a probation on behalf of new Files that the generation uses. It fails only those.
	Vetting
	Vetted
)

// Compare orders them, oldest first.
func (p Probation) Compare(o Probation) int {
	return cmp.Or(cmp.Compare(p.Generation, o.Generation), p.Rebound.Compare(o.Rebound), cmp.Compare(p.Stage, o.Stage), len(p.Exits)-len(o.Exits),
		cmp.Compare(p.Served, o.Served), slices.Compare(p.Exits, o.Exits), cmp.Compare(p.Alike, o.Alike), cmp.Compare(p.Longest, o.Longest),
		cmp.Compare(p.Overtime, o.Overtime), p.Instances-o.Instances, p.blindness()-o.blindness())
}

func (p Probation) blindness() int {
	if p.Blind {
		return 1
	}
	return 0
}
