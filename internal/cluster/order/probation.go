package order

import (
	"time"

	"lodestar/internal/protocol/rule"
)

// Watch asks a machine to tell of all that goes wrong with a settled version.
type Watch struct {
	// Rules are those whose terms it is to send, once in each Every.
	Rules []string      `cbor:"1,keyasint,omitempty"`
	Every time.Duration `cbor:"2,keyasint,omitempty"`
}

// MostExits fail a generation that is on probation, whichever machines they were on.
const MostExits = 3

// Incident is an exit that nobody ordered, or ill health that has lasted for rollout.deadline.
type Incident struct {
	// ID is drawn, so that every leader counts it as the same one.
	ID      uint64  `cbor:"1,keyasint"`
	Exit    bool    `cbor:"2,keyasint,omitempty"`
	Failure Failure `cbor:"3,keyasint"`
}

// Readings is one scrape of a watched instance.
type Readings struct {
	App string `cbor:"1,keyasint"`
	// Rules has a reading for each term of each of the Watch's rules, unless there is a Problem.
	Rules   [][]rule.Reading `cbor:"2,keyasint,omitempty"`
	Problem string           `cbor:"3,keyasint,omitempty"`
}
