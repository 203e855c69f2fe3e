package link

import (
	"time"

	"lodestar/internal/dtn/contact"
)

// An introduction gives a relay's key to a peer that may not have it. It travels in the
// clear, after a full header with incarnation 0, which no stream has. A node that does
// not know of introductions takes it for noise.

const (
	// A peer that has been silent for introduceGap is sent one that often, and
	// after every introduceAfter datagrams.
	introduceGap, introduceAfter = 2 * time.Minute, 64
	// meetGap bounds the time that strangers can make a node spend on signatures.
	meetGap = 100 * time.Millisecond
)

// Introductions are a node's own, if it has one, and its way to check others'.
type Introductions struct {
	Own []byte
	// Meet may make Keys know a peer.
	Meet func(peer contact.Node, introduction []byte) bool
	// Hellos, unless nil, follow changes of keys.
	Hellos Hellos
}

type introducer struct {
	Introductions
	// owed is when, or after how many more datagrams, each peer is due the next.
	owed     map[contact.Node]owedIntroduction
	nextMeet time.Duration
}

type owedIntroduction struct {
	at    time.Duration
	after int
}

// Use turns introductions on.
func (c *Codec) Use(introductions Introductions) {
	c.introducer = introducer{Introductions: introductions, owed: map[contact.Node]owedIntroduction{}}
	c.greeter = NewGreeter(introductions.Hellos, c.elapsed)
}

// Introduce returns the datagrams, if any, that should go ahead of a run.
func (c *Codec) Introduce(l *Layer, run *Run) [][]byte {
	return append(c.introduce(l, run), c.cutHello(source{run.To, run.Bearer}, c.greeter.Due(run.To, run.Count))...)
}

func (c *Codec) introduce(l *Layer, run *Run) [][]byte {
	if len(c.Own) == 0 || l.Now().Sub(l.Heard(run.To)) < introduceGap {
		return nil
	}
	owed := c.owed[run.To]
	owed.after -= run.Count
	if owed.after > 0 && c.elapsed() < owed.at {
		c.owed[run.To] = owed
		return nil
	}
	c.owed[run.To] = owedIntroduction{c.elapsed() + introduceGap, introduceAfter}
	header := (&Run{From: c.self, To: run.To, Bearer: run.Bearer}).appendClear(nil, 0)
	return [][]byte{append(header, c.Own...)}
}

func (c *Codec) meet(stranger contact.Node, introduction []byte) {
	if now := c.elapsed(); c.Meet != nil && now >= c.nextMeet && !c.Meet(stranger, introduction) {
		c.nextMeet = now + meetGap
	}
}
