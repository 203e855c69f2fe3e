package order

import (
	"lodestar/internal/content/digest"
	"lodestar/internal/protocol/message"
)

// What a Slot's Replica is when the data is no replica's to use.
const (
	// SetAside data has been moved out of the app's directory.
	SetAside = -1
	// Stale data is still in it, but its replica has gone on elsewhere, or a person has discarded it.
	Stale = -2
)

// Doubt is what an agent finds amiss with an app's data directory.
type Doubt uint8

// The doubts. Their numbers are sent.
const (
	// Gone means that the directory which a replica used is missing, or that an empty one is in its place.
	Gone Doubt = iota + 1
	// Untagged files are of unknown age, and may be any replica's.
	Untagged
)

// HasData reports whether the app's directory may hold what an instance or a hook has written.
func (s *Slot) HasData() bool { return s.DataSince != 0 && s.Replica != SetAside }

// Owner is the replica whose data the machine has, if that is newer than a purge.
func (s *Slot) Owner(purge uint64) (replica int, known bool) {
	return s.Replica - 1, s.Replica > 0 && s.DataSince != 0 && s.DataSince >= purge
}

// Foreign reports whether the machine's data must be set aside before a replica starts there.
func (s *Slot) Foreign(replica int, purge uint64) bool {
	owner, known := s.Owner(purge)
	return known && owner != replica || s.Replica == Stale
}

// Vacant reports whether the machine holds nothing of the app.
func (s *Slot) Vacant() bool { return !s.HasData() && s.AtRest() }

// AtRest reports whether nothing of the app runs on the machine, or is about to.
func (s *Slot) AtRest() bool { return s.Version == 0 && !s.Busy && !s.Hook.State.Open() }

// MayBeRead reports whether a fetch may read the machine's data. What a purge has missed is as good as
// deleted. What is stale or untagged is read only from a machine that was named, as to decide about it.
func (s *Slot) MayBeRead(purge uint64, named bool) bool {
	if s.Doubt == Untagged {
		return named
	}
	return s.DataSince >= max(1, purge) && (named || s.Replica != Stale)
}

// Mileage says how much use a machine's data has had, so that an older copy of its disk can be told from a restart.
// It is a count, above some bits that differ between two agents which count on from the same copy. It is 0 if unknown.
type Mileage uint64

const mileageShift = 16

// Next is the mileage that an agent's incarnation gives the data after this one.
func (m Mileage) Next(incarnation uint64) Mileage {
	return (m>>mileageShift+1)<<mileageShift | Mileage(incarnation)%(1<<mileageShift)
}

// Misses reports whether data with this mileage has missed some use that it was once seen to have had.
func (m Mileage) Misses(seen Mileage) bool {
	return m != 0 && m != seen && m>>mileageShift <= seen>>mileageShift
}

// Copy is what a cluster has in the box from which a version is restored.
type Copy struct {
	// Crate has the newest file, or is zero. Taken is in Unix seconds.
	Crate digest.Sum `cbor:"1,keyasint,omitzero"`
	Taken int64      `cbor:"2,keyasint,omitempty"`
	// Sure is false while a computer that has not answered may have a newer one, and while there is a Doubt.
	Sure bool `cbor:"3,keyasint,omitempty"`
	// Doubt is why a person must decide on the restore. It concerns the files up to the message.Crate.Order Doubted.
	Doubt   message.DoubtKind `cbor:"471,keyasint,omitempty"`
	Doubted int64             `cbor:"472,keyasint,omitempty"`
	// Source comes with a Doubt. It is the last purge of the box's app, if any, for a file that a person puts in the box.
	Source uint64 `cbor:"1010,keyasint,omitempty"`
	// Absence is set if computers that are out of reach keep Sure false. It differs with those, and in each epoch.
	Absence uint64 `cbor:"-"`
}

// AwaitsPerson reports whether `data discard` would let a restore go on.
func (c Copy) AwaitsPerson() bool { return c.Doubt != 0 || c.Absence != 0 }

// Exists reports whether there is any file.
func (c Copy) Exists() bool { return !c.Crate.IsZero() }
