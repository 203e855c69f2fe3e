package play

import (
	"fmt"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/protocol/spec"
)

// Build is the request for an offer.
func (p Program) Build(offer scenario.Offer, release digest.Sum) api.Build {
	build := api.Build{
		App: offer.App, Targets: api.Targets{Clusters: offer.Clusters}, RequestID: fmt.Sprintf("lab-%s-offer-%d", offer.App, offer.Line),
		Release: release, Withdraw: offer.Withdraw, Spec: spec.DefaultApp(),
	}
	build.Spec.Command = p.Command
	return build
}
