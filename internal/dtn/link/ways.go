package link

import (
	"net/netip"
	"time"

	"lodestar/internal/dtn/contact"
)

// State is how a way to a peer stands. The numbers are part of the wire format.
type State uint8

// The states.
const (
	Unknown State = iota // it has not had the time to answer
	Up
	Standby // it is silent, since a better one answers
	Down
	OneWay // the peer is heard, but does not hear
	Spent  // its budget
)

func (s State) String() string {
	return [...]string{"unknown", "up", "standby", "down", "one-way", "spent", "unknown"}[min(s, Spent+1)]
}

// Failed reports whether the way should answer, and does not.
func (s State) Failed() bool { return s == Down || s == OneWay }

// Way is one end's view of a bearer, or of a planned link that answers in seconds.
type Way struct {
	// Bearer is empty for the planned link.
	Bearer string `cbor:"1,keyasint,omitempty"`
	State  State  `cbor:"2,keyasint,omitempty"`
	// Since is in Unix seconds.
	Since int64 `cbor:"3,keyasint,omitempty"`
	TLS   bool  `cbor:"4,keyasint,omitempty"`
	// Rate is in bytes a second, and 0 until it is measured.
	Rate      int64         `cbor:"5,keyasint,omitempty"`
	RoundTrip time.Duration `cbor:"6,keyasint,omitempty"`
	// Used is a bearer's IP bytes, both ways, in one Period of its budget.
	Used   int64 `cbor:"7,keyasint,omitempty"`
	Period int64 `cbor:"8,keyasint,omitempty"`
	// Sent is this end's part of Used.
	Sent int64 `cbor:"9,keyasint,omitempty"`
	// Uncounted marks a planned IP link to a site that knows nothing of its bearers. It crosses any of them.
	Uncounted bool `cbor:"10,keyasint,omitempty"`
	// Crossed marks each bearer that such a link may be crossing. The hub counts the link's bytes against it.
	Crossed bool `cbor:"310,keyasint,omitempty"`
	// Answered marks a standby that answered when it was last tried.
	Answered bool `cbor:"540,keyasint,omitempty"`
	// Lent is what the hub has added to the Period's budget from the carrier's, and Lendable what it had left to lend.
	Lent     int64 `cbor:"541,keyasint,omitempty"`
	Lendable int64 `cbor:"542,keyasint,omitempty"`
	// Unlisted is what the carrier has used in the Period beyond the counts of its bearers, as for sites that have left.
	Unlisted int64 `cbor:"543,keyasint,omitempty"`
}

// Offer is room on one bearer, for a bundle of class Worst or better.
type Offer struct {
	Bearer contact.Bearer
	Way    Way
	Worst  Class
	// Better are the usable bearers that rank before it. It is offered for what they
	// will not take, and for the rest too if Helps.
	Better []Offer
	Helps  bool
	// Resting are the standbys that Summon would wake.
	Resting []Offer
}

// Overseer is a User that chooses what each bearer carries, and follows their states.
type Overseer interface {
	// NextOn replaces Next for bearers.
	NextOn(peer contact.Node, offer Offer) (Outgoing, bool)
	// WaysChanged says that a way's state or count may have changed.
	WaysChanged(peer contact.Node)
}

// Ways implements Links.
func (l *Layer) Ways(node contact.Node) (ways []Way) {
	if t := l.trunks[node]; t != nil && l.active {
		for _, p := range t.ways() {
			if way := p.way(); p.listed() || p.id == 0 && (way.State != Unknown || t.plansToo()) {
				ways = append(ways, way)
			}
		}
	}
	return ways
}

// Bearer gives a radio the terms of the bearer that a run is for, if this node is its site.
func (l *Layer) Bearer(run *Run) (contact.Bearer, bool) {
	if p := l.trunk(run.To).bearer(run.Bearer); p != nil && p.isSite() {
		return p.terms, true
	}
	return contact.Bearer{}, false
}

func (p *peer) way() Way {
	way := Way{Bearer: p.terms.Name, State: p.state()}
	way.Answered = way.State == Standby && p.up
	if way.State != p.lastState {
		p.lastState, p.stateSince = way.State, p.loop.Elapsed()
	}
	since := p.stateSince
	if way.State.Failed() {
		since = p.failedAt
	}
	way.Since = p.timeAt(since).Unix()
	if p.id != 0 {
		way.Used, way.Period = p.account.used(), p.account.Period
		way.Sent, way.Crossed = p.account.Own-p.account.balance, p.crossed()
		if pool := p.account.pool(); pool != nil {
			way.Lent, way.Lendable, way.Unlisted = p.account.loan.lent, pool.left(), pool.unknown
		}
	} else {
		way.Uncounted = p.ip && len(p.Layer.plan.Bearers(p.self, p.node)) > 0
	}
	if way.State.Failed() && p.inherited.state.Failed() {
		way.Since = p.inherited.since
	}
	if way.State == Up {
		way.TLS = IsTunnel(p.path.address)
		if p.flow != nil {
			way.RoundTrip = p.fleetTime(p.flow.RoundTrip())
		}
		if p.pacer.measured {
			way.Rate = int64(p.pacer.rate)
		}
	}
	return way
}

func (p *peer) state() State {
	switch {
	case !p.sending():
		return p.inherited.state
	case p.account.spent():
		return Spent
	case p.inherited.state == OneWay && p.loop.Elapsed()-max(p.receiver.heard, p.inherited.at) < p.heardLately():
		return OneWay
	case p.failed && p.heardSince > 0 && p.receiver.heard > p.heardSince+answerSlack && p.loop.Elapsed()-p.receiver.heard < p.heardLately():
		return OneWay
	case p.failed || p.inherited.state.Failed():
		return Down
	case p.standsBy:
		return Standby
	case p.up:
		return Up
	}
	return Unknown
}

// heardLately is longer than the gap between the calls of a peer that gets no answer.
func (p *peer) heardLately() time.Duration { return 3*p.path.longestGap() + lazyAck(0) }

// health is whether a way answers.
type health struct {
	// up is set from an answer until calls go unanswered, and failed from then until the next.
	up, failed bool
	failedAt   time.Duration
	// provedFrom is the last address that answered.
	provedFrom netip.AddrPort
	// heardSince is since when the peer has kept being heard, though the way has failed.
	heardSince time.Duration
	standsBy   bool
	// recheckAfter paces the checks that are out of turn, as a budget does all calls.
	recheckAfter time.Duration
	// toldAwake is set at a hub while the site's last status did not say that the standby rests.
	toldAwake bool
	// A standby that was summoned stays awake at least until awakeUntil.
	awakeUntil, summonAgain time.Duration

	lastState  State
	stateSince time.Duration
}

// outage is a failed state, with its beginning in Unix seconds and when it was inherited.
type outage struct {
	state State
	since int64
	at    time.Duration
}

// Inherit implements Links.
func (l *Layer) Inherit(node contact.Node, ways []Way) {
	for _, p := range l.trunk(node).ways() {
		c, planned := p.plan.Next(l.self, node, l.Now())
		for _, way := range ways {
			sameContact := planned && c.Open(l.Now()) && c.Start.Unix() <= way.Since
			if way.Bearer == p.terms.Name && way.State.Failed() && p.active && (p.listed() || p.id == 0 && sameContact) {
				p.inherited = outage{way.State, way.Since, l.loop.Elapsed()}
			}
		}
	}
}

func (p *peer) answers() {
	if !p.up || p.failed {
		p.up, p.failed, p.inherited = true, false, outage{}
		p.trunk.reviewSoon()
		p.wake()
	}
}

// heardWhileFailed takes when the peer was heard before.
func (p *peer) heardWhileFailed(before time.Duration) {
	if p.heardSince == 0 || p.loop.Elapsed()-before > p.heardLately() {
		p.heardSince = p.loop.Elapsed()
	}
	// A link that is not challenged can show no more than this.
	if !p.roams() {
		p.failed, p.inherited = false, outage{}
	}
	if !p.failed || p.state() != p.lastState {
		p.trunk.reviewSoon()
	}
}

// failsByRadio is for an acknowledgement that is overdue on a link that is not challenged. In a short
// window that is only weather, which the survey counts.
func (s *sender) failsByRadio() {
	silent := max(s.began, s.receiver.heard)
	if !s.roams() && s.converses(s.Now()) && s.window.End.Sub(s.window.Start) > time.Hour && s.patience > 0 && s.loop.Elapsed()-silent > 2*lazyAck(0) {
		s.fails(max(silent, s.awaited.left-lazyAck(0)))
	}
}

// fails takes when the first of the unanswered calls left.
func (p *peer) fails(since time.Duration) {
	if !p.failed {
		p.up, p.failed, p.failedAt, p.heardSince = false, true, since, 0
		p.trunk.reviewSoon()
	}
}
