// Package lend has a site's machines decode the units of a controller's patches.
//
// A controller's Pool sends a unit with the old bytes that it draws on, and gets the new bytes back. A machine's
// Lender needs no key, patch or release for that, and keeps nothing. It is trusted with nothing but those
// bytes. A unit that fails its checksum goes elsewhere, and if a release has the wrong hash,
// its patch is applied again without those machines. See journal/lending.md.
package lend

import "time"

// Path is where an agent serves its Lender. A GET gives its offer, and a POST takes a patch.Errand's request.
const Path = "/content/v1/units"

// The reply to a POST is any number of working, and then either answered and the answer, or nothing more.
const working, answered = 0, 1

// beat is how often a machine says that it is working. Times are by the wall clock, as all on a LAN are.
const beat = 500 * time.Millisecond

// offer is what a machine has to lend.
type offer struct {
	Labels map[string]string `cbor:"1,keyasint,omitempty"`
	Cores  int               `cbor:"2,keyasint"`
	Memory int64             `cbor:"3,keyasint"`
	// Format is the newest patch.Version that it reads.
	Format uint8 `cbor:"4,keyasint"`
}

// load is the errands that a computer has.
type load struct {
	lanes  int
	memory int64
}

func (l *load) add(other load, sign int) {
	l.lanes, l.memory = l.lanes+sign*other.lanes, l.memory+int64(sign)*other.memory
}

// takes reports whether a computer with this load has room for more. An idle one takes more lanes than it has cores.
func (l load) takes(more load, cores int, memory int64) bool {
	return (l.lanes == 0 || l.lanes+more.lanes <= cores) && l.memory+more.memory <= memory
}
