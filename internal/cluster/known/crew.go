package known

import (
	"cmp"
	"slices"

	"lodestar/internal/protocol/message"
)

// Deed is one of the crew's actions. The log has it too, but a standby that takes over has no log, and nor have new disks.
type Deed struct {
	// Number orders them, so that the oldest is dropped first.
	Number uint64 `cbor:"1,keyasint"`
	// Action has only its ID once the ground has confirmed it.
	Action message.CrewAction `cbor:"2,keyasint"`
}

func (d Deed) confirmed() bool { return d.Action == message.CrewAction{ID: d.Action.ID} }

// Deeds are a site's latest, oldest first.
type Deeds []Deed

// With adds the actions that are not there yet.
func (d Deeds) With(actions ...message.CrewAction) Deeds {
	for _, action := range actions {
		next := Deed{Number: 1, Action: action}
		if len(d) > 0 {
			next.Number += d[len(d)-1].Number
		}
		if !slices.ContainsFunc(d, func(other Deed) bool { return other.Action.ID == action.ID }) {
			d = d.Merge(Deeds{next})
		}
	}
	return d
}

// Merge returns the latest that either has.
func (d Deeds) Merge(other Deeds) Deeds {
	all := slices.Concat(d, other)
	slices.SortFunc(all, func(x, y Deed) int {
		if order := cmp.Or(cmp.Compare(x.Number, y.Number), cmp.Compare(x.Action.ID, y.Action.ID), oneIf(y.confirmed())-oneIf(x.confirmed())); order != 0 || x == y {
			return order
		}
		return cmp.Compare(sum(x), sum(y))
	})
	all = slices.CompactFunc(all, func(x, y Deed) bool { return x.Number == y.Number && x.Action.ID == y.Action.ID })
	return all[max(0, len(all)-message.MostCrewActions):]
}

// Confirm notes that the ground has some actions.
func (d Deeds) Confirm(actions []message.CrewAction) Deeds {
	d = slices.Clone(d)
	for i, deed := range d {
		if slices.ContainsFunc(actions, func(action message.CrewAction) bool { return action.ID == deed.Action.ID }) {
			d[i].Action = message.CrewAction{ID: deed.Action.ID}
		}
	}
	return d
}

// Unconfirmed lists the actions that the ground may lack.
func (d Deeds) Unconfirmed() (actions []message.CrewAction) {
	for _, deed := range d {
		if !deed.confirmed() {
			actions = append(actions, deed.Action)
		}
	}
	return actions
}
