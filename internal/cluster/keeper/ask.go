package keeper

import (
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// askPatience is how long, in wall time, an asking that lacks answers keeps
// later ones waiting.
const askPatience = syncPatience + 500*time.Millisecond

// goal is what an asking must reach. Each includes those below it.
type goal uint8

const (
	nothing goal = iota
	// looked has found everything that was recorded before it began.
	looked
	// recorded will also be found by every later look.
	recorded
)

type waiter struct {
	goal goal
	// news is merged when the waiter's first asking begins.
	news known.Value
	done func()
	// declaration replaces the goal, if set.
	declaration *Declaration
	// everyone also asks the nodes that are no keepers.
	everyone bool
	// patient waits for each answer that may yet come, and not only for a quorum.
	patient bool
	// strict is never ended by Config.TrustLog.
	strict bool
	// hidden is set if it is about an app that an older program is not shown.
	hidden bool
}

// reach is what some answers reach: for the site and its upgrade, and for the other apps.
type reach struct{ shown, hidden goal }

func (r reach) serves(w *waiter) bool {
	if w.hidden {
		return w.declaration == nil && w.goal <= r.hidden
	}
	return w.declaration == nil && w.goal <= r.shown
}

func (w *waiter) isPatient() bool { return w.patient }

func (w *waiter) mayTrustLog() bool { return !w.strict }

// asker runs one asking at a time, for all the waiters that came before it began.
type asker struct {
	asking *asking
	// waiting have joined an asking. queued have come since it began.
	waiting, queued []*waiter
	// guests are asked although no roster names them, which makes them sure.
	guests []lan.Peer
	// lastAnswers are those of the latest pass, and outlast its asking.
	lastAnswers map[lan.Peer]known.Answer
	awake       bool
	slow        *loop.Alarm
	// gapAt, unless 0, is when the silent keepers will have had their time to close a gap.
	gapAt time.Duration
}

// asking is two passes over the keepers, with no change of any value in between.
//
// One pass is not enough. A keeper could answer, lose its disk, and catch up from
// others that had yet to store the value; the record would then be a copy short.
type asking struct {
	nonce uint64
	// asked is whom the first pass went to, and pending who has yet to answer this one.
	asked, pending []*peer
	// answers are this pass's. first are the first pass's, during the second.
	answers, first map[lan.Peer]known.Answer
	// hidden has this pass's as they count for the apps that an older program is not shown.
	hidden map[lan.Peer]known.Answer
	// reached is what the first pass reached, once the second has begun.
	reached reach
	overdue bool
}

func (k *Keeper) initAsker() {
	k.slow = loop.NewAlarm(k.loop, func() {
		k.asking.overdue = true
		k.wake()
		k.changed("")
	})
}

// Look calls done once this node holds everything that was recorded before now, of the site and of any
// apps that are named. That waits for as long as too few keepers answer.
func (k *Keeper) Look(done func(), apps ...string) {
	k.wait(&waiter{goal: looked, done: done, hidden: slices.ContainsFunc(apps, isHidden)})
}

// Record adds news, and calls done once all that this node holds is recorded. The
// values may by then have grown by what the keepers knew. News counts as chosen under the present declaration.
func (k *Keeper) Record(news known.Value, done func()) {
	k.wait(&waiter{goal: recorded, news: news, done: done, hidden: hasHidden(news)})
}

// Survey adds news, and calls done once those in reach have answered, however few.
func (k *Keeper) Survey(news known.Value, done func()) {
	k.wait(&waiter{goal: nothing, news: news, done: done})
}

// Canvass calls done once every node in reach has answered, whether or not it is a keeper.
// whole says that they hold every record: they are a read quorum, or they include
// all of the cluster's controllers, which alone make records, and those are sure.
func (k *Keeper) Canvass(controllers int, done func(whole bool)) {
	k.wait(&waiter{goal: nothing, everyone: true, done: func() {
		heard, sure := asking{answers: k.lastAnswers}, 0
		for index := range controllers {
			if k.lastAnswers[lan.Replica(index)].Trust == known.Sure {
				sure++
			}
		}
		done(sure == controllers || k.judge(heard.answer) >= looked)
	}})
}

// Probe reports whether a write quorum of a roster answers now. A session outlasts its node for a while.
func (k *Keeper) Probe(roster known.Roster, done func(answers bool)) {
	k.wait(&waiter{goal: nothing, patient: true, done: func() {
		heard := asking{answers: k.lastAnswers}
		done(roster.Count(heard.answer).Stored())
	}})
}

// Review looks again at whether the log must be trusted.
func (k *Keeper) Review() { k.wake() }

func (k *Keeper) wait(w *waiter) {
	w.news.Declared = k.site.Declared
	k.queued = append(k.queued, w)
	k.wake()
}

func (k *Keeper) wake() {
	if !k.awake && !k.config.Self.Machine {
		k.awake = true
		k.loop.Post(k.step)
	}
}

// startOver voids the asking. If it went on after a value had grown, two askers
// could each record what the other had not seen.
func (k *Keeper) startOver() {
	k.asking = nil
	k.slow.Stop()
	k.wake()
}

// rewired follows a session's start or end, or a change in a peer's trust.
func (k *Keeper) rewired(p *peer) {
	k.changed("")
	if a := k.asking; a != nil && (k.wanted(p) && a.reached.shown == nothing || slices.Contains(a.asked, p) && k.peer(p.node) != p) {
		k.startOver()
	}
	k.wake()
}

func (k *Keeper) wanted(p *peer) bool {
	return p.speaks && (!p.node.Machine || k.site.Keeps(p.node) || slices.Contains(k.guests, p.node))
}

// wantedPeers lists those that are wanted, in order, with no look at a wide site's other machines.
func wantedPeers(k *Keeper) []*peer {
	controllers, _ := k.locate(lan.Machine(0))
	peers := append(make([]*peer, 0, 8), k.peers[:controllers]...)
	for _, roster := range k.site.Rosters {
		for _, machine := range roster.Machines {
			peers = append(peers, k.peer(lan.Machine(machine)))
		}
	}
	for _, guest := range k.guests {
		peers = append(peers, k.peer(guest))
	}
	peers = slices.DeleteFunc(peers, func(p *peer) bool { return p == nil || !p.speaks })
	slices.SortFunc(peers, func(x, y *peer) int { return comparePeers(x.node, y.node) })
	return slices.Compact(peers)
}

// doubtful reports whether a look would make any keeper sure.
func (k *Keeper) doubtful() bool {
	return len(k.site.Rosters)+len(k.guests) > 0 && slices.ContainsFunc(wantedPeers(k), func(p *peer) bool { return p.unassured() || p.incomplete() })
}

func (p *peer) unassured() bool { return p.trust != known.Sure && !p.assured }

func (k *Keeper) step() {
	k.awake = false
	if a := k.asking; a != nil {
		k.advance(a)
	}
	a := k.asking
	stuck := a != nil && a.reached.shown == nothing && a.quiet() && len(k.queued) > 0
	if stuck || a == nil && (len(k.waiting)+len(k.queued) > 0 || k.doubtful()) {
		k.begin()
	}
}

// quiet reports whether no further answer can be expected soon.
func (a *asking) quiet() bool { return len(a.pending) == 0 || a.overdue }

func (k *Keeper) begin() {
	for _, w := range k.queued {
		k.merge(w.news, nil)
	}
	k.waiting, k.queued = append(k.waiting, k.queued...), nil
	k.asking = &asking{asked: wantedPeers(k)}
	if slices.ContainsFunc(k.waiting, func(w *waiter) bool { return w.everyone }) {
		k.asking.asked = slices.DeleteFunc(slices.Clone(k.peers), func(p *peer) bool { return !p.speaks })
	}
	k.pass(k.asking.asked)
}

func (k *Keeper) pass(peers []*peer) {
	a := k.asking
	a.nonce, a.pending, a.answers, a.overdue = k.loop.Rand().Uint64()|1, slices.Clone(peers), map[lan.Peer]known.Answer{}, false
	k.lastAnswers, a.hidden = a.answers, map[lan.Peer]known.Answer{}
	k.slow.Stop()
	k.slow.Within(loop.Wall(k.loop, askPatience))
	for _, p := range peers {
		k.sendAll(p, packet{Ask: a.nonce})
	}
}

func (k *Keeper) hear(from *peer, m packet) {
	if a := k.asking; a != nil && m.Answer == a.nonce {
		a.answers[from.node] = known.Answer{Trust: m.Trust, Stored: !m.Stalled, Hosted: m.Hosted}
		a.hidden[from.node] = forHidden(k, a.answers[from.node], m.Standing)
		a.pending = slices.DeleteFunc(a.pending, func(p *peer) bool { return p == from })
		k.wake()
	}
}

// judge says what some answers reach in every roster that counts.
func (k *Keeper) judge(answer func(lan.Peer) (known.Answer, bool)) goal {
	if len(k.site.Rosters) == 0 {
		return nothing
	}
	reached := recorded
	for _, roster := range k.site.Rosters {
		if tally := roster.Count(answer); !tally.Looked() {
			return nothing
		} else if !tally.Stored() {
			reached = looked
		}
	}
	return reached
}

func (a *asking) answer(node lan.Peer) (known.Answer, bool) {
	answer, ok := a.answers[node]
	answer.Stored = answer.Stored && (a.first == nil || a.first[node].Stored)
	return answer, ok
}

func (a *asking) hiddenAnswer(node lan.Peer) (known.Answer, bool) {
	shown, ok := a.answer(node)
	answer := a.hidden[node]
	answer.Stored = answer.Stored && shown.Stored
	return answer, ok
}

// isOfUse reports whether a second pass would end some wait, or make some keeper sure, though older programs count for less.
func isOfUse(k *Keeper, a *asking, reached reach) bool {
	gains := func(p *peer) bool { return p.unassured() || p.incomplete() && reached.hidden >= looked }
	return slices.ContainsFunc(k.waiting, reached.serves) || slices.ContainsFunc(a.asked, gains)
}

func (k *Keeper) waitsFor(g goal) bool {
	return slices.ContainsFunc(k.waiting, func(w *waiter) bool { return w.goal == g })
}

func (k *Keeper) advance(a *asking) {
	reached := reach{shown: k.judge(a.answer), hidden: k.judge(a.hiddenAnswer)}
	enough := reached.shown == recorded || reached.shown == looked && (k.waitsFor(looked) || k.doubtful()) && (a.quiet() || !k.waitsFor(recorded))
	if reached.hidden != nothing {
		k.gapAt = 0
	}
	switch {
	case a.reached.shown != nothing && reached.shown >= a.reached.shown && reached.hidden >= a.reached.hidden:
		k.assure(a, a.reached.hidden >= looked)
		k.finish(a.reached.serves)
	case a.reached.shown != nothing:
		if a.quiet() {
			k.startOver()
		}
	case slices.ContainsFunc(k.waiting, func(w *waiter) bool { return w.declaration != nil }):
		if a.quiet() {
			k.conclude(a)
		}
	case slices.ContainsFunc(k.waiting, (*waiter).isPatient):
		if a.quiet() {
			k.finish((*waiter).isPatient)
		}
	case k.config.Gap != nil && hasGap(k, a, reached):
		k.merge(k.config.Gap(), nil)
		k.assure(a, true)
		k.startOver()
	case enough && (reached.hidden == reached.shown || a.quiet() && isOfUse(k, a, reached)):
		a.reached, a.first = reached, a.answers
		k.pass(slices.DeleteFunc(slices.Clone(a.asked), func(p *peer) bool { _, ok := a.first[p.node]; return !ok }))
	case a.quiet() && len(k.site.Rosters) == 0 && k.doubtful():
		k.assure(a, true)
		k.startOver()
	case a.quiet() && k.waitsFor(nothing):
		k.finish(func(w *waiter) bool { return w.goal == nothing })
	case a.quiet() && slices.ContainsFunc(k.waiting, (*waiter).mayTrustLog) && k.config.TrustLog != nil && k.config.TrustLog():
		k.finish((*waiter).mayTrustLog)
	}
}

// assure sends what a look found to those that were not sure. completes says that it counted for every app.
func (k *Keeper) assure(a *asking, completes bool) {
	for _, p := range a.asked {
		if p.unassured() || completes && p.incomplete() {
			filled := completes && !Hides(k, p.standing.Program)
			p.assured, p.completed = true, p.completed || filled
			k.sendAll(p, packet{Assure: true, Completes: filled})
		}
	}
}

// finish ends the asking, and tells the chosen waiters before any value can change.
func (k *Keeper) finish(chosen func(*waiter) bool) {
	k.startOver()
	waiting := k.waiting
	k.waiting = slices.DeleteFunc(slices.Clone(waiting), chosen)
	for _, w := range waiting {
		if chosen(w) {
			w.done()
		}
	}
}
