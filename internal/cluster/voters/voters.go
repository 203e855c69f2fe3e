// Package voters lets any three of a cluster's controllers, or any one, be its Raft group.
//
// The group and the store-and-forward node know three replicas, numbered 0 to 2.
// Net shows them the controllers that hold those places now. To them, a standby
// that takes a place is that replica, back with an empty disk.
package voters

import (
	"maps"
	"slices"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// Net is a lan.Net on which controllers are named by place. Machines pass as they are.
type Net struct {
	loop  loop.Loop
	inner lan.Net
	self  int
	// place is this controller's when it started. It has no peers while it lacks that.
	place int
	seats known.Seats
	// heard holds what each controller in reach takes the voters to be.
	heard    map[int]known.Voters
	channels []*channel
}

// New names the peers of controller number self, which holds a place or none.
func New(l loop.Loop, inner lan.Net, self int, seats known.Seats) *Net {
	n := &Net{loop: l, inner: inner, self: self, place: seats.Place(self), seats: seats, heard: map[int]known.Voters{}}
	inner.Handle(lan.Voters, (*announcer)(n))
	return n
}

// Set takes up a change of the voters.
func (n *Net) Set(seats known.Seats) {
	if seats == n.seats {
		return
	}
	n.seats = seats
	for _, number := range slices.Sorted(maps.Keys(n.heard)) {
		n.announce(number)
	}
	// Every session starts afresh, as it does at the other end.
	n.update(true)
}

func (n *Net) announce(to int) {
	if n.seats.Voters != (known.Voters{}) {
		n.inner.Send(lan.Replica(to), lan.Voters, order.Encode(n.seats.Voters))
	}
}

// placeOf is negative unless a controller holds a place, and agrees on who holds
// the others. Otherwise two controllers could each be taken for one replica.
func (n *Net) placeOf(number int) int {
	if n.place < 0 || n.seats.Place(n.self) != n.place || n.heard[number] != n.seats.Voters {
		return -1
	}
	return n.seats.Place(number)
}

func (n *Net) update(afresh bool) {
	for _, c := range n.channels {
		c.update(afresh)
	}
}

// Handle implements lan.Net.
func (n *Net) Handle(id lan.Channel, handler lan.Handler) {
	c := &channel{net: n, handler: handler, standbys: id == lan.Outbox, shown: map[int]int{}}
	n.channels = append(n.channels, c)
	n.inner.Handle(id, c)
}

// Send implements lan.Net.
func (n *Net) Send(to lan.Peer, id lan.Channel, message []byte) {
	if number := to.Index - lan.Standby(0).Index; to.Machine && number >= 0 {
		n.inner.Send(lan.Replica(number), id, message)
	} else if to.Machine {
		n.inner.Send(to, id, message)
	} else if number := n.seats.Holder(to.Index); n.placeOf(number) == to.Index {
		n.inner.Send(lan.Replica(number), id, message)
	}
}

// channel stands between the LAN and one handler.
type channel struct {
	net     *Net
	handler lan.Handler
	// shown has each controller in reach, with the place that the handler knows it by.
	shown map[int]int
	// standbys is set if the handler hears those too.
	standbys bool
}

// placeOf gives a standby the index of its lan.Standby.
func (c *channel) placeOf(number int) int {
	if c.standbys && c.net.seats.Place(number) < 0 {
		return lan.Standby(number).Index
	}
	return c.net.placeOf(number)
}

func peerAt(place int) lan.Peer {
	return lan.Peer{Machine: place >= lan.Standby(0).Index, Index: place}
}

func (c *channel) update(afresh bool) {
	numbers := slices.Sorted(maps.Keys(c.shown))
	for _, number := range numbers {
		if place := c.shown[number]; place >= 0 && (afresh || place != c.placeOf(number)) {
			c.shown[number] = -1
			c.handler.Down(peerAt(place))
		}
	}
	for _, number := range numbers {
		if place := c.placeOf(number); place >= 0 && c.shown[number] < 0 {
			c.shown[number] = place
			c.handler.Up(peerAt(place))
		}
	}
}

func (c *channel) Up(peer lan.Peer) {
	if peer.Machine {
		c.handler.Up(peer)
		return
	}
	c.shown[peer.Index] = -1
	c.update(false)
}

func (c *channel) Down(peer lan.Peer) {
	if peer.Machine {
		c.handler.Down(peer)
		return
	}
	place := c.shown[peer.Index]
	delete(c.shown, peer.Index)
	if place >= 0 {
		c.handler.Down(peerAt(place))
	}
}

func (c *channel) Receive(peer lan.Peer, message []byte) {
	if peer.Machine {
		c.handler.Receive(peer, message)
	} else if place := c.shown[peer.Index]; place >= 0 {
		c.handler.Receive(peerAt(place), message)
	}
}

// announcer is the Net as its own channel sees it. A controller that says nothing,
// as release 1.0 does, takes the voters to be the first three.
type announcer Net

func (a *announcer) Up(peer lan.Peer) {
	if !peer.Machine {
		a.heard[peer.Index] = known.Voters{}
		(*Net)(a).announce(peer.Index)
	}
}

func (a *announcer) Down(peer lan.Peer) {
	if !peer.Machine {
		delete(a.heard, peer.Index)
	}
}

func (a *announcer) Receive(peer lan.Peer, data []byte) {
	voters, err := order.Decode[known.Voters](data)
	if err != nil || peer.Machine {
		a.loop.Log().Warn("dropping a message", "from", peer, "error", err)
		return
	}
	a.heard[peer.Index] = voters
	(*Net)(a).update(false)
}
