package flood

import (
	"slices"
	"strings"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// The parcels of a logbook travel as parts do, but wait in lines of their own. Only
// NextParcel takes from those, so the node decides when a link has time for one.

// refusalPause is how long a neighbour that has no room for parcels is sent none.
const refusalPause = 30 * time.Minute

// PostParcel offers a parcel until a neighbour takes custody, and then calls handed.
func (f *Flood) PostParcel(tier int, body []byte, handed func()) {
	f.PostPart(message.ParcelKey(tier, len(body), f.loop.Rand().Uint32()), body, handed)
}

// parcelLine is the line of a part with some key, or 0 if it is no parcel. A relay's keys begin with the sender.
func parcelLine(key string) int {
	_, sent, _ := strings.Cut(key, "/")
	for _, key := range []string{key, sent} {
		if tier, _, ok := message.ParseParcelKey(key); ok {
			return noticeLines + tier
		}
	}
	return 0
}

// NextParcel takes the oldest of the coarsest.
func (f *Flood) NextParcel(peer *fleet.Site) *Notice {
	if f.parts.refusing[peer.Node] {
		return nil
	}
	for k := noticeLines; k < crateLines; k++ {
		if held := f.takeOldest(peer, k); held != nil {
			return held
		}
	}
	return nil
}

func (f *Flood) takeOldest(peer *fleet.Site, k int) *Notice {
	for line := &f.queue(peer).lines[k]; len(*line) > 0; {
		held := (*line)[0]
		*line = (*line)[1:]
		if f.StillToSend(held, peer) && !f.giveUpPart(held, peer) {
			return held
		}
	}
	return nil
}

// HasParts reports whether any part or parcel waits.
func (f *Flood) HasParts() bool { return len(f.parts.waiting) > 0 }

// Refused notes that a neighbour has not taken custody of a notice.
func (f *Flood) Refused(held *Notice, peer *fleet.Site) {
	if held.parcelLine == 0 || f.parts.refusing[peer.Node] {
		return
	}
	f.parts.refusing[peer.Node] = true
	f.loop.After(refusalPause, func() {
		delete(f.parts.refusing, peer.Node)
		if peer.Open {
			f.config.Links.Wake(peer.Node)
		}
	})
}

// TakesParcels reports whether a neighbour can get one to the ground over links that cost nothing.
func (f *Flood) TakesParcels(peer *fleet.Site) bool {
	return f.leadsHome(peer, f.isFree)
}

// leadsHome reports whether a neighbour takes parts, and is on a way to the ground whose every hop is usable.
func (f *Flood) leadsHome(peer *fleet.Site, usable func(from, to *fleet.Site) bool) bool {
	if !f.takesParts(peer) || !usable(f.fleet.Self, peer) {
		return false
	}
	reached := []*fleet.Site{peer}
	for k := 0; k < len(reached); k++ {
		if reached[k] == f.fleet.Ground {
			return true
		}
		for _, next := range reached[k].Onward {
			if next.Role != message.Cluster && next != f.fleet.Self && !slices.Contains(reached, next) && usable(reached[k], next) {
				reached = append(reached, next)
			}
		}
	}
	return false
}

func (f *Flood) isFree(from, to *fleet.Site) bool {
	return f.hasFreeWay(from, to, CarriesParcels)
}

// hasFreeWay reports whether a link has planned contacts that are not metered, or a bearer that is free.
func (f *Flood) hasFreeWay(from, to *fleet.Site, free func(contact.Bearer) bool) bool {
	plan := f.fleet.Plan.Planned()
	bearers := f.fleet.Plan.Bearers(from.Node, to.Node)
	_, planned := plan.Next(from.Node, to.Node, f.config.Links.Now())
	byPlan := (planned || len(bearers) == 0) && !plan.Metered(from.Node, to.Node)
	return byPlan || slices.ContainsFunc(bearers, free)
}

// CarriesParcels reports whether a bearer's bytes are free, and not counted.
func CarriesParcels(b contact.Bearer) bool { return !b.Restricted() && !b.Standby }
