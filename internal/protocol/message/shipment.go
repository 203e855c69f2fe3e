package message

import (
	"fmt"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/wire"
)

// Shipment lists every patch that one cluster still needs, for all its apps.
// A newer shipment recalls whatever it leaves out.
type Shipment struct {
	Jobs []Job `cbor:"1,keyasint,omitempty"`
	// Time is for a cluster that has asked for it.
	Time TimeAnswer `cbor:"2,keyasint,omitzero"`
	// Again has the patches that were recalled and are wanted again, each with the ground's stamp at that
	// moment. An inventory that has seen no later shipment may list pieces that the cluster has deleted since.
	Again map[digest.Short]Stamp `cbor:"190,keyasint,omitempty"`
	// FreeFor is the work that has a free route to the cluster, and so keeps off paid ones.
	FreeFor contact.Carries `cbor:"230,keyasint,omitempty"`
	// Ahead are the patches that it will probably need, which travel only in idle time. Each has just its
	// id and size, so the cluster can store its pieces but cannot read them. A job that is no Goal
	// has been stopped: its pieces stay where they are. Relays read these jobs, so they name no app.
	Ahead []Job `cbor:"320,keyasint,omitempty"`
}

// TimeAnswer says when the ground had an inventory that asked for the time.
type TimeAnswer struct {
	_ struct{} `cbor:",toarray"`
	// Incarnation and Asked are that inventory's.
	Incarnation uint32
	Asked       time.Duration
	// Heard is in Unix milliseconds.
	Heard int64
}

// Job is the patches that lead from releases the cluster holds to the release
// of one intent. It is of no use until all of them have arrived.
type Job struct {
	_        struct{} `cbor:",toarray"`
	App      string
	Team     string
	Priority Priority
	// Since is when the oldest intent that waits for the job was saved, in
	// Unix seconds. It only ranks jobs, so that none starves.
	Since int64
	// Waiting counts the intents that it settles.
	Waiting int
	// Goal is set if its result must run, rather than just being a step.
	Goal bool
	// Patches are in the order in which they apply.
	Patches []Patch
}

// Patch names what turns base releases, or nothing, into a target release.
type Patch struct {
	_ struct{} `cbor:",toarray"`
	// ID is PatchID of the patch's pieces.
	ID     digest.Sum
	Size   int64
	Target digest.Short
	// Bases must all be whole for the patch to apply. A patch that repairs
	// its target has none.
	Bases []digest.Short
	// Key is kept out of the array, which older relays would refuse if it grew.
	Key PatchKey `cbor:"-"`
	// Parts are those of a patch that is cut: see Carried. Its ID is then the last one's, and it has no Key.
	Parts []PatchPart `cbor:"-"`
	// More is set if the patch goes on in a further part, which may not be made yet.
	More bool `cbor:"-"`
}

type shipmentFields Shipment // without its methods

type wireShipment struct {
	shipmentFields
	Keys map[digest.Short]PatchKey `cbor:"21,keyasint,omitempty"`
	More []digest.Short            `cbor:"580,keyasint,omitempty"`
}

func (s Shipment) keys() map[digest.Short]PatchKey {
	keys := map[digest.Short]PatchKey{}
	for _, job := range s.Jobs {
		for _, patch := range job.Patches {
			if !patch.Key.IsZero() {
				keys[patch.ID.Short()] = patch.Key
			}
		}
	}
	return keys
}

// MarshalCBOR includes the patches' keys. Sign takes them out before it leaves the site.
func (s Shipment) MarshalCBOR() ([]byte, error) {
	return wire.Encode(wireShipment{shipmentFields(s), s.keys(), s.continued()}), nil
}

// UnmarshalCBOR reads what MarshalCBOR wrote.
func (s *Shipment) UnmarshalCBOR(data []byte) error {
	read, err := wire.Decode[wireShipment](data)
	*s = Shipment(read.shipmentFields)
	more := make(map[digest.Short]bool, len(read.More))
	for _, id := range read.More {
		more[id] = true
	}
	for _, job := range s.Jobs {
		for k, patch := range job.Patches {
			job.Patches[k].Key, job.Patches[k].More = read.Keys[patch.ID.Short()], more[patch.ID.Short()]
		}
	}
	return err
}

func (j Job) String() string { return fmt.Sprint(j.Priority, j.Patches) }

func (p Patch) String() string {
	return fmt.Sprintf("%v(%d B, %v to %v)", p.ID.Short(), p.Size, p.Bases, p.Target)
}
