package message

import "lodestar/internal/dtn/contact"

// Bearers lists every member's. Pass them to contact.Plan.WithBearers before routing by a plan.
func (c Charter) Bearers() (bearers []contact.Bearer) {
	for _, member := range c.Members {
		bearers = append(bearers, member.Bearers...)
	}
	return bearers
}

// Carriers has that of each planned link which takes one, for contact.Plan.WithCarriers.
func (c Charter) Carriers() map[contact.Link]contact.Carrier {
	carriers := map[contact.Link]contact.Carrier{}
	for _, member := range c.Members {
		if member.Carrier.Name != "" {
			carriers[contact.Link{From: member.Carrier.Hub, To: member.Node}] = member.Carrier
		}
	}
	return carriers
}
