package ground

import (
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// A report can open a wave, which nothing undoes. So a restored ground reads none from a site
// until another has said what was revoked after the backup, or those in contact have had the time to.

func (in *inbox) mayBeRevoked(node contact.Node) bool {
	g := in.g
	site := g.ledger.Site(g.ledger.Fleet().Name(node))
	if site == nil {
		return false
	}
	unseconded := !in.waited && site.Moment == nil && g.ledger.Suspension().Holds() && g.config.Node.AwaitsWordOn(node)
	return unseconded || slices.Contains(g.config.Node.Revoked().Sites, node)
}

// setAside reports whether a slot's notice must wait. An epoch request never does: it settles nothing, and its cluster is stalled.
func (in *inbox) setAside(slot message.Slot) bool {
	if slot.Kind == message.KindEpochRequest || slot.From == slot.To || !in.mayBeRevoked(slot.From) {
		return false
	}
	if !in.waited {
		in.patience.Within(loop.Wall(in.g.loop, witnessesWithin))
	}
	in.doubted = append(in.doubted, slot)
	return true
}

// reconsider is for news of what was revoked.
func (in *inbox) reconsider() {
	in.line, in.doubted = append(in.doubted, in.line...), nil
	in.advance()
}
