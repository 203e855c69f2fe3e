package custody

import (
	"slices"
	"sort"
	"time"

	"lodestar/internal/dtn/bundle"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/loop"
)

const (
	// signalDelay gathers acceptances into one signal.
	signalDelay = 30 * time.Second
	// signalRanges is how far back a signal repeats itself. The stock settles
	// anything older.
	signalRanges = 24
	// maxNumber keeps custody numbers within an int.
	maxNumber = 1 << 62
)

// signals is what this node has to tell a neighbour of its bundles. Each signal
// repeats the ones before, so losing any but the last costs nothing.
type signals struct {
	series            uint64
	accepts, refusals spans
	// owed counts the times that the latest news should still be sent.
	signalsOwed int
	signalDue   bool
	signalAlarm *loop.Alarm
}

// answer accepts or refuses custody of a bundle.
func (n *Node) answer(peer *site, c bundle.Custody, accept bool) {
	if c.Series != peer.series {
		peer.series, peer.accepts, peer.refusals = c.Series, nil, nil
	}
	set, delay := &peer.accepts, signalDelay
	if !accept {
		// The sender is wasting its contact until it hears.
		set, delay = &peer.refusals, time.Second
	}
	set.add(int(c.Number), int(c.Number)+1)
	*set = (*set)[max(0, len(*set)-signalRanges):]
	peer.signalsOwed = 2
	if !slices.Contains(n.neighbours, peer) {
		n.postStock(true)
	} else if peer.atEdge && peer.contact.End.Sub(n.Now()) <= closingTime {
		peer.signalAlarm.Within(closingTime / 4)
	} else {
		peer.signalAlarm.Within(delay)
	}
}

func (n *Node) signalNow(peer *site) {
	if peer.signalsOwed > 0 && peer.open {
		peer.signalDue = true
		n.links.Wake(peer.Node)
	}
}

func (n *Node) nextSignal(peer *site) (link.Outgoing, bool) {
	if !peer.signalDue {
		return link.Outgoing{}, false
	}
	peer.signalDue = false
	peer.signalsOwed--
	peer.lastNumber++
	b := n.envelope(peer, adminService, peer.lastNumber, n.Now())
	b.Flags |= bundle.AdminRecord
	b.Payload = peer.signal()
	return link.Outgoing{Class: link.Control, Bytes: b.Encode()}, true
}

func (s *signals) signal() []byte {
	sequence := func(set spans) []bundle.Sequence {
		if len(set) == 0 {
			return nil
		}
		one := bundle.Sequence{Series: s.series}
		for _, r := range set {
			one.Ranges = append(one.Ranges, bundle.Range{First: uint64(r.lo), Count: uint64(r.hi - r.lo)})
		}
		return []bundle.Sequence{one}
	}
	return bundle.Signal{Accepted: sequence(s.accepts), Refused: sequence(s.refusals.minus(s.accepts))}.Encode()
}

// routedSignals are for the senders that this node has no link back to.
func (n *Node) routedSignals() (routed map[contact.Node][]byte) {
	for node, s := range n.sites {
		if len(s.accepts)+len(s.refusals) > 0 && !slices.Contains(n.neighbours, s) {
			if routed == nil {
				routed = map[contact.Node][]byte{}
			}
			routed[node] = s.signal()
		}
	}
	return routed
}

func (n *Node) receiveSignal(peer *site, record []byte) error {
	signal, err := bundle.DecodeSignal(record)
	if err != nil || !n.active() {
		return err
	}
	covers := func(sequences []bundle.Sequence, number uint64) bool {
		return slices.ContainsFunc(sequences, func(s bundle.Sequence) bool {
			k := sort.Search(len(s.Ranges), func(k int) bool { return s.Ranges[k].First > number }) - 1
			return s.Series == uint64(n.incarnation) && k >= 0 && number-s.Ranges[k].First < s.Ranges[k].Count
		})
	}
	for _, f := range peer.underWay() {
		switch {
		case f.orphan:
		case covers(signal.Accepted, f.number):
			n.accepted(peer, f)
		case covers(signal.Refused, f.number):
			n.refused(peer, f)
		}
	}
	return nil
}
