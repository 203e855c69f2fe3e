package message

import "lodestar/internal/digest"

// Shipment lists every patch that one cluster still needs, for all its apps.
// A newer shipment recalls whatever it leaves out.
type Shipment struct {
	Jobs []Job `cbor:"1,keyasint,omitempty"`
}

// Job is the patches that lead from releases the cluster holds to the release
// of one intent. It is of no use until all of them have arrived.
type Job struct {
	_        struct{} `cbor:",toarray"`
	App      string
	Priority Priority
	// Since is when the oldest intent that waits for the job was saved, in
	// Unix seconds. It only ranks jobs, so that none starves.
	Since int64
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
}
