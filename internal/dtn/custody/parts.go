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

// RateHome is the bytes a second that the next route to the ground carries for free, averaged over a day.
func (n *Node) RateHome() (rate int64) {
	const day = 24 * time.Hour
	f, now := n.fleet, n.links.Now()
	for i, hop := range f.Routes(f.Self.Node, f.Ground.Node, now).Path(f.Ground.Node) {
		from, to, open := f.Sites[hop.From], f.Sites[hop.To], time.Duration(0)
		for c := range f.Plan.Contacts(hop.From, hop.To, now) {
			if c.Start.Sub(now) >= day {
				break
			}
			open += min(c.End.Sub(now), day) - max(c.Start.Sub(now), 0)
		}
		if i == 0 && to != nil && to.Open {
			hop = to.Contact // its rate is measured
		}
		average := int64(float64(min(hop.Rate, f.FreeRate(from, to))) * float64(open) / float64(day))
		if i == 0 || average < rate {
			rate = average
		}
	}
	return rate
}
