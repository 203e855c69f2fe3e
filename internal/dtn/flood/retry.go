package flood

import (
	"cmp"
	"math"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/protocol/message"
)

// A notice whose answer is overdue is stamped anew, so that every hop takes it for
// news. Custody saves time, but only this makes delivery certain. A site that is dead or
// deaf may be owed thousands, which would fill the links that it shares with others. So
// those go again in turns, unless the site has spoken and shown that one was lost.

const (
	// answerSlack is how long past the plan's round trip an answer may take.
	answerSlack = 30 * time.Minute
	// mostIgnored is how often a site's word counts as showing a loss.
	mostIgnored = 2
	// turnBytes go again in one turn. It lasts a round trip, or a silenceShare of the site's silence.
	turnBytes, silenceShare = 16 << 10, 4
)

// addressee is what limits the repeats to one site.
type addressee struct {
	// heard is when its latest notice came.
	heard time.Duration
	// spent is the bytes repeated in the turn that lasts until turnEnds.
	spent    int
	turnEnds time.Duration
	// answers is its AnswerTime, which a node of a wide fleet takes to hold until answersUntil.
	answers, answersUntil time.Duration
}

func (f *Flood) addressee(node contact.Node) *addressee {
	if f.addressees[node] == nil {
		f.addressees[node] = new(addressee)
	}
	return f.addressees[node]
}

func (f *Flood) expectAnswer(p *posting) {
	confirmed := !p.slot.Kind.Standing() || p.slot.Kind == message.KindShipment || p.slot.Kind.FromGround() && p.slot.Kind.HasEdition()
	if !confirmed || p.stands {
		return
	}
	to := f.addressee(p.slot.To)
	if f.loop.Elapsed() >= to.answersUntil {
		to.answers = f.AnswerTime(p.slot.To)
		if len(f.fleet.Sites) > f.fleet.Bounds.Crowded {
			to.answersUntil = f.loop.Elapsed() + answerSlack/10
		}
	}
	wait := to.answers
	p.answerBy = f.loop.Elapsed() + wait
	f.outbox.retry.Within(wait)
}

// AnswerTime is how long a site may take to confirm what is sent to it now.
func (f *Flood) AnswerTime(to contact.Node) time.Duration {
	now, self := f.config.Links.Now(), f.fleet.Self.Node
	if there, ok := f.fleet.Arrival(self, to, now); ok {
		if back, ok := f.fleet.Arrival(to, self, there.Add(lazyGap)); ok {
			return back.Sub(now) + answerSlack
		}
	}
	return 24 * time.Hour
}

func (f *Flood) retry() {
	var overdue []*posting
	now, soonest := f.loop.Elapsed(), time.Duration(math.MaxInt64)
	for slot, p := range f.outbox.posted {
		cluster := f.fleet.Sites[slot.To]
		switch {
		case p.answerBy == 0, p.waiting, cluster == nil:
		case slot.Kind == message.KindShipment && confirmsShipment(cluster, p):
		case p.answerBy > now:
			soonest = min(soonest, p.answerBy)
		default:
			overdue = append(overdue, p)
		}
	}
	slices.SortFunc(overdue, func(a, b *posting) int {
		return cmp.Or(cmp.Compare(a.signedAt, b.signedAt), compareSlots(a.slot, b.slot))
	})
	overdue = slices.DeleteFunc(overdue, func(p *posting) bool {
		waits := !f.takesTurn(p)
		if waits {
			soonest = min(soonest, f.addressee(p.slot.To).turnEnds)
		}
		return waits
	})
	if soonest < math.MaxInt64 {
		f.outbox.retry.Within(max(soonest-now, answerSlack))
	}
	slices.SortFunc(overdue, func(a, b *posting) int { return compareSlots(a.slot, b.slot) })
	for _, p := range overdue {
		p.repeated = true
		f.queuePosting(p, false)
	}
}

// confirmsShipment is false once for a cluster that has a whole patch and has not built it. If it runs release 3.0,
// its inventory does not say whether it has this shipment, or a lost one with the same stamp.
func confirmsShipment(cluster *fleet.Site, p *posting) bool {
	return cluster.Confirms(p.signed.Stamp) && (p.repeated || !cluster.HasAWholePatch())
}

// takesTurn reports whether an overdue posting may go again now, and counts it if so.
func (f *Flood) takesTurn(p *posting) bool {
	to, now := f.addressee(p.slot.To), f.loop.Elapsed()
	if to.heard > p.signedAt && p.ignored < mostIgnored {
		p.ignored++
		return true
	}
	if now >= to.turnEnds {
		to.spent, to.turnEnds = 0, now+max(f.AnswerTime(p.slot.To), (now-to.heard)/silenceShare)
	}
	if to.spent >= turnBytes {
		return false
	}
	to.spent += len(p.signed.Signed)
	return true
}
