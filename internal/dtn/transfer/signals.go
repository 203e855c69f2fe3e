package transfer

import (
	"slices"
	"sort"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
)

const (
	// signalRanges is how far back a signal repeats itself. The inventory settles
	// anything older.
	signalRanges = 24
	// maxNumber keeps custody numbers within an int.
	maxNumber = 1 << 62
	// partsPerSignal is in bytes. A cluster posts only so many until they are accepted.
	partsPerSignal = 4 << 20
	// signalsPerStorage is how many a relay gets, at least, for as many pieces as it can hold.
	signalsPerStorage = 8
)

// signals is what this node has to tell a neighbour of its bundles. Each signal
// repeats the ones before, so losing any but the last costs nothing.
type signals struct {
	series            uint64
	Accepts, refusals span.Set
	// refusing is set if the last answer was a refusal.
	refusing bool
	// owed counts the times that the latest news should still be sent.
	signalsOwed int
	signalDue   bool
	signalAlarm *loop.Alarm
	// unhurried bytes have been answered since hurryAfter last hurried a signal.
	unhurried int64
}

// answer accepts or refuses custody of a bundle.
func (c *Channel) answer(custody bundle.Custody, accept bool) {
	if custody.Series != c.series {
		if len(c.Accepts) > 0 { // only an inventory can tell a new leader what came from the last, before it sends that again
			c.end.Loop.Post(func() { flood.HurryInventory(c.end.Flood, c.peer) })
		}
		c.series, c.Accepts, c.refusals = custody.Series, nil, nil
	}
	set, delay := &c.Accepts, fleet.SignalDelay
	if !accept {
		// The sender is wasting its contact until it hears.
		set, delay = &c.refusals, time.Second
	} else if c.refusing {
		delay = time.Second // it may be waiting to hear that there is room again
	}
	c.refusing = !accept
	set.Add(int(custody.Number), int(custody.Number)+1)
	*set = (*set)[max(0, len(*set)-signalRanges):]
	c.signalsOwed = 2
	if !slices.Contains(c.end.Fleet.Neighbours, c.peer) {
		c.end.Routed()
	} else if c.peer.AtEdge && c.peer.Contact.End.Sub(c.end.Links.Now()) <= ClosingTime {
		c.signalAlarm.Within(ClosingTime / 4)
	} else {
		c.signalAlarm.Within(delay)
	}
}

// hurryAfter counts some bytes as answered, and hurries the signal once there are enough. Until it has that,
// the sender may lack room for more, and a fast link would stand idle for most of SignalDelay.
func (c *Channel) hurryAfter(bytes int, enough int64) {
	c.unhurried += int64(bytes)
	if c.unhurried >= enough {
		c.unhurried = 0
		c.signalAlarm.Within(0)
	}
}

// SignalNow sends the news that is owed without waiting for more.
func (c *Channel) SignalNow() {
	if c.signalsOwed > 0 && c.peer.Open {
		c.signalDue = true
		c.end.Links.Wake(c.peer.Node)
	}
}

// NextSignal is false if none is due.
func (c *Channel) NextSignal() (link.Outgoing, bool) {
	if !c.signalDue {
		return link.Outgoing{}, false
	}
	c.signalDue = false
	c.signalsOwed--
	c.lastNumber++
	b := c.envelope(AdminService, c.lastNumber, c.end.Links.Now())
	b.Flags |= bundle.AdminRecord
	b.Payload = c.Signal()
	return link.Outgoing{Class: link.Control, Bytes: b.Encode()}, true
}

// Answered reports whether a signal would say anything.
func (s *signals) Answered() bool { return len(s.Accepts)+len(s.refusals) > 0 }

// Signal is the record that says what was accepted and refused.
func (s *signals) Signal() []byte {
	sequence := func(set span.Set) []bundle.Sequence {
		if len(set) == 0 {
			return nil
		}
		one := bundle.Sequence{Series: s.series}
		for _, r := range set {
			one.Ranges = append(one.Ranges, bundle.Range{First: uint64(r.Lo), Count: uint64(r.Hi - r.Lo)})
		}
		return []bundle.Sequence{one}
	}
	return bundle.Signal{Accepted: sequence(s.Accepts), Refused: sequence(s.refusals.Minus(s.Accepts))}.Encode()
}

// ReceiveSignal ends the flights that a signal accepts or refuses. Each incarnation numbers
// its own, so a signal for an earlier one must end none: they never arrived.
func (c *Channel) ReceiveSignal(record []byte) error {
	signal, err := bundle.DecodeSignal(record)
	if err != nil || c.end.Incarnation == 0 {
		return err
	}
	for _, s := range slices.Concat(signal.Accepted, signal.Refused) {
		// A signal repeats the ones before, and may be for a flight that is over.
		if k := len(s.Ranges) - 1; k >= 0 && s.Series == uint64(c.end.Incarnation) && s.Ranges[k].First+s.Ranges[k].Count > c.signalled {
			c.signalled = s.Ranges[k].First + s.Ranges[k].Count
			c.peer.Answered()
		}
	}
	covers := func(sequences []bundle.Sequence, number uint64) bool {
		return slices.ContainsFunc(sequences, func(s bundle.Sequence) bool {
			k := sort.Search(len(s.Ranges), func(k int) bool { return s.Ranges[k].First > number }) - 1
			return s.Series == uint64(c.end.Incarnation) && k >= 0 && number-s.Ranges[k].First < s.Ranges[k].Count
		})
	}
	var landed []*Flight
	for _, f := range c.underWay() {
		switch {
		case f.Orphan:
		case covers(signal.Accepted, f.number):
			c.accepted(f)
			if f.Patch != nil {
				landed = append(landed, f)
			}
		case covers(signal.Refused, f.number):
			c.refused(f)
		}
	}
	if len(landed) > 0 {
		c.watchUnmended(landed)
	}
	return nil
}
