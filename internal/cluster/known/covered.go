package known

import (
	"slices"

	"lodestar/internal/protocol/spec"
)

// Covered has the times of a job's schedule that have had their runs. The last run alone cannot say which those are:
// a clock that goes back comes to them again, and one that was a year ahead has not run the year between.
type Covered struct {
	Schedule spec.Schedule `cbor:"1,keyasint"`
	// Stretches has the one with the latest run first, and zeros at the end.
	Stretches [4]Stretch `cbor:"2,keyasint"`
}

// Stretch is a time, in Unix seconds and with both its ends, in which a schedule was followed.
type Stretch struct {
	From int64 `cbor:"1,keyasint,omitempty"`
	To   int64 `cbor:"2,keyasint,omitempty"`
	// Seconded is set if another node's clock agreed with To.
	Seconded bool `cbor:"3,keyasint,omitempty"`
}

// At is the stretch that has a time, if any has.
func (c Covered) At(t int64) (Stretch, bool) {
	for _, s := range c.Stretches {
		if s.To != 0 && s.From <= t && t <= s.To {
			return s, true
		}
	}
	return Stretch{}, false
}

// Without forgets some stretches.
func (c Covered) Without(forget func(Stretch) bool) Covered {
	kept := Covered{Schedule: c.Schedule}
	copy(kept.Stretches[:], slices.DeleteFunc(c.Stretches[:], forget))
	return kept
}

// With adds a stretch, which takes in those that it touches. The one that has gone longest without a run makes room.
func (c Covered) With(added Stretch) Covered {
	others := c.Without(func(s Stretch) bool {
		touches := s.To != 0 && s.From <= added.To && added.From <= s.To
		if touches {
			added.From, added.To = min(added.From, s.From), max(added.To, s.To)
		}
		return touches
	})
	c.Stretches[0] = added
	copy(c.Stretches[1:], others.Stretches[:])
	return c
}
