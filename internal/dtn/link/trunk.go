package link

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
)

const (
	// maxUnlisted bounds the bearers that a peer may speak on though this node's plan lacks them.
	maxUnlisted = 8
	// plannedLapse is how long bearers must have been silent for a peer's use of the planned link to count.
	plannedLapse = keepalive + answerSlack
	// helpShare is the least part of the best bearer's rate that makes another worth adding.
	// A slower one would hold a release's last piece for longer than it had saved.
	helpShare = 1.0 / 8
)

// trunk is all the ways to one node: the planned link, and any bearers. Each is a peer with its
// own stream, address and pace. The user sees one contact, which is open while any of them is.
type trunk struct {
	*Layer
	node    contact.Node
	planned *peer
	// plannedFrom is where the planned link was last heard from.
	plannedFrom netip.AddrPort
	// bearers are best first, and end with any that are unlisted.
	bearers []*peer

	// told is the contact that the user was given, while open.
	open      bool
	told      contact.Contact
	reviewing *loop.Alarm
}

func newTrunk(l *Layer, node contact.Node) *trunk {
	t := &trunk{Layer: l, node: node}
	t.reviewing = loop.NewAlarm(l.loop, t.review)
	t.planned = newPeer(t, 0)
	t.adopt()
	return t
}

func (t *trunk) ways() []*peer { return append([]*peer{t.planned}, t.bearers...) }

// adopt takes up the layer's plan. A bearer that has left it stays as unlisted, since
// its site may have no other way to learn of that.
func (t *trunk) adopt() {
	t.planned.plan = t.plan.Planned()
	var listed []*peer
	for _, terms := range t.plan.Bearers(t.self, t.node) {
		p := t.bearer(terms.ID())
		if p == nil {
			p = newPeer(t, terms.ID())
		}
		if p.standsBy && (p.terms.Via != terms.Via || p.terms.Proxy != terms.Proxy) {
			p.up = false // its last answer says nothing of the new way
		}
		p.terms, p.plan = terms, t.plan
		listed = append(listed, p)
	}
	for _, p := range t.bearers {
		if !slices.Contains(listed, p) {
			p.unlist()
			listed = append(listed, p)
		}
	}
	t.bearers = listed
	for _, p := range t.ways() {
		reseat(p)
	}
	if len(listed) > 0 {
		t.reviewSoon()
	}
	t.activate()
}

func (t *trunk) bearer(id contact.BearerID) *peer {
	if i := slices.IndexFunc(t.bearers, func(p *peer) bool { return p.id == id }); i >= 0 {
		return t.bearers[i]
	}
	return nil
}

// way finds the one that a datagram came by. It is nil if there are too many.
func (t *trunk) way(id contact.BearerID) *peer {
	if id == 0 {
		return t.planned
	}
	p := t.bearer(id)
	if p == nil && len(t.bearers) < len(t.plan.Bearers(t.self, t.node))+maxUnlisted {
		p = newPeer(t, id)
		p.unlist()
		t.bearers = append(t.bearers, p)
		t.activate()
	}
	return p
}

// activate says which ways may transmit. Over IP the planned link would cross some bearer
// uncounted, so it is used beside bearers only while the peer seems not to know of them.
func (t *trunk) activate() {
	planned := &t.planned.receiver
	unaware := planned.current != nil
	for _, p := range t.bearers {
		p.setActive(t.active)
		if p.listed() && p.receiver.current != nil && planned.heard < p.receiver.heard+plannedLapse {
			unaware = false
		}
	}
	t.planned.setActive(t.active && (!t.ip || unaware || len(t.plan.Bearers(t.self, t.node)) == 0))
	if !t.active {
		t.planned.forget()
	}
}

func (t *trunk) reviewSoon() { t.reviewing.Within(0) }

// review acts on a change of any way's state.
func (t *trunk) review() {
	if t.user == nil {
		return
	}
	for _, p := range t.bearers {
		standby{p}.setResting(standby{p}.shouldRest())
		p.repeatSummons()
	}
	t.reviewOtherHubs()
	if slices.ContainsFunc(t.bearers, (*peer).usable) {
		for _, p := range t.ways() {
			if p.sender != nil && !p.usable() && (p.id != 0 || !p.active) {
				p.sender.giveAllBack()
			}
		}
	}
	for _, p := range t.bearers {
		p.wake()
		p.path.calling.Within(0)
	}
	for _, p := range t.ways() {
		// These states end with no event.
		switch state := p.state(); {
		case state == OneWay:
			t.reviewing.Within(p.heardLately())
		case state == Spent:
			t.reviewing.Within(max(p.account.untilRenewed(t.loop.Elapsed()), lazyAck(0)))
		case state == Unknown && p.id != 0 && p.promising():
			t.reviewing.Within(downAfter)
		}
	}
	t.tell()
	if overseer, ok := t.user.(Overseer); ok {
		overseer.WaysChanged(t.node)
	}
}

// tell gives the user the contact that the ways now add up to.
func (t *trunk) tell() {
	c, open := t.contact()
	switch was, told := t.open, t.told; {
	case was && !open:
		t.open = false
		t.user.Closed(t.node)
	case open && !was:
		t.open, t.told = true, c
		t.user.Opened(t.node, c)
	case open && c != told:
		t.told = c
		t.user.Revised(t.node, c)
	}
}

func (t *trunk) contact() (c contact.Contact, open bool) {
	for _, p := range t.bearers {
		switch {
		case !p.usable():
		case !open:
			c, open = p.told, true
			c.Start = t.told.Start
			if !t.open {
				c.Start = t.Now()
			}
		case p.adds():
			c.Rate += p.told.Rate
		}
	}
	if !open {
		return t.planned.told, t.planned.open
	}
	return c, true
}

// next asks the user for a bundle on behalf of one way.
func (t *trunk) next(p *peer, worst Class) (Outgoing, bool) {
	if p.id == 0 {
		return t.user.Next(t.node, worst)
	}
	offer, ok := p.offer(worst)
	if !ok {
		return Outgoing{}, false
	}
	if overseer, ok := t.user.(Overseer); ok {
		return overseer.NextOn(t.node, offer)
	}
	if len(offer.Better) > 0 && !offer.Helps {
		return Outgoing{}, false
	}
	return t.user.Next(t.node, offer.Worst)
}

// offer is what a bearer may take now. Notices go by the best that is up. A lesser one takes the
// work that the better ones refuse, and helps with the rest if it is free and fast enough.
func (p *peer) offer(worst Class) (Offer, bool) {
	offer := Offer{Bearer: p.terms, Way: p.way(), Worst: min(worst, Bulk)}
	if !p.listed() {
		offer.Worst = Control
	}
	for _, better := range p.trunk.bearers[:slices.Index(p.trunk.bearers, p)] {
		if better.usable() {
			offer.Better = append(offer.Better, Offer{Bearer: better.terms, Way: better.way()})
		}
	}
	for _, other := range p.trunk.bearers {
		if other.state() == Standby && other.terms.Via != p.terms.Via {
			offer.Resting = append(offer.Resting, Offer{Bearer: other.terms, Way: other.way()})
		}
	}
	offer.Helps = p.adds()
	return offer, p.usable() && (len(offer.Better) == 0 || offer.Worst > Control)
}

// adds reports whether a bearer is worth using beside the better ones.
func (p *peer) adds() bool {
	best := cmp.Or(p.trunk.best(), p)
	return p.listed() && !p.terms.Paid() && (!p.pacer.measured || p.pacer.rate >= helpShare*best.pacer.rate)
}

// best is the first bearer that can be used, if any.
func (t *trunk) best() *peer {
	if i := slices.IndexFunc(t.bearers, (*peer).usable); i >= 0 {
		return t.bearers[i]
	}
	return nil
}

// heard is when any way was last heard, by the steady clock.
func (t *trunk) heard() (last time.Duration, ever bool) {
	last, ever = t.planned.receiver.heard, t.planned.receiver.current != nil
	for _, p := range t.bearers {
		if p.receiver.current != nil {
			last, ever = max(last, p.receiver.heard), true
		}
	}
	return last, ever
}

// plansToo reports whether a radio has contacts to come, beside the bearers.
func (t *trunk) plansToo() bool {
	_, ahead := t.planned.plan.Next(t.self, t.node, t.Now())
	return ahead && t.planned.active && len(t.plan.Bearers(t.self, t.node)) > 0
}
