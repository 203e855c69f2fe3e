package message

import "lodestar/internal/dtn/contact"

// Bearers lists every member's. Pass them to contact.Plan.WithBearers before routing by a plan.
func (c Charter) Bearers() (bearers []contact.Bearer) {
	for _, member := range c.Members {
		bearers = append(bearers, member.Bearers...)
	}
	return bearers
}
