package link

import (
	"math"
	"net/netip"
)

// Some bytes cross a bearer that they were not meant for, and so have no credit. A router
// may switch bearers under a site's upload, and a wiped node of release 2.0 knows of none.
// Neither end can tell which bearer such bytes took, so each that they may have taken is charged.

// leastAstray keeps an upload moving beside a budget that is spent.
const leastAstray = 8 * fullSize

// mostAstray bounds what a site has in flight, by what the router's other bearers could bear of it.
func (p *peer) mostAstray() float64 {
	const switchesLeft = 16
	most := math.Inf(1)
	for _, b := range p.trunk.bearers {
		if limit := b.account.limit(); limit > 0 && p.routed(b) {
			most = min(most, float64(min(b.account.mostStep(), (limit-b.account.used())/switchesLeft)))
		}
	}
	return max(most, leastAstray)
}

// chargeAstray is for an upload whose tallies and first call have gone unanswered.
func (p *peer) chargeAstray() {
	for _, b := range p.trunk.bearers {
		if p.flow != nil && p.routed(b) {
			b.account.spend(int64(p.flow.Flight()))
		}
	}
}

// crossed reports whether the planned link is in use, and may lead over this bearer.
func (p *peer) crossed() bool {
	planned := p.trunk.planned
	return p.listed() && !p.isSite() && planned.ip && planned.active && p.mayComeFrom(p.trunk.plannedFrom)
}

// chargePlanned counts the planned link's bytes, if it is in use beside bearers.
func (t *trunk) chargePlanned(bytes int64) {
	for _, b := range t.bearers {
		if b.crossed() {
			b.account.spend(bytes)
			t.reviewing.Within(brokenOff)
		}
	}
}

// heardPlanned is for new datagrams on the planned link.
func (t *trunk) heardPlanned(bytes int64, from netip.AddrPort) {
	t.plannedFrom = from
	t.chargePlanned(bytes)
}
