package amend

import (
	"fmt"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/level"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// checkWidth keeps a ground that may go back to 3.1 to the fleets that 3.1 takes.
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

// KeepsRolls is false of a site that may go back to 3.1, which knows only the keys that the root derives.
func KeepsRolls(site message.Member) bool { return site.Level >= level.Fourth }

// checkCarrierLevel refuses a carrier that release 3.1 would ignore at its hub, or drop from the ground's charter.
func checkCarrierLevel(c contact.Carrier, sites roster, old message.Charter) error {
	ground := old.Ground()
	for _, site := range []*message.Member{&ground, sites.numbered[c.Hub]} {
		if site != nil && site.Level < level.Fourth {
			return fmt.Errorf("carrier %s needs level %v at %s; run `lodestar levels raise %[3]s`", c.Name, level.Fourth, site.Name)
		}
	}
	return nil
}
