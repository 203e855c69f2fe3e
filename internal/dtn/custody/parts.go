package custody

import (
	"time"

	"lodestar/internal/protocol/message"
)

// PostPart signs a part of a file, and offers it at bulk priority until a
// neighbour takes custody. It then calls handed, and never sends the part again.
func (n *Node) PostPart(key string, body []byte, handed func()) { n.flood.PostPart(key, body, handed) }

// WithdrawPart stops offering one. Copies under way may still arrive.
func (n *Node) WithdrawPart(key string) { n.flood.WithdrawPart(key) }

// CanSendParts reports whether any neighbour is of a level to take them.
func (n *Node) CanSendParts() bool { return n.flood.CanSendParts() }

// CanSendCrates is the same for the parts of crates, which go at the priority that their keys give.
func (n *Node) CanSendCrates() bool { return n.flood.CanSendCrates() }

// HandleParts registers the ground's receiver, which is given each verified part
// whether or not the node is active, and accepts it once it is durable.
func (n *Node) HandleParts(receive func(part message.Notice, answer func(accept bool))) {
	n.flood.HandleParts(receive)
}

// AnswerTime is how long the ground may take to confirm what is sent now.
func (n *Node) AnswerTime() time.Duration { return n.flood.AnswerTime(n.fleet.Ground.Node) }
