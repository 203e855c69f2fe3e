package link

import (
	"net/netip"
	"time"

	"lodestar/internal/dtn/congestion"
	"lodestar/internal/dtn/contact"
)

// Run is consecutive datagrams from one node to another. A real radio encodes
// each of them; the simulator's hands over the run itself.
type Run struct {
	From, To contact.Node
	Bearer   contact.BearerID
	Count    int

	incarnation uint64
	sequence    uint64 // of the first datagram
	stamp       uint32 // the sender's own clock, in Unix seconds
	oldest      uint64 // the sender has finished with every block below it
	train       int    // datagrams sent without a pause, just before the first
	idle        bool   // the sender has nothing to follow the last
	gauging     bool   // the sender knows gauges and readings, which the first release does not
	echoes      bool   // the sender has no radio, echoes challenges, and passes datagrams on within its site
	fast        bool   // the link is paced above fastRate
	asks        bool   // the last wants a tally at once

	// A run is one status, or else datagram i is from lane i % len(lanes).
	status *status
	lanes  []lane
}

// lane is consecutive symbols of one block.
type lane struct {
	block  uint64
	shape  shape
	first  int
	whole  *content // from the sender
	symbol []byte   // from the wire
	// following are the symbols after that, if a train is heard at once.
	following [][]byte
}

// shape is how a block's bytes are cut up.
type shape struct {
	sources, symbolSize int
}

func (s shape) size() int { return s.sources * s.symbolSize }

// content is what a block carries: whole bundles, or one part of a large one.
// The parts of a bundle are consecutive blocks.
type content struct {
	part, parts int
	chunks      [][]byte
	symbols     [][]byte // the wire form, once the codec has needed it
}

// status is a datagram that carries no symbol.
type status struct {
	top  uint64 // the sender's next block
	poll bool   // an acknowledgement is wanted soon
	// challenge asks for an echo of the run's token, to the address that it came from.
	challenge bool
	ack       *ack
	// Without an ack, it may have these, which an older release skips.
	hearsay *hearsay
	gauge   *gauge
	echo    uint32
	// resting is a site's word that the bearer is a standby at rest.
	resting bool
	// Only on a bearer, it may end in one of these.
	credit  *credit
	summons contact.BearerID
}

// ack is a receiver's whole knowledge of the blocks from base until top, so a
// later one replaces a lost one. A block that is in no hole is complete.
type ack struct {
	incarnation uint64 // of the sender that was heard last; 0 if none was
	heard       uint64 // one more than the highest sequence number
	channel     channel
	base, top   uint64
	final       bool  // nothing was heard of any block from top on
	silent      bool  // nothing at all has been heard for a while
	alive       uint8 // the share of the time, in 256ths, if the link keeps dropping out
	reading     *reading
	tally       *congestion.Tally
	holes       []hole
}

// hole is absent blocks of which nothing was heard, or else one block that the
// missing symbols would complete.
type hole struct {
	block   uint64
	absent  uint64
	missing symbolSet
}

// Radio is where a Layer's datagrams go.
type Radio interface {
	// Addresses is where a peer takes datagrams: at this site's radio, or else at
	// each of its replicas, as the charter lists them. A bearer passes no radio.
	Addresses(peer contact.Node, way contact.BearerID) []netip.AddrPort
	// Tunnels are those that this node may dial to a peer, each made by Tunnel.
	Tunnels(peer contact.Node, way contact.BearerID) []netip.AddrPort
	// Transmit queues a copy of a run for each address, behind earlier ones to the
	// same node. Neither side changes either afterwards.
	Transmit(run *Run, to []netip.AddrPort)
	// Behind reports that the radio is not keeping up with the plan's rate.
	Behind() bool
	Timing() Timing
}

// Timing allows for a radio's imprecision. Its durations are fleet time.
type Timing struct {
	// Lead is the most that is queued in the radio. It is topped up at half.
	Lead time.Duration
	// Guard is left unused at the end of a window.
	Guard time.Duration
	// Jitter is how late a datagram may be, without meaning anything.
	Jitter time.Duration
}

// share is how many of the run's first n datagrams belong to a lane.
func (r *Run) share(lane, n int) int { return (n + len(r.lanes) - 1 - lane) / len(r.lanes) }

// Bytes is the size of the run's first n datagrams, with IP and UDP headers.
func (r *Run) Bytes(n int) int64 {
	if r.status != nil {
		return int64(n * (r.briefOverhead() + r.fullExtra() + len(r.status.append(nil, r.oldest))))
	}
	total := n*r.briefOverhead() + r.fullCount(n)*r.fullExtra()
	for i := range r.lanes {
		total += r.share(i, n) * r.laneSize(i)
	}
	return int64(total)
}
