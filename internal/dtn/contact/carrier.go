package contact

import "slices"

// Carrier is capacity that the links from one hub to many sites share.
type Carrier struct {
	Name string `cbor:"1,keyasint"`
	Hub  Node   `cbor:"2,keyasint"`
	// Rate, unless 0, bounds what the hub sends to them all, in IP bytes a second.
	Rate int64 `cbor:"3,keyasint,omitempty"`
	// Budget bounds the bytes of all its bearers together. The Budget of each is its own part of that.
	Budget Budget `cbor:"4,keyasint,omitzero"`
}

// ownParts is how many times a carrier's budget holds its bearers' own parts. The hub lends the rest.
const ownParts = 4

// LeastCarrierBudget is the smallest that gives so many bearers some bytes each of their own.
func LeastCarrierBudget(bearers int, each int64) int64 { return ownParts * int64(bearers) * each }

// OwnPart is what is kept for each of so many bearers. It is least times a power of two, so
// that a new site seldom changes the others' terms.
func (c Carrier) OwnPart(bearers int, least int64) Budget {
	own := Budget{Bytes: least, Daily: c.Budget.Daily}
	for LeastCarrierBudget(max(bearers, 1), 2*own.Bytes) <= c.Budget.Bytes {
		own.Bytes *= 2
	}
	return own
}

// Reserve is lent only for intents and reports, and to finish what has begun.
func (c Carrier) Reserve() int64 { return c.Budget.Bytes / 20 }

// Common is the least that the hub has to lend for new work as a period begins.
func (c Carrier) Common() int64 { return c.Budget.Bytes - c.Budget.Bytes/ownParts - c.Reserve() }

// Pooled reports whether a bearer may borrow from its carrier's budget.
func (b Bearer) Pooled() bool { return b.Carrier.Budget.Bytes > 0 }

// WithLoan is the bearer with some more bytes in one period's budget, or fewer.
func (b Bearer) WithLoan(period, bytes int64) Bearer {
	if bytes != 0 {
		b.Grants = append(slices.Clip(b.Grants), Grant{Period: period, Bytes: max(bytes, 1-b.Budget.Bytes)})
	}
	return b
}

// WithCarriers says which carrier some planned links take. It must follow WithBearers.
func (p *Plan) WithCarriers(carriers map[Link]Carrier) *Plan {
	hubs := map[Node][]Node{}
	for l := range carriers {
		hubs[l.To] = []Node{l.From} // a site names one at most
	}
	for _, b := range p.allBearers {
		if b.Carrier.Name != "" && !slices.Contains(hubs[b.Site], b.Hub) {
			hubs[b.Site] = append(hubs[b.Site], b.Hub)
		}
	}
	if len(hubs) == 0 {
		return p
	}
	return &Plan{
		schedule: p.schedule, byLink: p.byLink, neighbours: p.neighbours, nodes: p.nodes,
		planned: p.Planned(), bearers: p.bearers, bySite: p.bySite, allBearers: p.allBearers, carriers: carriers, carrierHubs: hubs,
	}
}

// Carriers is what WithCarriers was given.
func (p *Plan) Carriers() map[Link]Carrier { return p.carriers }

// HasCarriers reports whether any link or bearer takes one.
func (p *Plan) HasCarriers() bool { return len(p.carrierHubs) > 0 }

// CarrierHubs lists those from which a carrier leads to a site.
func (p *Plan) CarrierHubs(site Node) []Node { return p.carrierHubs[site] }
