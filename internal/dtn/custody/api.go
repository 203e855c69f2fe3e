// Package custody is the store-and-forward node that runs at every site.
//
// It floods signed notices, carries pieces hop by hop under custody, and
// decides what each contact carries. At the ground and in a cluster each of
// the three replicas runs one: all of them receive, and one transmits.
package custody

import (
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/disk"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/lan"
	"lodestar/internal/loop"
	"lodestar/internal/message"
)

// Config is what a node is made of.
type Config struct {
	Self contact.Node
	// Charter is the one from installation. A newer stored one replaces it.
	Charter message.Charter
	Trust   message.Trust
	Loop    loop.Loop
	// KV may be shared; the node uses the keys that start with "custody/".
	KV disk.KV
	// Blobs holds pieces. The ground has none.
	Blobs disk.Blobs
	// Patches is where the ground reads pieces. Other roles have none.
	Patches PieceSource
	// LAN reaches the site's other replicas. A relay has none.
	LAN lan.Net
	// Links makes the convergence layer that the node will drive. The node
	// gives it the plan, and says when it may transmit.
	Links func(user link.User) link.Links
}

// PieceSource is the part of the ground's depot that the node reads.
type PieceSource interface {
	Piece(patch digest.Sum, index int) (message.Piece, bool)
}

// Node is one replica's, or a relay's, store-and-forward node.
type Node struct{ config Config }

// New starts a node. A relay transmits at once; a replica after Activate.
func New(config Config) *Node { return &Node{config: config} }

// Activate makes this replica the site's transmitter, stamping notices with
// its group's epoch and term. Nothing is posted at first: the caller posts
// whatever is still open.
func (n *Node) Activate(epoch, term uint64) { panic("pending") }

// Deactivate stops transmitting, and withdraws all that this replica posted.
func (n *Node) Deactivate() { panic("pending") }

// Post signs a notice and offers it until it is replaced or withdrawn. It is
// flooded on every useful contact, and sent again if it should have been
// answered by now, so it may arrive more than once. The caller withdraws it
// once the other end has confirmed it. Posting an unchanged body does nothing.
func (n *Node) Post(kind message.Kind, to contact.Node, key string, body []byte) { panic("pending") }

// PostLazily is Post for news that can wait some minutes, or ride along with
// other news. It keeps a stream of small changes within the link's budget.
func (n *Node) PostLazily(kind message.Kind, to contact.Node, key string, body []byte) {
	panic("pending")
}

// Withdraw stops offering a notice. Copies under way may still arrive.
func (n *Node) Withdraw(kind message.Kind, to contact.Node, key string) { panic("pending") }

// Handle registers the receiver of one kind of notice for this site. While the
// node is active, it is given each verified notice, those that arrived earlier
// too, and calls done once the effect is durable. Without that call, it is
// given the notice again at the next activation. Notices can come twice and
// out of order, so the receiver orders them by their content.
func (n *Node) Handle(kind message.Kind, receive func(notice message.Notice, done func())) {
	panic("pending")
}

// OnContact registers a callback for the start of each outgoing contact, and
// for shortly before its end: the moments to post a fresh report.
func (n *Node) OnContact(f func()) { panic("pending") }

// Charter is the newest one adopted. The ground changes it by posting a
// KindCharter notice to message.Everyone.
func (n *Node) Charter() message.Charter { panic("pending") }

// Plan is the charter's contact plan.
func (n *Node) Plan() *contact.Plan { panic("pending") }

// Now is fleet time, corrected from the neighbours' clocks.
func (n *Node) Now() time.Time { panic("pending") }

// Arrival is the earliest that a notice leaving one site at a given time can
// reach another, by the plan.
func (n *Node) Arrival(from, to contact.Node, leaving time.Time) (time.Time, bool) { panic("pending") }
