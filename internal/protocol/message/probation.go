package message

import (
	"fmt"
	"time"
)

// Probation is how far a generation that runs has come towards being the last good one.
type Probation struct {
	// Left is the running time that it still needs, in seconds. It is at least 1 until the probation is over.
	Left int64 `cbor:"1,keyasint,omitempty"`
	// Ends is when that will have passed, in Unix seconds, or 0 while it Waits.
	Ends int64 `cbor:"5,keyasint,omitempty"`
	// Fallback is the deploy that a failure would return to, or 0.
	Fallback uint64 `cbor:"2,keyasint,omitempty"`
	// Waits says why its time stands still, or why it has not ended although its time has.
	Waits string `cbor:"3,keyasint,omitempty"`
	// Blind is set if that is for want of metrics.
	Blind bool `cbor:"4,keyasint,omitempty"`
}

// Open reports whether there is a probation.
func (p Probation) Open() bool { return p.Left > 0 }

// String is for the crew, and is empty unless it is Open.
func (p Probation) String() string {
	switch {
	case !p.Open():
		return ""
	case p.Waits != "":
		return "on probation, which waits: " + p.Waits
	}
	return fmt.Sprint("on probation for ", time.Duration(p.Left)*time.Second, " more")
}
