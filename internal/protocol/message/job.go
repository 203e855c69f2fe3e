package message

// Runs sums up a scheduled job's runs. It counts, so that a report which replaces
// another hides no failure. Times are Unix seconds, by the cluster's clock.
type Runs struct {
	// Count is how many have begun, and Failures how many of those did not succeed.
	Count    uint64 `cbor:"1,keyasint,omitempty"`
	Failures uint64 `cbor:"2,keyasint,omitempty"`
	// Last is when the latest began.
	Last  int64    `cbor:"3,keyasint,omitempty"`
	State RunState `cbor:"4,keyasint,omitempty"`
	// Failed is when the latest that did not succeed began, and Why says how it ended.
	Failed int64  `cbor:"5,keyasint,omitempty"`
	Why    string `cbor:"6,keyasint,omitempty"`
	// Failing is set from then until one succeeds.
	Failing bool `cbor:"7,keyasint,omitempty"`
}

// RunState is how far a run has come.
type RunState uint8

// The states. Their numbers are part of the wire format, and the higher one wins a merge.
const (
	RunOpen RunState = iota + 1
	// RunDeclined never started, and is tried again.
	RunDeclined
	RunUnknown
	RunSucceeded
	RunFailed
)

func (s RunState) String() string {
	return name(s, "none", "running", "starting", "unknown", "succeeded", "failed")
}
