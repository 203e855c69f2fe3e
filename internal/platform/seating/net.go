package seating

import (
	"bytes"

	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

// hello is what a computer tells the others: first in each session, and whenever it changes.
type hello struct {
	Seating Seating `cbor:"1,keyasint"`
	Stored  Stamp   `cbor:"2,keyasint,omitzero"`
	Face    face    `cbor:"3,keyasint"`
	// Place and Tenure are those of the replica that its process runs. Place is negative if it runs none.
	Place  int   `cbor:"4,keyasint,omitempty"`
	Tenure Stamp `cbor:"5,keyasint,omitzero"`
	// Reaches is its View's.
	Reaches [Computers]bool `cbor:"6,keyasint"`
	// A standby says whether its disk works, and whether that has a log or a backup.
	Writes bool `cbor:"7,keyasint,omitempty"`
	HasLog bool `cbor:"8,keyasint,omitempty"`
}

// sessions are by computer.
type sessions struct {
	// heard is nil where there is none. A peer that says nothing, as release 2.0 does, has the zero Seating.
	heard    [Computers]*hello
	told     [Computers][]byte
	channels []*channel
}

func (m *Member) announce() {
	if len(m.config.Addresses) == 0 { // such a ground can never change
		return
	}
	h := hello{Seating: m.record.Seating, Stored: m.stored, Face: m.record.Met[m.config.Number], Place: m.place, Tenure: m.tenure, Reaches: m.View().Reaches}
	h.Writes = m.writes && !m.ending
	if h.Writes {
		h.HasLog = replica.HasLog(m.config.KV)
	}
	data := wire.Encode(h)
	for number, heard := range m.heard {
		if heard != nil && !bytes.Equal(m.told[number], data) {
			m.told[number] = data
			m.config.Net.Send(lan.Replica(number), lan.Voters, data)
		}
	}
}

// admits reports whether the computer in a session is the one that has its number.
func (m *Member) admits(number int) bool {
	return m.heard[number] != nil && m.recognises(m.record.Seating, number, m.heard[number].Face)
}

// recognises keeps out a new computer that was started with a number before that was handed to it.
// Otherwise one peer might take it for the replica while the other took the old one, and each have a majority.
func (m *Member) recognises(s Seating, number int, f face) bool {
	met := m.record.Met[number]
	known := met == face{} || f.Address == met.Address || f.Disk == met.Disk
	expected := f.Address == "" || f.Address == s.Locate(m.config.Addresses)[number]
	return (known || expected) && !s.HasLeft(number, f.Address)
}

// placeOf is the place by which the group knows a computer, and negative if it is not to know it.
func (m *Member) placeOf(number int) int {
	s, h := m.record.Seating, m.heard[number]
	place := s.Place(number)
	if m.place < 0 || place < 0 || !m.admits(number) {
		return -1
	}
	since := s.Seats[place].Since
	durable := func(stamp Stamp) bool { return !stamp.After(m.stored) && !stamp.After(h.Stored) }
	if seated := h.Place == place && h.Tenure == since; !seated || !durable(since) || !durable(m.tenure) {
		return -1
	}
	return place
}

func isComputer(peer lan.Peer) bool {
	return !peer.Machine && peer.Index >= 0 && peer.Index < Computers
}

// greeter is the Member as its own channel sees it.
type greeter Member

// Up is called for every channel's, since the hello must go ahead of them all.
func (g *greeter) Up(peer lan.Peer) {
	if isComputer(peer) && g.heard[peer.Index] == nil {
		g.heard[peer.Index], g.told[peer.Index] = &hello{Place: Seating{}.Place(peer.Index)}, nil
		(*Member)(g).update()
	}
}

func (g *greeter) Down(peer lan.Peer) {
	if isComputer(peer) && g.heard[peer.Index] != nil {
		g.heard[peer.Index] = nil
		(*Member)(g).update()
	}
}

func (g *greeter) Receive(peer lan.Peer, data []byte) {
	m := (*Member)(g)
	h, err := wire.Decode[hello](data)
	if err != nil || !isComputer(peer) {
		m.config.Loop.Log().Warn("dropping a message", "from", peer, "error", err)
		return
	}
	m.heard[peer.Index] = &h
	later := m.record.Seating
	if h.Seating.Stamp.After(later.Stamp) {
		later = h.Seating
	}
	// A stranger's Seating may be another ground's, as in a drill.
	if !m.recognises(later, peer.Index, h.Face) {
		m.config.Loop.Log().Warn("keeping out a computer that has not been given its number; see `lodestar replicas replace`", "number", peer.Index, "address", h.Face.Address)
		m.update()
		return
	}
	if m.record.Met[peer.Index] != h.Face {
		m.record.Met[peer.Index] = h.Face
		m.write()
	}
	m.adopt(later)
	m.leaveIfEvicted()
	m.update()
}

// Net is the ground's LAN, with the replicas named by place.
func (m *Member) Net() lan.Net { return (*byPlace)(m) }

type byPlace Member

func (n *byPlace) Handle(id lan.Channel, handler lan.Handler) {
	c := &channel{member: (*Member)(n), handler: handler}
	for number := range c.shown {
		c.shown[number] = -1
	}
	n.channels = append(n.channels, c)
	n.config.Net.Handle(id, c)
}

func (n *byPlace) Send(to lan.Peer, id lan.Channel, message []byte) {
	if to.Machine || to.Index >= lan.Replicas {
		return
	}
	if number := n.record.Seating.Holder(to.Index); (*Member)(n).placeOf(number) == to.Index {
		n.config.Net.Send(lan.Replica(number), id, message)
	}
}

// channel stands between the LAN and one handler. A session between two
// computers that keep their places lasts through any change of the others.
type channel struct {
	member  *Member
	handler lan.Handler
	up      [Computers]bool
	// shown has the place by which the handler knows each computer, or -1.
	shown [Computers]int
}

func (c *channel) update() {
	for number, place := range c.shown {
		if place >= 0 && place != c.member.placeOf(number) {
			c.shown[number] = -1
			c.handler.Down(lan.Replica(place))
		}
	}
	for number, up := range c.up {
		if place := c.member.placeOf(number); up && place >= 0 && c.shown[number] < 0 {
			c.shown[number] = place
			c.handler.Up(lan.Replica(place))
		}
	}
}

func (c *channel) Up(peer lan.Peer) {
	if isComputer(peer) {
		(*greeter)(c.member).Up(peer)
		c.up[peer.Index] = true
		c.update()
	}
}

func (c *channel) Down(peer lan.Peer) {
	if isComputer(peer) {
		c.up[peer.Index] = false
		(*greeter)(c.member).Down(peer)
	}
}

func (c *channel) Receive(peer lan.Peer, message []byte) {
	if isComputer(peer) && c.shown[peer.Index] >= 0 {
		c.handler.Receive(lan.Replica(c.shown[peer.Index]), message)
	}
}
