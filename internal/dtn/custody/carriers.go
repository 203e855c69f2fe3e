package custody

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
)

// census is the last count of the work that waits for carriers.
type census struct {
	crowd *fleet.Crowd
	plan  *contact.Plan
	at    time.Duration
	// shipped counts the shipments since.
	shipped int
}

// of counts again after replanGap, or once an eighth of the sites have new work. A count
// for each booking would cost a release to all the square of their number.
func (c *census) of(n *Node) *fleet.Crowd {
	if now := n.loop.Elapsed(); c.plan != n.fleet.Plan || now-c.at > replanGap || c.shipped > len(n.fleet.Clusters)/8 {
		*c = census{crowd: fleet.NewCrowd(n.fleet, nil, 1, n.links.Now()), plan: n.fleet.Plan, at: now}
	}
	return c.crowd
}

// Due implements link.Sizer.
func (u linkUser) Due(node contact.Node) int64 {
	var least fleet.Due
	if peer := u.peers[node]; peer != nil {
		for _, j := range peer.Jobs {
			if due := fleet.DueOf(u.fleet, j); due.Bytes > 0 && (least.Bytes == 0 || due.Compare(least) < 0) {
				least = due
			}
		}
	}
	return least.Bytes
}
