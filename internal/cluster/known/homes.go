package known

import (
	"cmp"
	"slices"

	"lodestar/internal/cluster/order"
	"lodestar/internal/protocol/spec"
)

// NoHome stands for the home of a replica that has none, below one that has. No machine
// has that number, so it reads like a home that has left the cluster.
const NoHome = spec.MaxMachines

// Homes holds the machine of each stateful replica.
type Homes struct {
	// Declared repeats the value's, for release 2.0, which orders homes by it.
	Declared uint64 `cbor:"3,keyasint,omitempty"`
	// Epoch, and then Revision, order the changes.
	Epoch    uint64 `cbor:"4,keyasint,omitempty"`
	Revision uint64 `cbor:"1,keyasint"`
	Machines []int  `cbor:"2,keyasint,omitempty"`
	// Written has, for each replica that has been seen with data at its home, the generation that first wrote that.
	Written []uint64 `cbor:"5,keyasint,omitempty"`
	// Mileage has the last that was seen of each of those.
	Mileage []order.Mileage `cbor:"401,keyasint,omitempty"`
	// Forgotten is the newest generation that may have had homes which are still to be found.
	Forgotten uint64 `cbor:"6,keyasint,omitempty"`
	// Sought is how many homes those are, if a keeper still knew.
	Sought int `cbor:"7,keyasint,omitempty"`
	// Left lists the machines whose data a stopped replica may have left, and that were still undecided when that search ended.
	Left []int `cbor:"400,keyasint,omitempty"`
	// Disks is the most disks of its own on which any replica's data has been seen. It outlasts the homes.
	Disks  int    `cbor:"470,keyasint,omitempty"`
	Waiver Waiver `cbor:"473,keyasint,omitzero"`
}

// Waiver is a person's word that the restores which were waiting may go on. It covers no later one.
type Waiver struct {
	// Machines are the homes that waited, and still have no data. From is their spec.Restore.From.
	Machines []int  `cbor:"1,keyasint,omitempty"`
	From     string `cbor:"2,keyasint,omitempty"`
	// Doubted and Absence are those of the order.Copy for which they waited.
	Doubted int64  `cbor:"3,keyasint,omitempty"`
	Absence uint64 `cbor:"4,keyasint,omitempty"`
}

// For is zero unless the waiver covers a machine's restore from a box.
func (w Waiver) For(machine int, from string) Waiver {
	if w.From != from || !slices.Contains(w.Machines, machine) {
		return Waiver{}
	}
	return w
}

// Without returns the waiver of the other machines, which is zero if there is none.
func (w Waiver) Without(ends func(machine int) bool) Waiver {
	w.Machines = slices.DeleteFunc(slices.Clone(w.Machines), ends)
	if len(w.Machines) == 0 {
		return Waiver{}
	}
	return w
}

func (w Waiver) compare(o Waiver) int {
	return cmp.Or(slices.Compare(w.Machines, o.Machines), cmp.Compare(w.From, o.From), cmp.Compare(w.Doubted, o.Doubted), cmp.Compare(w.Absence, o.Absence))
}

// Of is a replica's home, or NoHome.
func (h Homes) Of(replica int) int {
	if replica >= len(h.Machines) {
		return NoHome
	}
	return h.Machines[replica]
}

// HadData reports whether a replica has had data at its home since a purge.
func (h Homes) HadData(replica int, purge uint64) bool {
	return replica < len(h.Written) && h.Written[replica] >= max(1, purge)
}

// MileageOf is the last that was seen of a replica's data since a purge, or 0.
func (h Homes) MileageOf(replica int, purge uint64) order.Mileage {
	if replica >= len(h.Mileage) || !h.HadData(replica, purge) {
		return 0
	}
	return h.Mileage[replica]
}

// Revise returns the homes that follow these at a site. A replica that has moved has written nothing yet.
func (h Homes) Revise(site Site, machines []int) Homes {
	next := h.Moved(machines)
	next.Declared, next.Epoch, next.Revision = max(h.Declared, site.Declared), max(h.Epoch, site.Log.Epoch), h.Revision+1
	return next
}

// Moved returns a copy with other machines, whose Written and Mileage may be edited.
func (h Homes) Moved(machines []int) Homes {
	written, mileage := make([]uint64, len(machines)), make([]order.Mileage, len(machines))
	for replica, machine := range machines {
		if h.HadData(replica, 0) && h.Of(replica) == machine {
			written[replica], mileage[replica] = h.Written[replica], h.MileageOf(replica, 0)
		}
	}
	h.Machines, h.Written, h.Mileage = machines, written, mileage
	h.Left = slices.DeleteFunc(slices.Clone(h.Left), func(machine int) bool { return slices.Contains(machines, machine) })
	h.Waiver = h.Waiver.Without(func(machine int) bool { return !slices.Contains(machines, machine) })
	return h
}

// Compare orders homes, oldest first.
func (h Homes) Compare(o Homes) int {
	return cmp.Or(cmp.Compare(h.Declared, o.Declared), cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.Revision, o.Revision),
		slices.Compare(h.Machines, o.Machines), slices.Compare(h.Written, o.Written), cmp.Compare(h.Forgotten, o.Forgotten), cmp.Compare(h.Sought, o.Sought),
		slices.Compare(h.Left, o.Left), slices.Compare(h.Mileage, o.Mileage), cmp.Compare(h.Disks, o.Disks), h.Waiver.compare(o.Waiver))
}

// HomesForgotten reports whether the app may have had homes that the keepers no longer know.
func (a App) HomesForgotten() bool {
	if a.Homes.Revision == 0 {
		return a.Floor.Generation > a.Purge
	}
	return a.Homes.Forgotten > a.Purge
}

// OwnDisks is Homes.Disks, or what the ground remembers of that while the homes are forgotten.
func (a App) OwnDisks() int {
	if a.HomesForgotten() {
		return max(a.Homes.Disks, a.Floor.Vacated.Disks)
	}
	return a.Homes.Disks
}
