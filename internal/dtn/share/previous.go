package share

import (
	"lodestar/internal/dtn/contact"
	"lodestar/internal/protocol/message"
)

// Installed is what a site starts with: its share, or the whole charter if it may run release 2.0.
func (a *Atlas) Installed(node contact.Node) message.Charter {
	if s := a.sites[node]; s == nil || !s.TakesSlices() {
		return a.charter
	}
	share, _ := a.Share(node)
	return share
}
