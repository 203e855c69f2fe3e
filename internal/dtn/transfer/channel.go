// Package transfer carries bundles over one custody hop: it frames them, follows
// each until it is accepted or lost, and signals what this node has accepted.
// It does not choose what to send.
package transfer

import (
	"time"

	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

const (
	// repairTime is how long into a contact a link may take to mend a bundle.
	repairTime = 5 * time.Minute
	// ClosingTime is how long before a contact's end the last news is sent.
	ClosingTime = 20 * time.Second
)

// Endpoint is what a node's channels share.
type Endpoint struct {
	Loop    loop.Loop
	Links   link.Links
	KV      disk.KV
	Fleet   *fleet.Fleet
	Flood   *flood.Flood
	Checker *flood.Checker
	Store   *pieces.Store
	// Incarnation is drawn at each activation, and is zero while inactive.
	Incarnation uint32

	// Changed is told when a piece that was counted on is lost, or one that was missed is there.
	Changed func(peer *fleet.Site)
	// Routed is told of news for a sender that this node has no link back to.
	Routed func()
}

// Channel is the bundles under way to one site, and the signals owed to it.
type Channel struct {
	end       *Endpoint
	peer      *fleet.Site
	lastBlock encodedBlock
	flights
	room
	signals
	losses
	silence
	unmended
	orphanAlarm *loop.Alarm
}

// NewChannel starts with nothing under way.
func NewChannel(end *Endpoint, peer *fleet.Site) *Channel {
	c := &Channel{end: end, peer: peer}
	c.signalAlarm = loop.NewAlarm(end.Loop, c.SignalNow)
	c.repeatAlarm = loop.NewAlarm(end.Loop, c.RepeatNotices)
	c.silenceAlarm = loop.NewAlarm(end.Loop, c.doubtSilentWindow)
	c.unmendedAlarm = loop.NewAlarm(end.Loop, c.dropUnmended)
	c.orphanAlarm = loop.NewAlarm(end.Loop, c.dropOrphans)
	return c
}

// Opened is for the start of a contact.
func (c *Channel) Opened() {
	c.forgetOld()
	c.forgetRefusals()
	c.watchOrphans()
	c.doubtSilentWindow()
	c.drawPlace()
	c.RepeatNotices()
}

// Closed is for the end of a contact.
func (c *Channel) Closed() {
	c.repeatAlarm.Stop()
	c.awaitLastWord()
}

// Sent notes that a flight's first pass has left.
func (c *Channel) Sent(f *Flight, arrives time.Time) {
	c.peer.Sent(arrives)
	c.latest = fleet.Later(c.latest, arrives)
	f.Arrives, c.runs = arrives, nil
	if f.Notice != nil {
		c.repeatAlarm.Within(c.jitter(repeatGap, true))
	}
}

// Repairing gives a missed piece, or a part of a file, more time, since the link is still at work on it.
// Sending it afresh would throw away the part that has arrived, and where no
// usable stretch is as long as a piece, nothing would ever be completed.
func (c *Channel) Repairing(f *Flight) {
	if !f.Missed.IsZero() || f.Notice != nil && f.Notice.IsPart() && !f.Arrives.IsZero() {
		c.runs = nil
		f.Missed, f.Arrives = time.Time{}, c.end.Links.Now().Add(c.peer.Contact.Delay)
		c.latest = fleet.Later(c.latest, f.Arrives)
	}
}

func (c *Channel) accepted(f *Flight) {
	c.failsOneWay = c.failsOneWay || f.silent
	c.noteTaken(f)
	c.Drop(f)
	if f.Notice != nil {
		c.end.Flood.Accepted(f.Notice, c.peer)
		return
	}
	if f.Arrives.IsZero() {
		f.Arrives = c.end.Links.Now()
	}
	c.peer.Accept(&f.Sending)
	c.handOver(f)
	if !f.Missed.IsZero() {
		c.end.Changed(c.peer)
	}
}

// handOver ends this node's custody of a piece that a neighbour has accepted.
func (c *Channel) handOver(f *Flight) {
	if len(f.Patch.Claims) == 0 {
		return
	}
	one := span.One(f.Index)
	for _, to := range f.Bound {
		if cluster := c.end.Fleet.Sites[to.Cluster]; cluster != nil && c.end.Store.Release(f.Patch, cluster.Node, one) {
			cluster.Moved(c.end.Links.Now())
		}
	}
	if c.peer.Role == message.Cluster && c.end.Store.Release(f.Patch, c.peer.Node, one) {
		c.peer.Moved(c.end.Links.Now())
	}
}

func (c *Channel) refused(f *Flight) {
	if f.Notice != nil {
		c.end.Flood.Refused(f.Notice, c.peer)
	}
	alone := len(c.peer.Addresses) > 0 && lan.Places(len(c.peer.Addresses)) == 1
	if c.peer.Role == message.Cluster && !alone && !c.end.Fleet.Plan.Metered(c.end.Fleet.Self.Node, c.peer.Node) {
		// Only its leader has answered, and the other replicas heard the piece too.
		// One that has kept it soon leads, and says so. Otherwise the next inventory may be an hour off.
		if f.Patch != nil && !f.refused {
			f.refused, c.lastRefused = true, f.number
			c.end.Loop.After(refusalPause, func() { c.dropRefused(f.number) })
		}
		return
	}
	if f.Patch != nil {
		c.pause(f)
		c.Drop(f)
		c.end.Changed(c.peer)
	}
}

// Lost ends a flight that did not arrive, so that it is sent again.
func (c *Channel) Lost(f *Flight) {
	c.Drop(f)
	if f.Notice != nil {
		if !f.Notice.IsPart() || !c.repeated(f.Notice) {
			c.end.Flood.Offer(f.Notice, c.peer)
		}
	} else {
		c.noteLoss(f)
		c.end.Changed(c.peer)
	}
}

// Expedite takes back from the link the pieces that nobody wants any more, and
// those that wait there behind others although they now deserve better. One that
// is merely slow stays, since interleaved blocks take minutes.
func (c *Channel) Expedite() {
	now, sending := c.end.Links.Now(), link.Spare
	for _, f := range c.underWay() {
		if f.Patch != nil && f.Arrives.IsZero() {
			sending = min(sending, f.Precedence)
		}
	}
	for _, f := range c.underWay() {
		slow := f.Arrives.IsZero() && now.Sub(f.Created) > fleet.SignalDelay
		if f.Patch == nil || f.Orphan || !slow && f.Missed.IsZero() {
			continue
		}
		priority, wanted := f.Patch.Priority(), len(f.Patch.Wanted) > 0
		if c.peer.Role == message.Cluster {
			priority, wanted = f.Patch.Wanted[c.peer.Node]
		}
		class := f.Precedence
		if !wanted || class > fleet.ClassOf(priority) && (!slow || sending < class) {
			c.Drop(f)
		}
	}
}
