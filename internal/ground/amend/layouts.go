package amend

import (
	"bytes"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/spec"
	"lodestar/internal/protocol/wire"
)

// compareLayouts takes up what tickets need of the fleet file. A request with none leaves them.
func (d *Draft) compareLayouts(encoded []byte, sites rosters, facts Facts) error {
	if len(encoded) == 0 || !KeepsRolls(d.Charter.Ground()) {
		return nil
	}
	layouts, err := wire.Decode[map[contact.Node]spec.Layout](encoded)
	if err != nil {
		return api.Errorf(api.Invalid, "the sites' layouts cannot be read: %v", err)
	}
	d.Layouts = layouts
	if facts.Layouts == nil {
		d.change("keep each site's radio, gateways and machineAddresses, for its tickets")
		return nil
	}
	for _, site := range d.Charter.Members {
		was, had := facts.Layouts[site.Node]
		is, has := layouts[site.Node]
		if (had || has) && sites.old.has(site.Node) && !bytes.Equal(wire.Encode(was), wire.Encode(is)) {
			d.change("%s: the addresses, radio or gateways in its next ticket", site.Name)
		}
	}
	return nil
}
