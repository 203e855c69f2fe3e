package flood

import (
	"cmp"
	"slices"
	"strings"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// The parts of crates travel as those of fetched files do, but wait in a line for each
// priority. Sites take turns. The oldest of each goes first, since a later crate's patch may need it as its base.

// crateLines are the first line of routine parts, and then that of bulk ones.
const crateLines = noticeLines + message.ParcelTiers

// crateLine is the line of a part with some key, or 0 if it is no crate's. A relay's keys begin with the sender.
func crateLine(key string) int {
	_, sent, _ := strings.Cut(key, "/")
	for _, key := range []string{key, sent} {
		if priority, _, ok := message.ParseCrateKey(key); ok {
			return crateLines + int(priority-message.Routine)
		}
	}
	return 0
}

// HasCrateParts reports whether any of some priority may wait for a neighbour.
func (f *Flood) HasCrateParts(peer *fleet.Site, priority message.Priority) bool {
	return f.HasParts() && len(f.queue(peer).lines[crateLines+int(priority-message.Routine)]) > 0
}

// NextCratePart takes the oldest of the site whose turn it is.
func (f *Flood) NextCratePart(peer *fleet.Site, priority message.Priority) *Notice {
	q := f.queue(peer)
	for line, last := &q.lines[crateLines+int(priority-message.Routine)], &q.lastSite[priority]; len(*line) > 0; {
		// The difference wraps, so the site that had the last turn comes last.
		held := slices.MinFunc(*line, func(a, b *Notice) int { return cmp.Compare(a.site-*last-1, b.site-*last-1) })
		at := slices.Index(*line, held)
		*line = slices.Delete(*line, at, at+1)
		if f.StillToSend(held, peer) && !f.giveUpPart(held, peer) {
			*last = held.site
			return held
		}
		*line = slices.DeleteFunc(*line, func(other *Notice) bool { return !f.StillToSend(other, peer) })
	}
	return nil
}

// TakesCrates reports whether a neighbour can get their parts to the ground.
func (f *Flood) TakesCrates(peer *fleet.Site) bool {
	return f.leadsHome(peer, func(_, _ *fleet.Site) bool { return true })
}

// CanSendCrates reports whether any neighbour would take a part of one.
func (f *Flood) CanSendCrates() bool { return slices.ContainsFunc(f.fleet.Neighbours, f.TakesCrates) }
