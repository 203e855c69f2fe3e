package contact

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"
)

// Bearer is one IP service by which a site calls another, its hub. It has no
// windows: it is up while the hub answers.
type Bearer struct {
	Name string `cbor:"1,keyasint"`
	Site Node   `cbor:"2,keyasint"`
	Hub  Node   `cbor:"3,keyasint"`
	// Via is the site's interface, or a prefix that holds its source address.
	Via string `cbor:"4,keyasint,omitempty"`
	// SeenFrom are prefixes, one of which holds the address that the hub sees.
	SeenFrom []string `cbor:"5,keyasint,omitempty"`
	Proxy    string   `cbor:"6,keyasint,omitempty"`
	// Limit bounds the rate each way, in bytes a second.
	Limit   int64   `cbor:"7,keyasint,omitempty"`
	Standby bool    `cbor:"8,keyasint,omitempty"`
	Carries Carries `cbor:"9,keyasint,omitempty"`
	// Cost is the price of a megabyte, in the fleet's own currency.
	Cost   float64 `cbor:"10,keyasint,omitempty"`
	Budget Budget  `cbor:"11,keyasint,omitzero"`
	// Grants are an administrator's exceptions to Carries, Cost and Budget.
	Grants []Grant `cbor:"12,keyasint,omitempty"`
	// Carrier is zero unless it shares one.
	Carrier Carrier `cbor:"13,keyasint,omitzero"`
}

// BearerID names a bearer in datagrams. Zero stands for the planned link.
type BearerID uint16

// ID follows the name, so two ends agree on it even while their charters differ.
func (b Bearer) ID() BearerID {
	return BearerID(1 + crc32.ChecksumIEEE([]byte(b.Name))%math.MaxUint16)
}

// Paid reports whether its bytes have a price.
func (b Bearer) Paid() bool { return b.Cost > 0 }

// Restricted reports whether its terms keep any work off it.
func (b Bearer) Restricted() bool {
	return b.Paid() || b.Budget.Bytes > 0 || b.Carries != CarriesUnsaid && b.Carries != CarriesAll
}

// Stricter reports whether it costs more than another, or as much and has a smaller budget.
func (b Bearer) Stricter(other Bearer) bool {
	daily := func(b Bearer) int64 { return cmp.Or(b.Budget.Bytes/int64(b.Budget.Length()/day), math.MaxInt64) }
	return cmp.Or(cmp.Compare(b.Cost, other.Cost), cmp.Compare(daily(other), daily(b))) > 0
}

// CarriesAllOf reports whether it takes every priority that another would.
func (b Bearer) CarriesAllOf(other Bearer) bool {
	if b.Carries == CarriesUnsaid && b.Paid() && !other.Paid() {
		return other.Carries == CarriesUrgent // the other is a free way, so this one refuses the rest
	}
	return cmp.Or(b.Carries, CarriesAll) >= cmp.Or(other.Carries, CarriesAll)
}

// Price is what so many bytes cost.
func (b Bearer) Price(bytes int64) float64 { return b.Cost * float64(bytes) / 1e6 }

// Allowance is the budget of a period with its grants, or 0 if there is no budget.
func (b Bearer) Allowance(period int64) int64 {
	bytes := b.Budget.Bytes
	for _, g := range b.Grants {
		if bytes > 0 && g.Period == period {
			bytes += g.Bytes
		}
	}
	return bytes
}

// Carries is the lowest priority of work that a bearer takes.
type Carries uint8

// CarriesUnsaid leaves that to the bearer's cost.
const (
	CarriesUnsaid Carries = iota
	CarriesUrgent
	CarriesRoutine
	CarriesAll
)

// Budget bounds a bearer's IP bytes, both ways together, in each calendar month or day of UTC.
type Budget struct {
	Bytes int64 `cbor:"1,keyasint,omitempty"`
	Daily bool  `cbor:"2,keyasint,omitempty"`
}

// Period numbers the month or day of t. Every day's number is above every month's.
func (b Budget) Period(t time.Time) int64 {
	t = later(t, Dawn).UTC()
	if b.Daily {
		return firstDay + int64(t.Sub(Dawn)/day)
	}
	return int64(t.Year()-Dawn.Year())*12 + int64(t.Month()-time.January)
}

const (
	day      = 24 * time.Hour
	firstDay = 1 << 12
)

// Start is when a period begins.
func (b Budget) Start(period int64) time.Time {
	if b.Daily {
		return Dawn.AddDate(0, 0, int(period-firstDay))
	}
	return Dawn.AddDate(0, int(period), 0)
}

// Length is that of the longest period.
func (b Budget) Length() time.Duration {
	if b.Daily {
		return day
	}
	return 31 * day
}

// Spendable is the part of an allowance that may be used. The rest pays
// for the calls that a node makes before it has learned that the budget is spent.
func (b Bearer) Spendable(allowance int64) int64 {
	return allowance - min(cmp.Or(b.Budget.Bytes, allowance), allowance)/50 - 64<<10
}

// Left is how many more bytes releases and files may take in a period. The last twentieth of a budget
// is for intents and reports. Releases may take all of a grant, even if those have begun on their part.
func (b Bearer) Left(period, used int64) int64 {
	allowance := b.Allowance(period)
	if allowance == 0 {
		return math.MaxInt64
	}
	most := min(allowance-b.Budget.Bytes/20, b.Spendable(allowance)-b.Budget.Bytes/40)
	for _, g := range b.Grants {
		if g.Period == period {
			most = max(most, min(g.Until, b.Spendable(allowance)))
		}
	}
	return max(most-used, 0)
}

// WithGrant adds one to the bearer's grants, once its count has reached used. The count does not say whose
// bytes it has, so each open grant ends later by what now waits to cross under the others.
func (b Bearer) WithGrant(grant Grant, used int64, waiting func(app string) int64) []Grant {
	grants := slices.Clone(b.Grants)
	grant.Until = used + grant.Bytes
	for i, g := range grants {
		if g.Until > used {
			grant.Until += min(g.Until-used, g.Bytes, waiting(g.App))
			grants[i].Until += min(grant.Bytes, waiting(grant.App))
		}
	}
	return append(grants, grant)
}

// LeftForCrates is the same for the files of outboxes, which stop at half. A backlog would
// otherwise spend a month's budget on its first day, and an urgent release wait for the next.
func (b Bearer) LeftForCrates(period, used int64) int64 {
	if allowance := b.Allowance(period); allowance != 0 {
		return max(allowance/2-used, 0)
	}
	return math.MaxInt64
}

// TakesFetched reports whether fetched files may go on. Nobody knows their size beforehand, so they
// leave the last quarter of a budget to releases, unless a grant for any app is open.
func (b Bearer) TakesFetched(period, used int64) bool {
	return b.Budget.Bytes == 0 || used < b.Budget.Bytes*3/4 || slices.ContainsFunc(b.Grants, func(g Grant) bool { return g.Period == period && g.App == "" && used < g.Until })
}

// Unit is "month" or "day".
func (b Budget) Unit() string {
	if b.Daily {
		return "day"
	}
	return "month"
}

// Grant adds Bytes to one period's budget. It also lets App's work, or any if that is empty,
// cross at any priority until the bearer's count reaches Until.
type Grant struct {
	Period int64  `cbor:"1,keyasint"`
	Bytes  int64  `cbor:"2,keyasint"`
	Until  int64  `cbor:"3,keyasint"`
	App    string `cbor:"4,keyasint,omitempty"`
}

// A bearer's rate and delay are taken to be these until they are measured,
// unless the plan has contacts between its ends.
const guessedRate, guessedDelay = 125_000, 300 * time.Millisecond

// WithBearers is the plan as nodes route by it: the two ends of a bearer are always in
// contact. Its Schedule and its encoding stay those of p.
func (p *Plan) WithBearers(bearers []Bearer) *Plan {
	p = p.Planned()
	if len(bearers) == 0 {
		return p
	}
	with := &Plan{
		schedule: p.schedule, planned: p, allBearers: bearers, bearers: map[Link][]Bearer{}, bySite: map[Node][]Bearer{},
		byLink: map[Link][]Contact{}, neighbours: map[Node][]Node{}, nodes: slices.Clone(p.nodes),
	}
	maps.Copy(with.byLink, p.byLink)
	maps.Copy(with.neighbours, p.neighbours)
	gained := map[Node][]Node{}
	for _, b := range bearers {
		with.nodes, with.bySite[b.Site] = append(with.nodes, b.Site, b.Hub), append(with.bySite[b.Site], b)
		for _, l := range []Link{{b.Site, b.Hub}, {b.Hub, b.Site}} {
			with.bearers[l] = append(with.bearers[l], b)
			if len(with.bearers[l]) > 1 {
				continue
			}
			guess := Always(l.From, l.To, cmp.Or(b.Limit, guessedRate), guessedDelay)
			if planned := p.byLink[l]; len(planned) == 0 {
				gained[l.From] = append(gained[l.From], l.To)
			} else if planned[0].Delay <= guessedDelay {
				guess.Rate = planned[0].Rate
			}
			with.byLink[l] = []Contact{guess}
		}
	}
	for node, more := range gained {
		with.neighbours[node] = slices.Sorted(slices.Values(slices.Concat(p.neighbours[node], more)))
	}
	slices.Sort(with.nodes)
	with.nodes = slices.Compact(with.nodes)
	return with
}

// Planned is the plan without its bearers.
func (p *Plan) Planned() *Plan { return cmp.Or(p.planned, p) }

// Bearers lists those between two nodes, best first.
func (p *Plan) Bearers(a, b Node) []Bearer { return p.bearers[Link{a, b}] }

// BearersOf lists a site's, to any hub, best first.
func (p *Plan) BearersOf(site Node) []Bearer { return p.bySite[site] }

// AllBearers is what WithBearers was given.
func (p *Plan) AllBearers() []Bearer { return p.allBearers }
