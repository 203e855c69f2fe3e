package link

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

// The two ends of a bearer keep one count of its bytes, and neither spends on its own word.
// Each asks the other for credit. The other adds that to the count and stores it, and so does the
// asker before it sends a symbol. So whatever was spent is on a disk at both ends, and one that comes
// back old or empty learns of it with its first credit. A crash forfeits only what was not yet spent.
//
// Each end has one request open at a time, and is granted at most half of what is left. So
// two grants that cross cannot together pass the budget.
//
// Statuses need no credit, since credit itself needs them. They are owed, and the next request pays.
const (
	// Credit grows between these while it is used up quickly. mostCredit is a share of the budget.
	leastCredit, mostCredit = 16 << 10, 0.01
	// reportGap spaces the requests of a bearer that has no budget, and so only counts.
	reportGap = 10 * time.Second
	// Unanswered calls may use callShare of a budget, pro rata, and spentShare once it is spent.
	callShare, spentShare = 0.03, 0.01
	// usualCall is the bytes of a call to three replicas, and firstCalls of those before their pace slows.
	usualCall, firstCalls = 240, 4 << 10

	// longerHeaders is what IPv6 adds to Headers.
	longerHeaders = 20

	countPrefix = "custody/bearer/"
)

// count is what both ends store of a bearer. Its bytes only grow within a Period.
type count struct {
	// Period and Limit are the hub's word, so a site needs no right clock, nor the newest charter.
	Period int64 `cbor:"1,keyasint"`
	Limit  int64 `cbor:"2,keyasint"`
	// Own and Peers are the bytes that each end may have sent.
	Own   int64 `cbor:"3,keyasint"`
	Peers int64 `cbor:"4,keyasint"`
	// At is when the site last paid what it owed, in Unix seconds by the hub's clock.
	At int64 `cbor:"5,keyasint"`
	// Pooled is the hub's sum of all the counts of the bearer's carrier, if that has a budget.
	Pooled int64 `cbor:"6,keyasint,omitempty"`
}

type storedCount struct {
	Count count `cbor:"1,keyasint"`
	// Owed is what this replica has sent on no credit.
	Owed int64 `cbor:"2,keyasint,omitempty"`
	// Refilled is when this replica's savings will be whole again, in Unix seconds.
	Refilled int64 `cbor:"3,keyasint,omitempty"`
}

// credit is a request for bytes, or the grant that answers it.
type credit struct {
	count
	token   uint32
	granted bool
	// first is set on a leader's first request.
	first bool
	// owed is spent already, and is granted whatever is left.
	bytes, owed int64
}

// account is one end's side of that.
type account struct {
	*peer
	count
	// balance is what may still be sent. It is below zero while bytes are owed.
	balance, step int64
	// noted is the debt that the disk has.
	noted int64
	// refilled is when the savings will be whole again.
	refilled time.Time
	// total is all that this process has sent for this bearer, whichever it crossed.
	total int64
	// asking is the open request, and asked when the last one first left. settled is set once one is granted.
	asking  *credit
	asked   time.Duration
	settled bool
	// given is the last grant, which is repeated if its request is. It is not sent until stored.
	given  *credit
	stored bool
	// refused is set while the hub's last echo has said that the budget is spent.
	refused bool
	// reckoned is set once a hub has allowed for what earlier leaders may have owed.
	reckoned bool
	alarm    *loop.Alarm
	loan     loan
}

func (a *account) key() string { return fmt.Sprintf("%s%d/%d", countPrefix, a.node, a.id) }

func (a *account) load() {
	a.alarm = loop.NewAlarm(a.loop, a.askIfDue)
	if a.id == 0 {
		return
	}
	if value, ok := a.kv.Get(a.key()); ok {
		stored, _ := wire.DecodeOwn[storedCount](value) // the peer has it too
		a.count, a.balance, a.noted = stored.Count, -stored.Owed, stored.Owed
		a.refilled = time.Unix(stored.Refilled, 0)
	}
}

func (a *account) save() {
	var batch disk.Batch
	a.noted = max(-a.balance, 0)
	batch.Set(a.key(), wire.Encode(storedCount{a.count, a.noted, max(a.refilled.Unix(), 0)}))
	a.kv.Write(&batch)
}

// restart is for a new spell of activity, in which no earlier credit holds.
func (a *account) restart() {
	a.balance, a.step, a.asking, a.given = min(a.balance, 0), leastCredit, nil, nil
	a.settled, a.reckoned = false, false
	if p := a.pool(); p != nil {
		p.restart()
		a.loan.lent = min(a.loan.lent, a.needs(headroom))
		a.limit()
	}
}

// limit is the period's budget, or 0 if there is none.
func (a *account) limit() int64 {
	if a.id == 0 {
		return 0
	}
	if a.isSite() {
		return cmp.Or(a.Limit, a.terms.Allowance(a.Period))
	}
	if now := a.terms.Budget.Period(a.TrustedNow()); a.listed() && now > a.Period {
		a.renew(now)
	} else if a.listed() && now+1 < a.Period {
		a.Period = now // the clock was wrong, and the bytes are recent
	}
	a.Limit = a.terms.Allowance(a.Period)
	if p := a.pool(); p != nil {
		p.note(a)
		a.Limit, a.Pooled = a.terms.Allowance(a.Period)+a.loan.lent, p.used+p.unknown
	}
	return a.Limit
}

// renew begins a period. A site hears of it late, and may have spent its last credit meanwhile.
func (a *account) renew(period int64) {
	a.count, a.balance, a.given = count{Period: period, At: a.At}, min(a.balance, 0), nil
	a.loan.lent = 0
	if a.isSite() && a.settled {
		a.balance -= 2 * a.step
	}
	a.trunk.reviewSoon()
}

func (a *account) used() int64 {
	a.limit()
	return max(a.Own+a.Peers-a.balance, 0)
}

func (a *account) spent() bool {
	limit := a.limit()
	return limit > 0 && a.terms.Spendable(limit)-a.Own-a.Peers < leastCredit/2 && a.room() == 0 && !a.mayBorrow()
}

// room is how many full datagrams of symbols may be sent.
func (a *account) room() int {
	if a.limit() == 0 {
		return maxBlocks
	}
	return int(min(max(a.balance, 0)/(fullSize+longerHeaders), maxBlocks))
}

// affords reports whether a status may be sent on no credit. Each of the site's replicas may owe as much,
// and the hub as much again for its answers. A hub always answers, or a site that has lost its disk
// would never learn to stop. Half of what is held back stays for such sites.
func (a *account) affords(bytes int64) bool {
	const debtors = 6
	limit := a.limit()
	left := (limit+a.terms.Spendable(limit))/2 - a.Own - a.Peers
	return limit == 0 || !a.isSite() || debtors*(bytes-a.balance) <= max(left, 0) || a.untilRenewed(a.loop.Elapsed()) <= 0
}

// indebted reports whether this replica has made its first calls in vain, in this process or an earlier one.
func (a *account) indebted() bool {
	return slices.ContainsFunc(a.trunk.bearers, func(b *peer) bool {
		return (b == a.peer || a.routed(b)) && b.account.balance < -firstCalls && b.account.limit() > 0
	})
}

func (a *account) spend(bytes int64) {
	if a.id != 0 {
		a.balance -= bytes
		if a.limit() > 0 && -a.balance > a.noted {
			a.save()
		}
		a.watch()
	}
}

// untilRenewed is how long after some time the count's period ends, by this node's clock.
func (a *account) untilRenewed(after time.Duration) time.Duration {
	return a.terms.Budget.Start(a.Period+1).Sub(a.TrustedNow()) + a.loop.Elapsed() - after
}

// callRate is the bytes a second that unanswered calls may take, or 0 for any.
func (a *account) callRate() float64 {
	share, budget := callShare, a.terms.Budget
	if a.spent() {
		share = spentShare
	}
	return share * float64(budget.Bytes) / budget.Length().Seconds()
}

func (a *account) timeToAfford(bytes int64) time.Duration {
	if rate := a.callRate(); rate > 0 {
		return time.Duration(float64(bytes) / rate * float64(time.Second))
	}
	return 0
}

// watch sets the alarm if a request is due.
func (a *account) watch() {
	switch {
	case a.id == 0 || a.asking != nil || !a.path.confirmed:
	case !a.settled:
		a.alarm.Within(0)
	case a.limit() == 0 || a.spent():
		if a.balance < -leastCredit {
			a.alarm.Within(a.asked + reportGap - a.loop.Elapsed())
		}
	case a.balance < a.step/2:
		a.alarm.Within(0)
	}
}

// answered is for each echo. A site whose budget is spent must ask, to learn of more.
func (a *account) answered() {
	if a.id != 0 && (a.asking != nil || a.isSite() && a.spent()) {
		a.alarm.Within(a.path.retry() / 2)
	}
	a.watch()
}

// refusal is what a hub adds to each echo once the budget is spent. A site that has lost
// its disk then learns to stop from one call, where a request would take three round trips.
func (a *account) refusal() *credit {
	if a.isSite() || !a.spent() {
		return nil
	}
	return &credit{count: a.count, granted: true}
}

// askIfDue sends a request, or the open one again. A site that was refused asks only to pay its debt.
func (a *account) askIfDue() {
	if !a.sending() || !a.path.confirmed || a.refused && a.asking == nil && a.balance > -firstCalls/2 {
		return
	}
	a.topUp()
	now, limit := a.loop.Elapsed(), a.limit()
	if a.asking == nil {
		if since := now - a.asked; a.settled && since < 2*a.path.retry() {
			a.step = min(4*a.step, a.mostStep())
		} else if since > 8*a.path.retry() {
			a.step = leastCredit
		}
		a.asking, a.asked = &credit{token: a.loop.Rand().Uint32(), first: !a.settled, owed: max(-a.balance, 0)}, now
		if limit > 0 || !a.settled {
			a.asking.bytes = a.step
		}
	}
	a.say(*a.asking)
	a.alarm.Within(a.path.retry() + (now-a.asked)/2)
}

func (a *account) mostStep() int64 { return max(int64(mostCredit*float64(a.limit())), 4*leastCredit) }

func (a *account) say(c credit) {
	a.limit()
	c.count = a.count
	if a.path.confirmed {
		a.path.send(errand{status: &status{credit: &c}, to: a.path.destinations()})
	}
}

// heard takes the peer's word. Every replica does, so that a new leader at each end loses nothing.
func (a *account) heard(c *credit, leads bool) {
	a.merge(c.count)
	switch {
	case !leads:
		if !c.granted && c.Period == a.Period {
			a.Peers = max(a.Peers, c.Own+c.bytes+c.owed) // the leader's answer is not passed on
		}
		a.commit(func() {})
	case !c.granted:
		a.grant(c)
	case a.asking != nil && a.asking.token == c.token:
		a.take(c)
	}
}

func (a *account) merge(theirs count) {
	a.limit()
	if a.isSite() && (theirs.Period > a.Period || theirs.Period+1 < a.Period) || theirs.Period == a.Period+1 {
		a.renew(theirs.Period)
	}
	if theirs.Period < a.Period {
		return
	}
	a.Own, a.Peers, a.At = max(a.Own, theirs.Peers), max(a.Peers, theirs.Own), max(a.At, theirs.At)
	if a.isSite() {
		a.Limit, a.Pooled = theirs.Limit, max(a.Pooled, theirs.Pooled)
	} else if p := a.pool(); p != nil {
		p.recall(a, theirs)
		a.topUp()
	}
}

func (a *account) grant(request *credit) {
	if a.given != nil && a.given.token == request.token {
		if a.stored {
			a.say(*a.given)
		}
		return
	}
	if !a.isSite() {
		a.reckon(request.first)
	}
	given := &credit{token: request.token, granted: true, bytes: request.bytes, owed: request.owed}
	a.Peers += given.owed
	a.topUp()
	if a.limit() > 0 {
		given.bytes = max(min(given.bytes, (a.terms.Spendable(a.limit())-a.Own-a.Peers)/2), 0)
	} else {
		given.bytes = 0
	}
	a.Peers += given.bytes
	a.given, a.stored = given, false
	a.commit(func() {
		if a.given == given {
			a.stored = true
			a.say(*given)
		}
	})
}

// reckon is for a request of the site's. If either end has a new leader, the last may have
// called or echoed in vain since the request before, and taken its debt with it.
func (a *account) reckon(newLeader bool) {
	now := a.TrustedNow()
	if limit := a.limit(); limit > 0 && a.At > 0 && (newLeader || !a.reckoned) {
		silence := now.Sub(later(time.Unix(a.At, 0), a.terms.Budget.Start(a.Period)))
		lost := 3*firstCalls + int64(2*a.callRate()*silence.Seconds())
		if newLeader {
			lost += 3 * a.mostSavings()
		}
		a.Peers += max(min(lost, a.terms.Spendable(limit)-a.Own-a.Peers), 0)
	}
	a.At, a.reckoned = now.Unix(), true
}

// take stores a grant, and then may spend it.
func (a *account) take(c *credit) {
	request := a.asking
	request.token++ // a repeat of the grant must not count again
	a.alarm.Stop()
	a.commit(func() {
		if a.asking != request {
			return
		}
		if c.Period == a.Period {
			a.balance, a.refilled = a.balance+c.bytes+c.owed, time.Time{}
		}
		if a.noted > 0 {
			a.save()
		}
		a.asking, a.settled = nil, true
		a.topUp()
		a.watch()
		a.wake()
	})
}

func (a *account) commit(done func()) {
	if a.pool() != nil {
		a.limit() // which brings the pool's sums up to date
	}
	a.save()
	a.kv.Sync(func() {
		done()
		a.trunk.reviewSoon()
	})
}

// over is a run's IP bytes to some addresses.
func (r *Run) over(to []netip.AddrPort) int64 {
	bytes := int64(len(to)) * r.Bytes(r.Count)
	for _, address := range to {
		if address.Addr().Is6() {
			bytes += int64(r.Count) * longerHeaders
		}
	}
	return bytes
}

// charge counts a run that is about to leave for some addresses, and reports whether it may.
func (a *account) charge(run *Run, to []netip.AddrPort) bool {
	if len(a.trunk.bearers) == 0 {
		return true
	}
	bytes := run.over(to)
	if a.id == 0 {
		// Calls to a site that is off cross nothing, and would use up its budgets.
		if run.status == nil || a.justHeard() {
			a.trunk.chargePlanned(bytes)
		}
		return true
	}
	if !a.affords(bytes) {
		return false
	}
	a.spendWherever(bytes)
	return true
}

// spendWherever charges every bearer that the bytes may cross.
func (a *account) spendWherever(bytes int64) {
	a.total += bytes
	for _, b := range a.trunk.bearers {
		if b == a.peer || a.routed(b) && (!a.up || a.path.unanswered > 1) {
			if a.failed {
				b.account.withdraw(bytes)
			}
			b.account.spend(bytes)
		}
	}
}

// Recall implements Links.
func (l *Layer) Recall(node contact.Node, ways []Way) {
	for _, way := range ways {
		if p := l.trunk(node).bearer(contact.Bearer{Name: way.Bearer}.ID()); p != nil && way.Bearer != "" {
			a, before := &p.account, p.account.count
			limit := a.Limit
			if a.pool() != nil {
				limit = a.terms.Allowance(way.Period) + way.Lent
			}
			a.merge(count{Period: way.Period, Limit: limit, Own: way.Used - way.Sent, Peers: way.Sent})
			if a.count != before {
				a.commit(func() {})
			}
		}
	}
}

// Charge counts bytes that a radio has added to a bearer's runs, such as a tunnel's own.
func (l *Layer) Charge(node contact.Node, id contact.BearerID, bytes int64) {
	if p := l.trunk(node).bearer(id); p != nil {
		p.account.spendWherever(bytes)
		p.seat.add(bytes)
	} else if id == 0 {
		l.trunk(node).planned.seat.add(bytes)
	}
}
