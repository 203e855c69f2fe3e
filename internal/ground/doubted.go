package ground

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// A report can open a wave, which nothing undoes. So a restored ground reads none from a site
// until another site has said what was revoked after the backup, or an admin has.

func (g *Ground) mayBeRevoked(node contact.Node) bool {
	site := g.ledger.Site(g.ledger.Fleet().Name(node))
	if site == nil {
		return false
	}
	unseconded := site.Moment == nil && g.ledger.Suspension().Holds() && g.config.Node.AwaitsWordOn(node)
	return unseconded || slices.Contains(g.config.Node.Revoked().Sites, node)
}

// setAside reports whether a slot's notice must wait. An epoch request never does: it settles nothing, and its cluster is stalled.
func (in *inbox) setAside(slot message.Slot) bool {
	if slot.Kind == message.KindEpochRequest || slot.From == slot.To || !in.g.mayBeRevoked(slot.From) {
		return false
	}
	if in.doubtedAt == 0 {
		in.doubtedAt = in.g.loop.Elapsed()
	}
	in.doubted = append(in.doubted, slot)
	return true
}

// reconsider is for news of what was revoked.
func (in *inbox) reconsider() {
	in.line, in.doubted = append(in.doubted, in.line...), nil
	if in.advance(); len(in.doubted) == 0 {
		in.doubtedAt = 0
	}
}

// doubt says whose reports have waited for longer than a site in contact takes to answer, or is empty.
func (in *inbox) doubt() string {
	if in == nil || len(in.doubted) == 0 || in.g.loop.Elapsed()-in.doubtedAt < loop.Wall(in.g.loop, witnessesWithin) {
		return ""
	}
	return fmt.Sprintf("the reports of %s are not believed until another site has told the restored ground what was revoked; "+resumeText, in.g.ledger.Fleet().Name(in.doubted[0].From))
}

// AwaitsAdmin is the text of the alert ground-restored, or empty.
func (g *Ground) AwaitsAdmin() string { return cmp.Or(g.notice(), g.inbox.doubt()) }
