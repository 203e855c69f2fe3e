package gateway

import "time"

// A gateway's bundles wait for an unknown time, so they show nothing of the sender's clock. A site that no other
// clock reaches asks the ground, and moves its time by the least that agrees with the signed answer. A gateway
// can only lengthen that round trip, so it cannot have a right clock moved.

// clockTolerance is the least error that is put right, and the least change that counts as a step.
const clockTolerance = 10 * time.Second

type clockCheck struct {
	// origin is what the site's own clock says of this process's start, and has said since steppedAt.
	origin    time.Time
	steppedAt time.Duration
	// answered is set once the ground has bounded that origin, and error is then what must be added.
	answered bool
	error    time.Duration
}

// unwitnessed reports whether only the ground's answer can check the clock. It forgets an answer from before a step or a sleep.
func (l *Links) unwitnessed() bool {
	if len(l.peers) == 0 || l.Seconded() || l.Links.Disputed() {
		return false
	}
	elapsed := l.loop.Elapsed()
	if origin := l.Links.TrustedNow().Add(-elapsed); origin.Sub(l.check.origin).Abs() > clockTolerance {
		l.check = clockCheck{origin: origin, steppedAt: elapsed}
	}
	return true
}

// TrustedNow implements link.Links.
func (l *Links) TrustedNow() time.Time {
	if l.check.error != 0 && l.unwitnessed() {
		return l.Links.TrustedNow().Add(l.check.error)
	}
	return l.Links.TrustedNow()
}

// Disputed implements link.Links.
func (l *Links) Disputed() bool { return l.Links.Disputed() || l.unwitnessed() && !l.check.answered }

// Settle implements link.Links.
func (l *Links) Settle(asked time.Duration, heard time.Time) {
	l.Links.Settle(asked, heard)
	if !l.unwitnessed() || l.check.answered || asked < l.check.steppedAt {
		return
	}
	l.check.answered = true
	if behind := heard.Sub(l.check.origin.Add(l.loop.Elapsed())); behind > clockTolerance {
		l.check.error = behind
	} else if ahead := l.check.origin.Add(asked).Sub(heard); ahead > clockTolerance {
		l.check.error = -ahead
	}
}
