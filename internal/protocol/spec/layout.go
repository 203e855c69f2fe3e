package spec

import "lodestar/internal/dtn/contact"

// Layout is what a fleet file says of a site for its own nodes alone. The ground keeps it only to put it in tickets.
type Layout struct {
	Addresses        []Address `cbor:"1,keyasint,omitempty"`
	MachineAddresses []Address `cbor:"2,keyasint,omitempty"`
	Radio            Address   `cbor:"3,keyasint,omitzero"`
	Gateways         []Gateway `cbor:"4,keyasint,omitempty"`
}

// Layouts has the ground's, and that of each site whose addresses do not say it all.
func (f Fleet) Layouts() map[contact.Node]Layout {
	layouts := map[contact.Node]Layout{f.Ground.Node: {}}
	add := func(site Site, machines []Address) {
		if !site.Radio.IsZero() || len(site.Gateways) > 0 || len(machines) > 0 {
			layouts[site.Node] = Layout{Addresses: site.Addresses, MachineAddresses: machines, Radio: site.Radio, Gateways: site.Gateways}
		}
	}
	for _, relay := range f.Relays {
		add(relay.Site, nil)
	}
	for _, cluster := range f.Clusters {
		add(cluster.Site, cluster.MachineAddresses)
	}
	return layouts
}
