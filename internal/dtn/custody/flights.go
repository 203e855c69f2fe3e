package custody

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/link"
	"lodestar/internal/loop"
	"lodestar/internal/message"
)

const (
	// landingTime covers reassembly, repair that is spread out, an fsync and
	// the error of corrected clocks.
	landingTime = 20 * time.Second
	// repairTime is how long into a contact a link may take to mend a bundle.
	repairTime = 5 * time.Minute
	// repeatGap is the least time between copies of an unaccepted notice, and
	// repeatShare the part of a contact that such copies may take.
	repeatGap   = 90 * time.Second
	repeatShare = 0.005
	// noticeCopies is about how often a link sends a notice, to outlast a fade.
	noticeCopies = 5
	// refusalPause is how long a neighbour that had no room is left alone.
	refusalPause = 2 * time.Minute
)

// flight is one bundle sent to a neighbour, until it is accepted or lost.
type flight struct {
	// number is its custody number and its tag on the link.
	number  uint64
	created time.Time
	class   link.Class
	yields  bool

	// It carries a notice, or a piece with the custody that goes with it.
	notice *notice
	patch  *patch
	index  int
	bound  []bound

	// arrives is zero until it has left.
	arrives time.Time
	// missed is when the neighbour was seen to lack it although it was due.
	missed time.Time
	// orphan is set if an earlier incarnation sent it. Only a stock settles it.
	orphan bool
	over   bool
}

// flights are one neighbour's bundles under way.
type flights struct {
	// flying is in order of number, and may hold some that are over.
	flying []*flight
	// pieces sums up flying, and is nil when that has changed.
	pieces     map[digest.Short]spans
	overCount  int
	lastNumber uint64
	// landed are pieces accepted since the neighbour's latest stock.
	landed []*flight
	// Classes from refusedClass down are held back until refusedUntil.
	refusedClass link.Class
	refusedUntil time.Duration
	repeatAlarm  *loop.Alarm
}

func (s *flights) flight(number uint64) *flight {
	k, found := slices.BinarySearchFunc(s.flying, number, func(f *flight, number uint64) int { return cmp.Compare(f.number, number) })
	if !found || s.flying[k].over {
		return nil
	}
	return s.flying[k]
}

// underWay lists the flights that are not over. They may end during the visit.
func (s *flights) underWay() []*flight {
	if s.overCount > 0 {
		s.flying, s.overCount = slices.DeleteFunc(slices.Clone(s.flying), func(f *flight) bool { return f.over }), 0
	}
	return s.flying
}

func (n *Node) launch(peer *site, f *flight) *flight {
	peer.lastNumber++
	f.number, f.created = peer.lastNumber, n.Now()
	peer.flying, peer.pieces = append(peer.flying, f), nil
	return f
}

func (n *Node) dropFlight(peer *site, f *flight) {
	if f.over {
		return
	}
	f.over, peer.pieces = true, nil
	peer.overCount++
	if !f.orphan {
		n.links.Cancel(peer.Node, f.number)
	}
}

func (n *Node) sent(peer *site, f *flight, arrives time.Time) {
	f.arrives = arrives
	if f.notice != nil {
		peer.repeatAlarm.Within(repeatGap)
		return
	}
	n.siblings.shareFlight(peer, f)
	if n.config.ObserveSent != nil {
		n.config.ObserveSent(peer.Node, f.patch.id, f.index, arrives)
	}
}

func (n *Node) accepted(peer *site, f *flight) {
	n.dropFlight(peer, f)
	if f.notice != nil {
		f.notice.passedBy(peer)
		return
	}
	if f.arrives.IsZero() {
		f.arrives = n.Now()
	}
	peer.landed = append(peer.landed, f)
	peer.note(f)
	n.handOver(peer, f)
	if !f.missed.IsZero() {
		n.changed(peer)
	}
}

func (n *Node) refused(peer *site, f *flight) {
	if f.patch != nil {
		if n.loop.Elapsed() >= peer.refusedUntil || f.class < peer.refusedClass {
			peer.refusedClass = f.class
		}
		peer.refusedUntil = n.loop.Elapsed() + refusalPause
		n.lost(peer, f)
	}
}

func (n *Node) lost(peer *site, f *flight) {
	n.dropFlight(peer, f)
	if f.notice != nil {
		n.offer(f.notice, peer)
	} else {
		n.changed(peer)
	}
}

// orphanFlights is for the end of an incarnation, whose link forgets them.
func (n *Node) orphanFlights(peer *site) {
	for _, f := range peer.underWay() {
		if f.orphan = true; f.notice != nil || f.arrives.IsZero() {
			n.dropFlight(peer, f)
		}
	}
}

// repeatNotices sends again those that no signal has accepted yet. They are
// tiny, so on a long link this does not wait for the round trip: a contact may
// have failed for a part of its time.
func (n *Node) repeatNotices(peer *site) {
	if !peer.open {
		return
	}
	var waiting []*flight
	bytes := 0
	for _, f := range peer.underWay() {
		switch {
		case f.notice == nil:
		case !n.stillToSend(f.notice, peer):
			n.dropFlight(peer, f)
		case !f.arrives.IsZero():
			waiting, bytes = append(waiting, f), bytes+len(f.notice.sealed)
		}
	}
	c := peer.contact
	gap := max(repeatGap, min(c.TimeFor(int64(float64(noticeCopies*bytes)/repeatShare)), c.End.Sub(c.Start)*2/3))
	if n.self.Role == message.Cluster {
		gap = max(gap, 2*repeatGap)
	}
	// Only the newest copy of each counts. The others stay, for their signals.
	newest := map[*notice]*flight{}
	for _, f := range peer.underWay() {
		newest[f.notice] = f
	}
	now := n.Now()
	for _, f := range waiting {
		if newest[f.notice] != f {
			if now.Sub(f.arrives) > 24*time.Hour {
				n.dropFlight(peer, f)
			}
		} else if wait := f.created.Add(gap).Sub(now); wait > 0 && wait <= gap {
			peer.repeatAlarm.Within(wait)
		} else if !slices.Contains(peer.notices[urgency(f.notice.Slot.Kind)], f.notice) {
			n.offer(f.notice, peer)
		}
	}
}

// settleFlights compares the pieces sent with a stock that the neighbour took.
func (n *Node) settleFlights(peer *site, taken time.Time) {
	now := n.Now()
	for _, f := range peer.underWay() {
		switch {
		case f.patch == nil:
		case peer.has[f.patch.short].has(f.index):
			n.dropFlight(peer, f)
			n.handOver(peer, f)
		case f.arrives.IsZero() || taken.Before(f.arrives.Add(landingTime)):
		case f.orphan || n.links.Heard(peer.Node).Before(f.arrives):
			// No acknowledgement has come back that the link could repair from.
			n.dropFlight(peer, f)
		case f.missed.IsZero():
			f.missed = now
		default:
			if c, ok := n.nextContact(n.self, peer, f.missed); !ok || taken.After(later(c.Start, f.missed).Add(c.Delay+repairTime)) {
				n.dropFlight(peer, f)
			}
		}
	}
}

func seconds(s float64) time.Duration { return time.Duration(min(s, 9e9) * float64(time.Second)) }

// piecesUnderWay must not be changed by the caller.
func (s *flights) piecesUnderWay() map[digest.Short]spans {
	if s.pieces != nil {
		return s.pieces
	}
	pieces := map[digest.Short]spans{}
	s.pieces = pieces
	for _, f := range s.underWay() {
		if f.patch != nil {
			set := pieces[f.patch.short]
			set.add(f.index, f.index+1)
			pieces[f.patch.short] = set
		}
	}
	return pieces
}
