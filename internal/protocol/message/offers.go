package message

import (
	"lodestar/internal/protocol/spec"
)

// mostOffers bounds what resources add to every report.
const mostOffers = 16

// Offers sums up what a cluster's machines let apps reserve.
type Offers map[spec.Resource]Offered

// Offered is one resource, in the units of spec.Resources.Of.
type Offered struct {
	_ struct{} `cbor:",toarray"`
	// Largest is one machine's. Machines counts those that have any.
	Largest, Total int64
	Machines       int
}

// OffersOf sums up each machine's.
func OffersOf(machines []spec.Resources) (offers Offers) {
	for _, machine := range machines {
		for resource, amount := range machine.All() {
			if offers == nil {
				offers = Offers{}
			}
			if o, listed := offers[resource]; listed || len(offers) < mostOffers {
				offers[resource] = Offered{Largest: max(o.Largest, amount), Total: o.Total + amount, Machines: o.Machines + 1}
			}
		}
	}
	return offers
}

// Of is false if some of so many machines take any amount of a resource, or the summary had no room for it.
func (o Offers) Of(resource spec.Resource, machines int) (offered Offered, bounded bool) {
	offered, listed := o[resource]
	if resource.IsDevice() {
		return offered, listed || len(o) < mostOffers
	}
	return offered, listed && offered.Machines >= machines
}
