package link

import (
	"time"

	"lodestar/internal/dtn/contact"
)

// Only a hub knows of work that a better bearer is up for, and refuses: it may not fit in what is left
// of the budget. Behind NAT only the site can open the standby, so the hub asks it to by the better one.
const (
	// summonsLife is how long a standby stays awake after its summons, and after its last work.
	summonsLife = 30 * time.Second
	summonsKind = 4
)

// Summon implements Links.
func (l *Layer) Summon(node contact.Node, id contact.BearerID) { l.trunk(node).summon(id) }

func (t *trunk) summon(id contact.BearerID) {
	if p := t.bearer(id); p != nil && p.active {
		p.awakeUntil = t.loop.Elapsed() + summonsLife
		t.reviewSoon()
	}
}

// summoned reports whether a standby is to stay awake, and has that reviewed when it may end.
func (p *peer) summoned() bool {
	if p.awakeUntil == 0 {
		return false
	}
	left := max(p.awakeUntil, p.path.worked+summonsLife) - p.loop.Elapsed()
	if left <= 0 {
		p.awakeUntil = 0
		return false
	}
	p.trunk.reviewing.Within(left)
	return true
}

// repeatSummons tells the site, until that has called on the standby.
func (p *peer) repeatSummons() {
	best, now := p.trunk.best(), p.loop.Elapsed()
	if best == nil || p.isSite() || now >= p.awakeUntil || p.usable() {
		return
	}
	if now >= p.summonAgain {
		p.summonAgain = now + best.path.retry()
		best.path.send(errand{status: &status{summons: p.id}, to: best.path.destinations()})
	}
	p.trunk.reviewing.Within(p.summonAgain - now)
}
