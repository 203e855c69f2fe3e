package message

import (
	"maps"
	"slices"
)

// Hold is one of the crew's, as the ground last heard of it.
type Hold struct {
	// App is empty for the hold on every app.
	App    string `cbor:"1,keyasint,omitempty"`
	Reason string `cbor:"2,keyasint"`
	// Seen is a change after which it was in force.
	Seen Change `cbor:"3,keyasint"`
}

// Held lists the holds, in order of app.
func (c Controls) Held() (held []Hold) {
	for _, app := range slices.Sorted(maps.Keys(c.Holds)) {
		held = append(held, Hold{App: app, Reason: c.Holds[app], Seen: c.Change})
	}
	return held
}
