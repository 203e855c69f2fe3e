package flood

import (
	"cmp"
	"time"

	"github.com/google/btree"
)

// unsigned orders the postings that wait for a signature, so that signing some costs the same
// however many wait. One that no open contact could take is parked, and in none of the lines.
type unsigned struct {
	// urgent and others are to be looked at now, by turn. resting are by the time that they are due.
	urgent, others, resting *line
}

type line = btree.BTreeG[*posting]

func newUnsigned() unsigned {
	const degree = 16
	byTurn := func(a, b *posting) bool { return a.turn < b.turn }
	byDue := func(a, b *posting) bool { return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.turn, b.turn)) < 0 }
	return unsigned{btree.NewG(degree, byTurn), btree.NewG(degree, byTurn), btree.NewG(degree, byDue)}
}

func (p *posting) leaveLine() {
	if p.line != nil {
		p.line.Delete(p)
		p.line = nil
	}
}

func (p *posting) join(l *line) {
	if p.line != l {
		p.leaveLine()
		p.line = l
		l.ReplaceOrInsert(p)
	}
}

// wake has a posting looked at again, if it waits.
func (u unsigned) wake(p *posting) {
	switch {
	case p.waiting && p.urgent:
		p.join(u.urgent)
	case p.waiting:
		p.join(u.others)
	}
}

// rest is for a posting that is in no line.
func (u unsigned) rest(p *posting, until time.Duration) {
	p.due = until
	p.join(u.resting)
}

// wakeDue ends the rests that last until some time.
func (u unsigned) wakeDue(by time.Duration) {
	for p, rests := u.resting.Min(); rests && p.due <= by; p, rests = u.resting.Min() {
		u.wake(p)
	}
}

// awake counts those that are to be looked at now.
func (u unsigned) awake() int { return u.urgent.Len() + u.others.Len() }

// next is how soon some posting is to be looked at.
func (u unsigned) next(now time.Duration) (wait time.Duration, some bool) {
	if p, rests := u.resting.Min(); rests && u.awake() == 0 {
		return max(p.due-now, 0), true
	}
	return 0, u.awake() > 0
}
