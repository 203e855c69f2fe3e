package amend

import (
	"slices"

	"lodestar/internal/platform/lan"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// Remark drafts an entry of the audit log, for a change that the ledger does not hold.
func Remark(fleet spec.Fleet, charter message.Charter, text string) Draft {
	draft := newDraft(fleet, charter)
	draft.change("%s", text)
	return draft
}

// GroundAt drafts the charter that tells the sites where the ground's computers are.
func GroundAt(fleet spec.Fleet, charter message.Charter, addresses []string) Draft {
	draft := newDraft(fleet, charter.WithGroundAt(addresses))
	if was := charter.Ground().Addresses; !slices.Equal(was, addresses) {
		draft.change("%s: addresses %v, from %v", spec.GroundName, addresses, was)
	}
	return draft
}

func (d *Draft) compareGround(old spec.Fleet, charter message.Charter, facts Facts) error {
	ground, zones := d.Charter.Ground(), d.Fleet.Ground.Zones
	if !slices.Equal(old.Ground.Zones, zones) {
		d.change("%s: zones %v, from %v", spec.GroundName, zones, old.Ground.Zones)
	}
	if len(ground.Addresses) == lan.GroundComputers && len(charter.Ground().Addresses) == lan.Replicas && !facts.HasStandby {
		d.warn("running replicas take up their standby at `lodestar replicas standby %s`", ground.Addresses[lan.Replicas])
	}
	return nil
}
