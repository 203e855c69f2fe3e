package link

import (
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
)

// Each bearer of a carrier that has a budget keeps to a Limit, just as any bearer does. That begins as its own
// part, and the hub raises it with loans from the rest, so the Limits never add up to more than the budget.
// No byte is spent without the hub's credit, so a loan that a new leader has not heard of costs nothing.
//
// Own parts grow when sites leave or the budget rises, and a site that joins brings a new one. What the budget no longer
// has for that is withheld, as a loan below zero.
//
// The sites store their own counts, and the sum of all as it stood at their last credit. A hub
// that comes back old or empty lends nothing until they have had the time to call.
const (
	// loanLife is how long a bearer may be idle, and keep what it has borrowed for work.
	loanLife = 10 * time.Minute
	// roll is how long a new leader waits for its sites' counts.
	roll = plannedLapse
	// headStart is how long, after that, only the work that has begun may borrow.
	headStart = 10 * time.Second
	// headroom is lent ahead of whatever a bearer sends, such as reports, for which nobody borrows.
	headroom = 4 * leastCredit
)

// pool is a hub's count of a carrier's budget.
type pool struct {
	layer   *Layer
	carrier *carrier
	members []*account

	period int64
	// claimed is the sum of the members' Limits, used that of their counts, and unheard how many have given none in this spell.
	claimed, used int64
	unheard       int
	// unknown is what the sites say was used, beyond the counts that the hub has.
	unknown int64
	// began is when the hub last took the lead, and told what it could lend when its members were last reviewed.
	began time.Duration
	told  int64
	// lends is set once no count can come that the hub lacks, and opened is since when.
	opened    time.Duration
	lends     bool
	reviewing *loop.Alarm
}

// loan is one account's part in a pool.
type loan struct {
	lent int64
	// own is the own part beside which that was lent.
	own int64
	// These are what the pool's sums have of it.
	claimed, used int64
	unheard       bool
}

func newPool(l *Layer, c *carrier) pool {
	return pool{layer: l, carrier: c, began: l.loop.Elapsed(), reviewing: loop.NewAlarm(l.loop, func() { c.pool.review() })}
}

// pool is nil unless this node is the hub of a bearer that has one.
func (a *account) pool() *pool {
	if a.seat == nil || !a.terms.Pooled() {
		return nil
	}
	return &a.seat.pool
}

func (p *pool) add(a *account) {
	if a.id == 0 {
		return
	}
	p.members = append(p.members, a)
	p.reviewing.Within(0)
	// What the earlier members stored of the sum includes this one's count, which is thus no longer unknown.
	p.enter(a, loan{unheard: true})
	stored := a.count
	a.limit()
	if a.pool() != nil {
		p.recall(a, stored)
	}
}

// remove leaves the member's bytes in the sum, since the provider has counted them.
func (p *pool) remove(a *account) {
	p.members = slices.DeleteFunc(p.members, func(member *account) bool { return member == a })
	p.unknown += a.loan.used
	p.enter(a, loan{})
}

// note brings the sums up to date with a member's count.
func (p *pool) note(a *account) {
	if period := a.terms.Budget.Period(a.TrustedNow()); period != p.period {
		if period > p.period {
			p.unknown = 0
		}
		p.period = period
		for _, member := range p.members {
			member.limit()
		}
		p.reviewing.Within(0)
	}
	own, lent := a.terms.Budget.Bytes, a.loan.lent
	if grown := own - a.loan.own; a.loan.own > 0 && grown > 0 {
		lent -= grown
		p.reviewing.Within(0)
	} else if a.loan.own > 0 && lent < 0 {
		lent = min(lent-grown, 0)
	}
	now := loan{lent: lent, own: own, used: a.Own + a.Peers + max(-a.balance, 0), unheard: !a.settled}
	// An exception is the administrator's, and takes nothing from the others.
	now.claimed = max(a.terms.Budget.Bytes+now.lent, now.used-(a.terms.Allowance(a.Period)-a.terms.Budget.Bytes))
	if a.loan.unheard {
		p.unknown = max(p.unknown-max(now.used-a.loan.used, 0), 0)
	}
	p.enter(a, now)
}

func (p *pool) enter(a *account, now loan) {
	p.claimed, p.used = p.claimed+now.claimed-a.loan.claimed, p.used+now.used-a.loan.used
	p.unheard += int(bit(now.unheard, 1)) - int(bit(a.loan.unheard, 1))
	a.loan = now
	if p.unheard == 0 && !p.lends {
		p.reviewing.Within(0)
	}
}

// recall takes a count that this process did not make: its disk's, another replica's or a site's.
func (p *pool) recall(a *account, theirs count) {
	if theirs.Period != a.Period {
		return
	}
	if !a.settled {
		// Only what it has used is certain. The rest may since have gone to another.
		a.loan.lent = max(a.loan.lent, min(theirs.Limit-a.terms.Allowance(a.Period), a.needs(headroom)))
	}
	a.limit()
	if theirs.Period == p.period {
		p.unknown = max(p.unknown, theirs.Pooled-p.used)
	}
}

// left is what can still be lent.
func (p *pool) left() int64 { return max(p.carrier.Budget.Bytes-p.claimed-p.unknown, 0) }

// balance withholds what the Limits add up to beyond the budget, in proportion to what each has yet to use.
// Otherwise it gives back what was withheld, as far as the reserve allows.
func (p *pool) balance() {
	over, unused := p.claimed+p.unknown-p.carrier.Budget.Bytes, p.claimed-p.used
	for _, a := range p.members {
		if a.pool() == nil {
			continue
		}
		if over > 0 && unused > 0 {
			share := math.Ceil(float64(max(a.loan.claimed-a.loan.used, 0)) * min(float64(over)/float64(unused), 1))
			a.loan.lent = max(a.loan.lent-int64(share), 1-a.loan.own) // a Limit of zero is none
		} else if a.loan.lent < 0 {
			a.loan.lent = min(a.loan.lent+max(p.left()-p.carrier.Reserve(), 0), 0)
		}
		a.limit()
	}
}

// restart is for a new spell of activity, or the end of one.
func (p *pool) restart() {
	p.began, p.lends = p.layer.loop.Elapsed(), false
	p.reviewing.Within(roll)
}

// needs is the loan that leaves a bearer some bytes for work, beyond what it holds back for reports and calls.
func (a *account) needs(bytes int64) int64 {
	return max(a.Own+a.Peers+max(-a.balance, 0)+bytes-a.terms.Left(a.Period, 0), min(a.loan.lent, 0))
}

// lend raises a bearer's loan towards some amount.
func (p *pool) lend(a *account, amount int64) {
	if amount <= a.loan.lent || !p.lends {
		return
	}
	a.loan.lent += min(amount-a.loan.lent, p.left())
	a.limit()
	if left := p.left(); left < p.told/2 || left == 0 && p.told > 0 {
		p.reviewing.Within(0)
	}
	p.reviewing.Within(loanLife)
}

// mayBorrow reports whether a Limit that is reached may soon rise. A site that took it for spent would fall silent for hours.
func (a *account) mayBorrow() bool {
	if p := a.pool(); p != nil {
		return !p.lends || p.left() > 0
	}
	return a.terms.Pooled() && a.isSite() && !a.refused
}

func (a *account) topUp() {
	if p := a.pool(); p != nil {
		a.limit()
		p.lend(a, a.needs(headroom))
	}
}

// review takes back what idle bearers have borrowed, and has the user look again at what each may carry.
func (p *pool) review() {
	now := p.layer.loop.Elapsed()
	if wait := p.began + roll - now; p.unheard > 0 && wait > 0 {
		p.reviewing.Within(wait)
	} else if !p.lends {
		p.lends, p.opened = p.layer.active, now
	}
	for _, a := range p.members {
		a.limit()
		// The site may yet grant what is being asked, or spend on the Limit that it last heard.
		keeps := max(a.needs(headroom+a.step), 0)
		switch {
		case a.pool() == nil || a.loan.lent <= keeps:
		case now-a.path.worked < loanLife:
			p.reviewing.Within(loanLife)
		default:
			a.loan.lent = keeps
			a.limit()
		}
	}
	p.balance()
	p.told = p.left()
	for _, a := range p.members {
		a.topUp()
		a.watch()
		a.trunk.reviewSoon()
	}
}

// Borrow implements Links.
func (l *Layer) Borrow(node contact.Node, bearer contact.BearerID, bytes int64, begun bool) bool {
	way := l.trunk(node).bearer(bearer)
	if way == nil || way.account.pool() == nil {
		return true
	}
	a := &way.account
	a.limit()
	// What is credited and not yet sent is there for this work.
	amount := a.needs(bytes - max(a.balance, 0))
	switch p, wait := a.pool(), a.pool().opened+headStart-l.loop.Elapsed(); {
	case amount <= a.loan.lent:
	case !begun && wait > 0:
		p.reviewing.Within(wait)
	case amount-a.loan.lent <= p.left():
		p.lend(a, amount)
	}
	return a.loan.lent >= amount
}
