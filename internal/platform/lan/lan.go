// Package lan is the seam between protocol logic and a site's local network.
//
// A site's three replicas keep sessions with each other, and each agent keeps
// one with every controller. The transport dials, authenticates and watches
// for silence, so logic above it needs no heartbeats and can sleep when idle.
package lan

import "fmt"

// Replicas is the size of the ground's group, and the most places that a cluster's has.
const Replicas = 3

// Places is the size of the group of a cluster with so many controllers. The rest stand by.
// Two could not tell a death from a broken cable, so they are no better than one.
func Places(controllers int) int {
	if controllers < Replicas {
		return 1
	}
	return Replicas
}

// MostControllers bounds a cluster's controllers, with those that stand by.
const MostControllers = Replicas + 2

// GroundComputers bounds the ground's replicas, with the one that stands by.
const GroundComputers = Replicas + 1

// Peer is a member of the same site.
type Peer struct {
	Machine bool // an agent; otherwise a ground replica or a controller
	Index   int
}

// Replica names a ground replica or a controller.
func Replica(index int) Peer { return Peer{Index: index} }

// Machine names an agent.
func Machine(index int) Peer { return Peer{Machine: true, Index: index} }

// Standby names a controller that holds no place, on the Outbox channel. It keeps crates there as a machine does.
func Standby(number int) Peer { return Machine(1<<20 + number) }

func (p Peer) String() string {
	if p.Machine {
		return fmt.Sprintf("machine/%d", p.Index)
	}
	return fmt.Sprintf("replica/%d", p.Index)
}

// Channel separates the protocols that share a session.
type Channel uint8

// The channels. Their numbers are part of the wire format.
const (
	Raft Channel = iota + 1
	Custody
	Agents
	Controllers
	Keepers
	Voters
	Files
	Gateways
	Builds
	Logbook
	Outbox Channel = 14
)

// Referrals carries commands to the ground's leader.
const Referrals Channel = 15

// Statements carries what a site's nodes know of its keys.
const Statements Channel = 61

// Handler hears one channel, on the node's loop.
//
// Between Up and Down, a peer's messages arrive once and in order. Those sent
// near a Down may be lost. A restarted peer always causes a Down and an Up.
type Handler interface {
	Up(peer Peer)
	Down(peer Peer)
	Receive(peer Peer, message []byte)
}

// Net is a node's sessions.
type Net interface {
	// Handle registers a channel's handler, and posts an Up for each session
	// that already exists.
	Handle(channel Channel, handler Handler)
	// Send never blocks, and drops the message if there is no session. It
	// owns message, and drops one of more than MaxMessage bytes.
	Send(to Peer, channel Channel, message []byte)
}

// MaxMessage bounds one message.
const MaxMessage = 16 << 20
