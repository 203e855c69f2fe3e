package link

import (
	"math"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
)

// A bearer is a peer whose contact never closes, and which sends nothing but calls until
// they are answered. Its site calls. The hub calls only an address that has lately worked.

// A bearer is down once downCalls have gone unanswered, for downAfter.
const downCalls, downAfter = 4, 5 * time.Second

// listed reports whether the peer is a bearer that this node's plan has.
func (p *peer) listed() bool { return p.terms.Name != "" }

// isSite reports whether this node is the bearer's site.
func (p *peer) isSite() bool { return p.terms.Site == p.self }

// unlist leaves a bearer only to answer, and to carry the notices that will end the disagreement.
func (p *peer) unlist() {
	if p.listed() || p.terms.Hub == 0 {
		p.terms = contact.Bearer{Site: p.node, Hub: p.self}
		p.plan = new(contact.Plan).WithBearers([]contact.Bearer{p.terms})
	}
}

// usable reports whether a bearer may be given bundles.
func (p *peer) usable() bool { return p.state() == Up }

// promising reports whether a bearer can carry releases, or has yet to be tried.
func (p *peer) promising() bool {
	return p.usable() && p.terms.WithLoan(p.account.Period, p.account.limit()-p.terms.Allowance(p.account.Period)).Left(p.account.Period, p.account.used()) > 0 || p.active && p.state() == Unknown && p.loop.Elapsed()-p.began < downAfter
}

// thrifty reports whether the way's bytes are paid for, or come out of a budget.
func (p *peer) thrifty() bool {
	return p.plan.Metered(p.self, p.node) || p.terms.Paid() || p.terms.Budget.Bytes > 0
}

// sparing reports whether the way's idle time is left idle.
func (p *peer) sparing() bool { return p.id != 0 || p.thrifty() }

// mostRate bounds the pace, in bytes a second.
func (p *peer) mostRate() float64 {
	switch {
	case p.terms.Limit > 0:
		return float64(p.terms.Limit)
	case p.plan.Metered(p.self, p.node):
		return p.pacer.planned
	}
	return contact.MaxRate
}

// routed reports whether a router chooses between this bearer and another, so that this
// node cannot tell which of the two a datagram takes.
func (p *peer) routed(other *peer) bool {
	return other != p && p.isSite() && other.isSite() && p.terms.Via == other.terms.Via
}

// admits reports whether a datagram from an address has really crossed this bearer. The hub ignores
// the others, so of the bearers that a router chooses between, only the one in use is up.
func (p *peer) admits(from netip.AddrPort) bool {
	return !p.listed() || p.isSite() || p.path.confirmed && from == p.path.address || p.mayComeFrom(from) && !p.diverted(from)
}

// diverted reports whether the site's router seems to have sent this bearer, which has a via of its own, over another.
// An address in that one's seenFrom is not enough, since two services of one provider share its networks.
func (p *peer) diverted(from netip.AddrPort) bool {
	return len(p.terms.SeenFrom) == 0 && slices.ContainsFunc(p.trunk.bearers, func(b *peer) bool {
		switch {
		case !b.isSeenFrom(from):
			return false
		case p.provedFrom.IsValid() && !b.isSeenFrom(p.provedFrom):
			return true
		case b.provedFrom.IsValid():
			return Untunnel(b.provedFrom).Addr() == Untunnel(from).Addr()
		}
		return !b.failed // it will soon call, and show its address
	})
}

// mayComeFrom is false if the bearers' seenFrom show that an address is another's.
func (p *peer) mayComeFrom(from netip.AddrPort) bool {
	if len(p.terms.SeenFrom) > 0 {
		return p.isSeenFrom(from)
	}
	return !slices.ContainsFunc(p.trunk.bearers, func(b *peer) bool { return b.terms.Via == p.terms.Via && b.isSeenFrom(from) })
}

func (p *peer) isSeenFrom(from netip.AddrPort) bool {
	return slices.ContainsFunc(p.terms.SeenFrom, func(text string) bool {
		prefix, err := netip.ParsePrefix(text)
		return err == nil && prefix.Contains(Untunnel(from).Addr())
	})
}

// never is a time at which nothing is due.
const never = time.Duration(math.MaxInt64 / 4)

// bearerCall gives the time of the next call where a bearer's rule differs from a planned link's.
func (w *path) bearerCall() (due time.Duration, differs bool) {
	// A node that keeps restarting in an outage must not pay for a burst of calls each time.
	trying := w.unanswered > 0 && !w.failed && (w.up || !w.account.indebted())
	inEffect := func(other *peer) bool { return w.routed(other) && other.usable() }
	switch {
	case !w.isSite() && !trying && (w.failed || !w.address.IsValid() || w.standsBy || w.account.spent()):
		return never, true
	case trying:
		return w.lastCall + w.retry(), true
	case w.failed && slices.ContainsFunc(w.trunk.bearers, inEffect):
		return never, true
	case w.roused:
		return 0, false
	case w.standsBy:
		return w.lastCall + max(standbyCheck, w.longestGap()), true
	case w.account.spent():
		gap := w.longestGap()
		if renewed := w.account.untilRenewed(w.lastCall); renewed > 0 {
			gap = min(gap, renewed+time.Minute)
		}
		return w.lastCall + gap, true
	case w.unanswered > 0 && w.longestGap() > keepalive:
		if w.account.indebted() {
			return w.lastCall + w.gapInDebt(), true
		}
		return w.lastCall + max(min(w.lastCall-w.firstCall, w.longestGap()), w.retry()), true
	}
	return 0, false
}

// longestGap is the most time between unanswered calls. They come out of
// the budget of every bearer that they may cross.
func (w *path) longestGap() time.Duration {
	gap, callers := time.Duration(0), 1
	for _, b := range w.trunk.bearers {
		if w.routed(b) {
			callers++
		}
		if b == w.peer || w.routed(b) {
			gap = max(gap, b.account.timeToAfford(max(w.callCost, usualCall)))
		}
	}
	return max(time.Duration(callers)*gap, keepalive)
}

// expectCall has a hub find a bearer down if its site does not call.
func (w *path) expectCall() {
	if w.isSite() || w.failed || w.account.spent() || w.up && !w.standsBy {
		return
	}
	patience := plannedLapse
	if w.standsBy {
		patience = 2*max(standbyCheck, w.longestGap()) + plannedLapse
	}
	last := max(w.began, w.proven, w.rousedAt)
	if w.standsBy && w.up {
		last = max(last, w.receiver.heard)
	}
	if wait := last + patience - w.loop.Elapsed(); wait > 0 {
		w.calling.Within(wait)
	} else {
		w.lapse()
		w.fails(last)
	}
}

// giveAllBack is for a way that has failed while another is usable.
func (s *sender) giveAllBack() {
	defer s.notify()
	for _, b := range slices.Clone(s.blocks) {
		if b != nil {
			s.abandon(b)
		}
	}
}
