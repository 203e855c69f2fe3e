package message

import "lodestar/internal/protocol/wire"

// Action is what a request asks for.
type Action uint8

// The actions. Their numbers are part of the wire format.
const (
	// ReadLogs asks for the end of an app's logs.
	ReadLogs Action = iota + 1
	// Restart replaces an app's instances, as a rollout would, with no hook.
	Restart
	// Drain moves a machine's instances away, except stateful ones.
	Drain
	// Retire gives a machine up, with its data and any hook that it was running.
	Retire
	// Enlist undoes Drain and Retire.
	Enlist
	// Fetch asks for a file of an app's data directory, from level 2.
	Fetch
	// Adopt has a stateful replica run on the data that a machine has now, from level 3.
	Adopt
	// Discard gives up a machine's data that is in doubt, from level 3.
	Discard
)

func (a Action) String() string {
	return name(a, "unknown", "logs", "restart", "drain", "retire", "enlist", "fetch", "adopt", "discard")
}

// The bytes of logs in one answer.
const (
	DefaultLogBudget = 4 << 10
	MaxLogBudget     = 32 << 10
)

// AnyMachine asks for the logs of all an app's machines.
const AnyMachine = -1

// Request is a one-off. Each has its own key, so none replaces another, and is
// posted until its Answer arrives.
type Request struct {
	// ID is above that of every earlier request to the cluster.
	ID     uint64 `cbor:"1,keyasint"`
	Action Action `cbor:"2,keyasint"`
	// App is for all but Drain, Retire and Enlist. Machine is for all but Restart.
	App     string `cbor:"3,keyasint,omitempty"`
	Machine int    `cbor:"4,keyasint,omitempty"`
	// Budget is shared by the machines' logs. 0 is DefaultLogBudget.
	Budget int `cbor:"5,keyasint,omitempty"`
	// Hook asks for the latest hook's log, and not the instances'.
	Hook bool `cbor:"6,keyasint,omitempty"`
	// Path is for Fetch.
	Path string `cbor:"95,keyasint,omitempty"`
	// Replica is for Adopt. Without it, the cluster must know which is meant.
	Replica *int `cbor:"141,keyasint,omitzero"`
	// Calendar and BreaksFreeze are for Restart, and are as in Intent.
	Calendar     *Calendar `cbor:"430,keyasint,omitzero"`
	BreaksFreeze bool      `cbor:"431,keyasint,omitempty"`
	// MayRun marks a Retire with no word that the machine is off. Its stateful replicas then move only once it has stopped them.
	MayRun bool `cbor:"620,keyasint,omitempty"`
	// Search is for ReadLogs, from level 4.
	Search *Search `cbor:"625,keyasint,omitzero"`
}

// Search chooses among a log's lines. From and To are in Unix seconds, and 0 sets no bound.
type Search struct {
	Pattern string `cbor:"1,keyasint,omitempty"`
	From    int64  `cbor:"2,keyasint,omitempty"`
	To      int64  `cbor:"3,keyasint,omitempty"`
}

// Answer says what came of a request. Each has its own key, and is posted until
// a Receipt lists its ID.
type Answer struct {
	ID uint64 `cbor:"1,keyasint"`
	// Time is when the cluster acted, in Unix seconds.
	Time int64 `cbor:"2,keyasint,omitempty"`
	// Problem says why the request was not carried out, or not in full.
	Problem string `cbor:"3,keyasint,omitempty"`
	Logs    []Log  `cbor:"4,keyasint,omitempty"`
	// File is set by the ground, once it has every Part.
	File *File `cbor:"95,keyasint,omitempty"`
	// Note says what the request has left, as it was meant to.
	Note string `cbor:"140,keyasint,omitempty"`
}

// MarshalCBOR writes the answer's wire form.
func (a Answer) MarshalCBOR() ([]byte, error) {
	type fields Answer // without this method
	a.Problem, a.Note = legible(a.Problem), legible(a.Note)
	return wire.Encode(fields(a)), nil
}
