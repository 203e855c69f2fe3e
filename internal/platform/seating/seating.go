// Package seating says which three of the ground's computers hold the places of its
// group, and where each computer is, and changes that while the group runs.
//
// The group and everything above it know three replicas, by place. To them, a computer
// that takes a place is that replica, back with an empty disk. Four rules make that safe:
//
//  1. The group's log decides each Seating, so they form one chain.
//  2. A computer tells a peer its Seating ahead of anything else, and the peer takes up the later one.
//     So nobody acts on a message without knowing all that its sender knew.
//  3. A place changes hands in two steps. After the first its holder stores no more entries, so the other
//     two alone commit the second. They then both have all that the holder helped to commit.
//  4. The new holder has a session with a peer only once both have synced the second step. Like
//     any replica it votes only after reading both peers, so an old disk always finds one that knows.
//
// There are at most four computers, so any earlier three include two of the present three.
// Computers that were replaced cannot form a group of their own, however old their disks.
//
// Everything here runs on the node's loop, except that a View may go anywhere.
package seating

import (
	"cmp"
	"slices"

	"lodestar/internal/platform/lan"
)

// Computers is how many a ground can have. They are numbered from 0, and one stands by.
const Computers = lan.GroundComputers

// Stamp orders Seatings. A reform may lose the end of the log, so its epoch passes any that the log had decided.
type Stamp struct {
	Epoch    uint64 `cbor:"1,keyasint,omitempty"`
	Revision uint64 `cbor:"2,keyasint,omitempty"`
}

// After reports whether s is the later.
func (s Stamp) After(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Revision, other.Revision)) > 0
}

// Seating is all that has changed since installation. In the zero value the
// first three computers hold the places, at the addresses in their configuration.
type Seating struct {
	Stamp Stamp              `cbor:"1,keyasint,omitzero"`
	Seats [lan.Replicas]seat `cbor:"2,keyasint"`
	Homes [Computers]home    `cbor:"3,keyasint"`
	// Handover is set between the two steps.
	Handover *handover `cbor:"4,keyasint,omitempty"`
	// Former is where the last computer to give up a place was.
	Former string `cbor:"5,keyasint,omitempty"`
}

// seat is a place's holder. It is zero until the place first changes hands.
type seat struct {
	Holder int   `cbor:"1,keyasint,omitempty"`
	Since  Stamp `cbor:"2,keyasint,omitzero"`
}

// home is where a computer has moved to, and from. Any other address in a configuration still
// counts, so that a ground can be moved, restored or reached through a proxy by editing that.
type home struct {
	At   string   `cbor:"1,keyasint,omitempty"`
	Left []string `cbor:"2,keyasint,omitempty"`
}

// handover gives a place to a computer, which may be another with its holder's number.
type handover struct {
	Place int  `cbor:"1,keyasint,omitempty"`
	To    int  `cbor:"2,keyasint,omitempty"`
	Home  home `cbor:"3,keyasint"`
}

func (h home) movedTo(address string, from ...string) home {
	left := slices.Compact(slices.Sorted(slices.Values(slices.Concat(h.Left, from))))
	return home{At: address, Left: slices.DeleteFunc(left, func(old string) bool { return old == "" || old == address })}
}

// Holder is the computer in a place.
func (s Seating) Holder(place int) int {
	if s.Seats[place].Since == (Stamp{}) {
		return place
	}
	return s.Seats[place].Holder
}

// Place is a computer's, and negative if it stands by.
func (s Seating) Place(number int) int {
	for place := range s.Seats {
		if s.Holder(place) == number {
			return place
		}
	}
	return -1
}

// Standby is the number that has no place. There need be no such computer.
func (s Seating) Standby() (number int) {
	for s.Place(number) >= 0 {
		number++
	}
	return number
}

// HasLeft reports whether the computer at an address has lost its number to another.
func (s Seating) HasLeft(number int, address string) bool {
	return slices.Contains(s.Homes[number].Left, address)
}

// Locate brings a list of the computers' addresses up to date. One that does not exist has none.
func (s Seating) Locate(listed []string) (addresses [Computers]string) {
	copy(addresses[:], listed)
	for number, address := range addresses {
		if address == "" || s.HasLeft(number, address) {
			addresses[number] = s.Homes[number].At
		}
	}
	return addresses
}

// next is the Seating after s, so far with no other change.
func (s Seating) next(epoch uint64) Seating {
	s.Stamp, s.Handover = Stamp{max(epoch, s.Stamp.Epoch), s.Stamp.Revision + 1}, nil
	return s
}

// handedOver is the second step.
func (s Seating) handedOver(former string) Seating {
	next := s.next(0)
	next.Seats[s.Handover.Place] = seat{Holder: s.Handover.To, Since: next.Stamp}
	next.Homes[s.Handover.To], next.Former = s.Handover.Home, former
	return next
}

// View is what one computer knows at a moment.
type View struct {
	Seating
	// Addresses are where it looks for each computer.
	Addresses [Computers]string
	// Reaches has the computers that it admits to a session.
	Reaches [Computers]bool
	// StandbyReady is set if the standby is in reach, and could take a place.
	StandbyReady bool
}

// Unchanged is the View of a ground that is as it was installed.
func Unchanged(addresses []string) View { return View{Addresses: Seating{}.Locate(addresses)} }

// Held lists the addresses of the places' holders, if they have any.
func (v View) Held() (addresses []string) {
	for place := range v.Seats {
		if address := v.Addresses[v.Holder(place)]; address != "" {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// HasStandby reports whether there is a fourth computer.
func (v View) HasStandby() bool { return v.Addresses[v.Standby()] != "" }
