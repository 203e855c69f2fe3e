package amend

import (
	"fmt"

	"lodestar/api"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// checkWidth keeps a ground whose ledger takes no long command to the fleets that fit in a short one.
func checkWidth(fleet spec.Fleet, ground level.Level) error {
	const most = 10_000
	if sites := len(fleet.Relays) + len(fleet.Clusters); sites > most && ground < level.Fourth {
		return fmt.Errorf("the fleet has %d relays and clusters, and a ground of level %v holds at most %d; run `lodestar levels raise %s`", sites, ground, most, spec.GroundName)
	}
	return nil
}

// endorsed reports whether the root stands behind a list of members. Release 3.1 signs no directory, so below level 4 any passes.
func endorsed(input api.NewFleet, charter message.Charter, root Root) bool {
	return !input.KeepKeys && (charter.Ground().Level < level.Fourth || root.EndorsesMembers(input.Members, input.Endorsement))
}

// KeepsRolls is false of a site that hides nothing from a package of 3.1, which knows only the keys that the root derives.
func KeepsRolls(site message.Member) bool { return site.Level >= level.Fourth }
