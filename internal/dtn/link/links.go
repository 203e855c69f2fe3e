// Package link is the convergence layer: it carries bundles to a node's
// neighbours. It starts from the contact plan, and follows what links really do.
//
// It pulls work from its User, so that the choice of what to send is made as
// late as possible. Bundles may arrive in any order, and more than once. It never
// looks inside one, stores nothing, and promises no delivery: that is custody's job.
package link

import (
	"time"

	"lodestar/internal/dtn/contact"
)

// Class is a bundle's precedence. A lower value is better.
type Class uint8

// The classes, best first.
const (
	Control Class = iota
	Urgent
	Routine
	Bulk
	Spare // second copies and guesses; never asked for on a metered link
)

// MaxBundle bounds one bundle, with its phantom bytes.
const MaxBundle = 16 << 20

// Outgoing is one bundle to send.
type Outgoing struct {
	// Tag is the user's name for this sending. It must differ from every tag
	// that the link still tracks for the peer. With tag 0, the bundle is sent
	// and forgotten: no callback mentions it, and it may go unrepaired.
	Tag   uint64
	Class Class
	// Bytes must not change afterwards.
	Bytes []byte
	// Phantom counts further bytes that only the simulator pretends to carry.
	Phantom int
}

// User is the bundle node above the links. It is called on the loop, and may
// call any method of Links from any callback.
type User interface {
	// Next is asked when there is room for a bundle of class worst or better.
	// After it returns false, only Wake is sure to make the link ask again.
	Next(peer contact.Node, worst Class) (Outgoing, bool)
	// Again returns the same bytes that Next gave for a tag, for repair. If it
	// returns false, the link cannot repair that bundle.
	Again(peer contact.Node, tag uint64) (Outgoing, bool)
	// Receive hands over a whole bundle, on every replica, active or not. The
	// user may keep the bytes, and must not change them.
	Receive(peer contact.Node, bundle []byte)
	// Sent says that a bundle's first pass has left, and when it should arrive.
	Sent(peer contact.Node, tag uint64, arrives time.Time)
	// Lost says that there is evidence that a bundle did not arrive, and that
	// the link has forgotten it and will not repair it.
	Lost(peer contact.Node, tag uint64)
	// Opened and Closed bracket each contact to a peer while the node is active.
	// A bundle that is unfinished at Closed goes on in the next, unless cancelled.
	Opened(peer contact.Node, c contact.Contact)
	Closed(peer contact.Node)
	// Revised says that the open contact's rate, or its expected end, has changed.
	Revised(peer contact.Node, c contact.Contact)
}

// Links are a node's links to all its peers. Use them on the loop. No method
// calls the User before it returns.
type Links interface {
	// Start names the user. Nothing is sent or received before it.
	Start(user User)
	// SetPlan replaces the contact plan.
	SetPlan(plan *contact.Plan)
	// SetActive says whether this process transmits for its site. It starts
	// inactive. A change forgets every tag, with no call of Lost; open contacts
	// are Closed or Opened soon after.
	SetActive(active bool)
	// Wake says that there may be new work for a peer. It is cheap.
	Wake(peer contact.Node)
	// Await says that urgent work waits for what a peer sends next.
	Await(peer contact.Node)
	// Behind calls then on the loop, once what has arrived from a peer so far has been heard.
	Behind(peer contact.Node, then func())
	// Cancel forgets a bundle that was accepted or is no longer wanted.
	Cancel(peer contact.Node, tag uint64)
	// Now is the time that contacts follow: this node's clock, corrected from
	// its neighbours'.
	Now() time.Time
	// TrustedNow is the time for all else. No relay can move it, unless the
	// node's own clock has been reset, or refuted by Settle.
	TrustedNow() time.Time
	// Disputed reports whether the two differ, and the ground could tell which is right.
	Disputed() bool
	// Seconded reports whether another node's clock has agreed with TrustedNow.
	Seconded() bool
	// Settle takes the time, signed by the ground, at which it had heard what this
	// process sent when its steady clock showed asked.
	Settle(asked time.Duration, heard time.Time)
	// Heard is when a peer was last heard, by Now. It is zero if it never was.
	Heard(peer contact.Node) time.Time
	// Mends reports whether the link to a peer repairs what it loses. One through a gateway cannot.
	Mends(peer contact.Node) bool
	// Goodput is the share of a busy contact's rate that carries bundles.
	Goodput(peer contact.Node) float64
	// Room is how many more bytes of bundles can finish in the open contact,
	// after those already taken. It is 0 if no contact is open.
	Room(peer contact.Node) int64
	// Survey is what the link to a peer has really done, and whether that was
	// other than planned.
	Survey(peer contact.Node) (survey contact.Survey, strays bool)
	// Weather is how the link from a peer has fared. SetWeather gives that peer's
	// word on the link to it, which came by another way.
	Weather(peer contact.Node) Weather
	SetWeather(peer contact.Node, told Weather)
	// Ways lists the bearers to a peer, best first, after the planned link if that is known to
	// answer or to have failed, or is used beside them. Only the active replica knows of any.
	Ways(peer contact.Node) []Way
	// Summon wakes a standby for work that the better bearers refuse. It rests again once it is idle.
	Summon(peer contact.Node, bearer contact.BearerID)
	// Borrow sets aside from a carrier's budget what one of its bearers lacks for some bytes of work, and reports whether it could.
	Borrow(peer contact.Node, bearer contact.BearerID, bytes int64, begun bool) bool
	// Recall takes the counts that another replica of this site has, which this one may have missed.
	Recall(peer contact.Node, ways []Way)
	// Inherit gives a replica that has just become active its predecessor's ways, so that an outage keeps its age.
	Inherit(peer contact.Node, ways []Way)
	// Stats counts what this process has sent to a peer.
	Stats(peer contact.Node) Stats
}

// Stats are bytes on the link, headers included, by purpose.
type Stats struct {
	Payload     int64 // first passes, other than Spare ones
	Spare       int64 // all that was sent for Spare bundles
	SizedRepair int64 // parity and copies, sized from the measured loss
	IdleRepair  int64 // further parity, sent when there was nothing else
	Repeats     int64 // selective repeat
	Acks        int64 // acknowledgements, hellos and polls
	Probes      int64 // sent while no contact was open
	Copies      int64 // of all those, for further addresses of a peer that has not said which is its leader's
	// Unanswered is true until a peer to which the plan has a way acknowledges any of them.
	Unanswered bool
}

// Total is all the bytes sent.
func (s Stats) Total() int64 {
	return s.Payload + s.Spare + s.SizedRepair + s.IdleRepair + s.Repeats + s.Acks + s.Probes + s.Copies
}

// Plus adds the bytes of t.
func (s Stats) Plus(t Stats) Stats {
	return Stats{
		s.Payload + t.Payload, s.Spare + t.Spare, s.SizedRepair + t.SizedRepair, s.IdleRepair + t.IdleRepair,
		s.Repeats + t.Repeats, s.Acks + t.Acks, s.Probes + t.Probes, s.Copies + t.Copies, s.Unanswered,
	}
}
