package link

import (
	"net/netip"
	"slices"
	"time"

	"lodestar/internal/platform/loop"
)

// This file decides where a peer's datagrams go, for a node with no radio.
//
// They start out to every address that the charter lists, which needs no answer. On a
// short link the node also sends challenges, and only the peer's leader echoes them. An
// address that has brought an echo gets each datagram once, and the leader passes it on.
// Any other address that the peer is heard from, such as a NAT's, gets one challenge and
// nothing else until its echo comes. So a copied datagram redirects and amplifies nothing.
const (
	// keepalive is under the 30 s after which some firewalls forget an exchange. The end
	// that leads waits keepaliveLead longer, so that only one of them calls.
	keepalive, keepaliveLead = 25 * time.Second, 2 * time.Second
	// firstKeepalive follows the last symbol. More work is likeliest then, and a new leader
	// cannot reach a site behind NAT until that calls.
	firstKeepalive = 5 * time.Second
	// brokenOff is the pause after which a peer that had more to send is called.
	brokenOff = time.Second
	// lapseCalls must go unanswered, for answerSlack, before an address is in doubt.
	lapseCalls = 3
	// isolatedAfter, a wall time, is how long a site's leader calls in vain before another replica tries.
	// The ground's waits longer, since its operators notice a change of leader, and its neighbours may just be off.
	isolatedAfter, groundIsolatedAfter = 2 * time.Minute, 10 * time.Minute
	// maxStrangers bounds the new addresses that are being challenged at once.
	maxStrangers = 8
	// maxCalls bounds the calls whose echoes are still taken, and maxErrands what waits to leave.
	maxCalls, maxErrands = 16, 2 * maxStrangers
)

// path is the way to a peer over IP.
type path struct {
	*peer
	// address last brought an echo. While it is confirmed, nothing but calls goes elsewhere.
	address   netip.AddrPort
	confirmed bool
	// proven is when it last showed that it works, and moved when it was taken up.
	proven, moved, triedUDP time.Duration

	// calls went to addresses that are the peer's, and strangers to others.
	calls, strangers []challenge
	errands          []errand
	// unanswered counts the calls since the peer last showed that it hears.
	unanswered          int
	firstCall, lastCall time.Duration
	// roused makes a call due at once.
	roused   bool
	rousedAt time.Duration
	// callCost is the bytes from one unanswered call to the next, and spentThen the account's total at the last.
	callCost, spentThen int64
	// pressed counts the peer's calls that have followed one another as closely as unanswered ones do.
	pressed    int
	lastCalled time.Duration
	// spoke is when anything was last sent, and worked when symbols last went either way.
	spoke, worked time.Duration
	calling       *loop.Alarm
}

// challenge is a status that awaits its echo.
type challenge struct {
	token uint32
	to    []netip.AddrPort
	left  time.Duration
}

// errand is a status for particular addresses.
type errand struct {
	status   *status
	to       []netip.AddrPort
	stranger bool
	made     time.Duration
}

// token names a challenge. It need not be secret, since only the peer can seal an echo.
func (r *Run) token() uint32 { return uint32(r.incarnation+r.sequence)<<1 | 1 }

// roams reports whether the peer is to be sought wherever it answers. A long link
// cannot wait for that, and a radio or release 2.0 echoes nothing.
func (p *peer) roams() bool {
	return p.ip && p.sending() && p.converses(p.Now()) && (p.receiver.current == nil || p.receiver.current.echoes)
}

// destinations is where the peer's datagrams go now.
func (w *path) destinations() []netip.AddrPort {
	switch {
	case w.confirmed:
		return []netip.AddrPort{w.address}
	case w.id != 0:
		return nil
	}
	return w.everywhere()
}

func (w *path) everywhere() []netip.AddrPort {
	var listed []netip.AddrPort
	if w.id == 0 || w.isSite() {
		listed = w.radio.Addresses(w.node, w.id)
	}
	if IsTunnel(w.address) && len(w.tunnels()) > 0 {
		return listed // it would be dialled again, and again
	}
	return including(listed, w.address)
}

func including(addresses []netip.AddrPort, address netip.AddrPort) []netip.AddrPort {
	if !address.IsValid() || slices.Contains(addresses, address) {
		return addresses
	}
	return append(slices.Clip(addresses), address)
}

// copies is how many times each datagram crosses the link.
func (w *path) copies() int64 {
	if !w.ip || w.confirmed || w.id != 0 {
		return 1
	}
	return int64(max(len(w.everywhere()), 1))
}

// heard takes a run's datagrams until end, once the receiver has.
func (w *path) heard(run *Run, end int, from netip.AddrPort, fresh bool, arrived time.Duration) {
	s := w.receiver.current
	if s == nil || s.incarnation != run.incarnation || !s.echoes {
		return
	}
	if fresh && run.status != nil {
		w.heardStatus(run, from, arrived)
	} else if fresh {
		w.worked = arrived
	}
	// A hub whose budget is spent has no use for an address, until it must answer a request.
	needless := w.account.refusal() != nil && run.status != nil && run.status.credit == nil
	if run.sequence+uint64(end) == s.next && !needless {
		w.heardFrom(from, fresh)
	}
	if w.confirmed {
		// Sooner than any call that this can make due, and cheap enough for every datagram.
		w.calling.Within(w.retry())
	}
}

// heardFrom takes the source of the peer's newest datagram. A copy of it counts
// too, since the copy may have outrun the real one.
func (w *path) heardFrom(from netip.AddrPort, fresh bool) {
	if w.confirmed && from == w.address || w.receiver.delay > shortDelay || w.outranked(from) {
		return
	}
	if !fresh && w.account.limit() > 0 {
		return // or anyone could spend the budget
	}
	now, most := w.loop.Elapsed(), maxStrangers
	if !fresh {
		most /= 2 // anyone can replay, and must not crowd the peer out
	}
	recent, asked := 0, false
	note := func(to netip.AddrPort, at time.Duration) {
		if now-at < w.retry() {
			recent, asked = recent+1, asked || to == from
		}
	}
	for _, c := range w.strangers {
		note(c.to[0], c.left)
	}
	for _, e := range w.errands {
		if e.stranger {
			note(e.to[0], e.made)
		}
	}
	if !asked && recent < most {
		w.send(errand{status: &status{challenge: true}, to: []netip.AddrPort{from}, stranger: true})
	}
}

// heardStatus answers a challenge, and takes an echo.
func (w *path) heardStatus(run *Run, from netip.AddrPort, arrived time.Duration) {
	if run.status.challenge {
		to := []netip.AddrPort{from}
		if known := w.destinations(); !slices.Contains(known, from) && IsTunnel(from) == IsTunnel(w.address) {
			to = including(known, from) // a copy may have outrun the real one
		}
		w.send(errand{status: &status{echo: run.token(), credit: w.account.refusal()}, to: to})
		w.called(arrived)
	}
	if run.status.echo == 0 || !w.roams() {
		return
	}
	w.account.refused = run.status.credit != nil
	for _, c := range slices.Concat(w.calls, w.strangers) {
		switch {
		case c.token != run.status.echo:
		case len(c.to) == 1 && IsTunnel(c.to[0]) == IsTunnel(from):
			w.confirm(c.to[0], arrived-c.left)
		case slices.Contains(c.to, from):
			w.confirm(from, arrived-c.left)
		}
	}
}

// called calls back a peer that keeps calling, since it may not be hearing the echoes.
func (w *path) called(arrived time.Duration) {
	w.pressed++
	if arrived-w.lastCalled > 2*w.retry() {
		w.pressed = 1
	}
	w.lastCalled = arrived
	if w.pressed == downCalls && w.confirmed && w.unanswered == 0 && arrived-w.lastCall > downAfter {
		w.rouse()
	}
}

// rouse has the peer called at once.
func (w *path) rouse() {
	w.unanswered, w.roused, w.rousedAt = 0, true, w.loop.Elapsed()
	w.calling.Within(0)
}

func (w *path) confirm(address netip.AddrPort, roundTrip time.Duration) {
	if w.outranked(address) {
		return
	}
	defer w.account.answered()
	w.unanswered, w.proven, w.roused = 0, w.loop.Elapsed(), false
	w.answers()
	w.trunk.reviewOtherHubs() // less of its budget may be left
	if w.confirmed && address == w.address {
		return
	}
	w.trunk.reviewSoon()
	if address != w.address {
		w.loop.Log().Debug("a neighbour answers at a new address", "node", w.node, "address", address)
	}
	w.address, w.confirmed, w.moved, w.triedUDP = address, true, w.proven, w.proven
	if IsTunnel(address) {
		checkRivals(w.peer)
	}
	w.wake()
	w.startFlow(roundTrip)
	if len(w.sender.blocks) > 0 {
		w.sender.probe(true) // the answer shows what went astray
	}
}

// lapse sends to every address again, at the plan's rate, as a link with no way back does.
func (w *path) lapse() {
	w.confirmed = false
	w.endFlow()
}

// restart is for a contact that opens.
func (w *path) restart() {
	w.lapse()
	if w.ip {
		w.rouse()
	}
}

// newLeader is for another process at the peer, perhaps of another release.
func (w *path) newLeader() {
	w.lapse()
	w.unanswered = 0
	w.calling.Within(0)
}

func (w *path) send(e errand) {
	e.made = w.loop.Elapsed()
	w.errands = append(w.errands[max(len(w.errands)+1-maxErrands, 0):], e)
	w.pumping.Within(0)
}

// runErrands sends at once, since the time that an echo takes is measured.
func (w *path) runErrands() {
	now := w.loop.Elapsed()
	for _, e := range w.errands {
		if now-e.made > w.retry() {
			continue // no contact was open
		}
		run := w.sender.statusRun(e.status)
		if list := &w.calls; e.status.challenge {
			if e.stranger {
				list = &w.strangers
			}
			*list = append((*list)[max(len(*list)+1-maxCalls, 0):], challenge{run.token(), e.to, now})
		}
		w.stats.Acks += run.Bytes(1)
		w.emit(run, e.to)
	}
	w.errands = nil
}

// retry is how long an echo may take.
func (w *path) retry() time.Duration {
	roundTrip := w.window.Delay + w.receiver.delay
	if w.flow != nil {
		roundTrip = w.fleetTime(w.flow.RoundTrip())
	}
	return roundTrip + max(brokenOff, w.timing.Jitter)
}

// nextCall is when to challenge the peer: soon if something is amiss, and otherwise
// often enough to keep a way open through NAT and firewalls.
func (w *path) nextCall() time.Duration {
	r := &w.receiver
	if w.id != 0 {
		if due, differs := w.bearerCall(); differs {
			return due
		}
	}
	if w.roused {
		return 0
	}
	if w.unanswered > 0 {
		return w.lastCall + max(min((w.lastCall-w.firstCall)/4, keepalive), w.retry())
	}
	// Two replicas that both think they lead answer each call twice, and each answer makes the address lapse.
	if !w.confirmed {
		return w.lastCall + w.retry()
	}
	quiet := min(w.spoke, r.heard)
	due := quiet + min(max(quiet-w.worked, firstKeepalive)*2-firstKeepalive+w.timing.Jitter, keepalive)
	if w.flow == nil {
		due = quiet + keepalive // a busy receiver seldom speaks on such a link
	}
	if w.leads() {
		due += keepaliveLead
	}
	if !r.resting {
		due = min(due, max(r.heard, w.lastCall)+w.retry()+w.lead())
	}
	if w.flow != nil {
		if overdue, waiting := w.flow.Overdue(); waiting {
			due = min(due, w.fleetTime(overdue))
		}
	}
	return due
}

// watch sets the alarm for the next call.
func (w *path) watch() {
	if !w.confirmed {
		return
	}
	if due := w.nextCall(); due != never {
		w.calling.Within(due - w.loop.Elapsed())
	}
}

func (w *path) callIfDue() {
	if !w.roams() {
		w.lapse()
		if w.sending() {
			w.calling.Within(keepalive) // the way back may open later
		}
		return
	}
	now := w.loop.Elapsed()
	if now >= w.nextCall() {
		w.call(now)
	}
	w.tryUDP(now)
	if w.id != 0 {
		w.expectCall()
	}
	if due := w.nextCall(); due != never {
		w.calling.Within(due - now)
	}
}

func (w *path) call(now time.Duration) {
	to := w.destinations()
	if w.unanswered == 0 {
		w.firstCall = now
	} else {
		w.callCost = w.account.total - w.spentThen
	}
	if w.unanswered > 0 || !w.confirmed {
		to = w.everywhere() // the peer may have a new leader
	}
	if w.unanswered == 1 {
		w.chargeAstray()
	}
	silence := now - w.firstCall
	if w.givesUp(silence) {
		w.lapse()
		w.fails(w.firstCall)
	}
	if w.unanswered > 0 && silence >= w.fleetTime(tunnelAfter) || IsTunnel(w.address) && !slices.Contains(to, w.address) {
		// Its own datagram, since the peer echoes only the first copy that it hears.
		if tunnels := w.tunnels(); len(tunnels) > 0 {
			defer w.send(errand{status: &status{challenge: true}, to: tunnels})
		}
	}
	if w.isolated(now) {
		w.sender.setIgnored(ignoredAfter)
	}
	w.unanswered, w.lastCall, w.roused, w.spentThen = w.unanswered+1, now, false, w.account.total
	w.send(errand{status: &status{challenge: true, poll: w.awaitsTally()}, to: to})
}

// givesUp reports whether calls have gone unanswered for long enough to show that the way has failed.
func (w *path) givesUp(silence time.Duration) bool {
	if w.id == 0 {
		return w.unanswered >= lapseCalls && silence > answerSlack
	}
	return silence >= downAfter && (w.unanswered >= downCalls || !w.up)
}

// isolated reports whether this computer's own way out may be broken. Behind NAT its siblings
// hear nothing that it misses, so they cannot find it deaf.
func (w *path) isolated(now time.Duration) bool {
	patience := w.fleetTime(isolatedAfter)
	if w.self == w.ground {
		patience = w.fleetTime(groundIsolatedAfter)
	}
	if now-w.firstCall < patience {
		return false
	}
	for _, other := range w.ordered {
		if other.account.spent() || other.receiver.heard > now-patience {
			return false
		}
	}
	return true
}
