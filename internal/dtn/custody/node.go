// Package custody is the store-and-forward node that runs at every site.
//
// It floods signed notices, carries pieces hop by hop under custody, and
// decides what each contact carries. At the ground and in a cluster each of
// the three replicas runs one: all of them receive, and one transmits.
//
// Nodes act on state, not on events. The ground's shipments say what each
// cluster wants, and every site's stock says what it holds. Whatever is wanted
// and not held gets sent, whether it was never sent, lost, damaged or wiped.
package custody

import (
	"cmp"
	"maps"
	"slices"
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
	// Links is the convergence layer. The node starts it, gives it the plan,
	// and says when it may transmit.
	Links link.Links
	// DecodePlan replaces contact.Decode, so that nodes in one process can share a plan.
	DecodePlan func([]byte) (*contact.Plan, error)
	// Observe, if set, is told of every piece that arrives.
	Observe func(Arrived)
	// ObserveSent, if set, is told of every piece that has left.
	ObserveSent func(to contact.Node, patch digest.Sum, index int, arrives time.Time)
}

// PieceSource is the part of the ground's depot that the node reads.
type PieceSource interface {
	Piece(patch digest.Sum, index int) (message.Piece, bool)
}

// Arrived describes a piece that came over a link.
type Arrived struct {
	From  contact.Node
	Patch digest.Sum
	Index int
	Bytes int
	// Spare copies and guesses are sent only in time that would be idle.
	Spare bool
	// Again is set if the node already held the piece, and Refused if it had
	// no room for it.
	Again, Refused bool
}

// Node is one replica's, or a relay's, store-and-forward node.
type Node struct {
	config Config
	loop   loop.Loop
	links  link.Links

	fleet
	notices noticeStore
	outbox  outbox
	hold    hold
	// siblings is nil on a relay.
	siblings *siblings

	// incarnation is drawn at each activation, and is zero while inactive.
	incarnation uint32
	onContact   []func()
	onPieces    func()
	onStatus    func()
	onMissing   func(patch digest.Sum)
	onRejected  func(cluster contact.Node, patches []digest.Short)
}

// New starts a node. A relay transmits at once; a replica after Activate.
func New(config Config) *Node {
	if config.DecodePlan == nil {
		config.DecodePlan = contact.Decode
	}
	n := &Node{config: config, loop: config.Loop, onPieces: func() {}, onMissing: func(digest.Sum) {}}
	n.sites = map[contact.Node]*site{}
	n.notices = newNoticeStore()
	n.outbox = outbox{posted: map[message.Slot]*posting{}, alarm: loop.NewAlarm(n.loop, n.flush), retry: loop.NewAlarm(n.loop, n.retry)}
	n.hold = hold{patches: map[digest.Short]*patch{}, unsaved: map[digest.Short]*patch{}, scrubber: loop.NewAlarm(n.loop, n.scrub)}
	n.hold.news = loop.NewAlarm(n.loop, func() { n.changed(n.self) })
	n.links = config.Links
	n.adopt(config.Charter)
	n.loadPieces()
	n.loadNotices()
	n.links.Start(linkUser{n})
	if config.LAN != nil {
		n.siblings = newSiblings(n)
	}
	if n.self.Role == message.Relay {
		n.Activate(0, 0)
	}
	return n
}

// Activate makes this replica the site's transmitter, stamping notices with
// its group's epoch and term. Nothing is posted at first: the caller posts
// whatever is still open.
func (n *Node) Activate(epoch, term uint64) {
	n.Deactivate()
	n.incarnation = n.loop.Rand().Uint32() | 1
	n.outbox.stamp.Epoch, n.outbox.stamp.Term = epoch, term
	n.outbox.activated = n.loop.Elapsed()
	n.links.SetActive(true)
	for _, peer := range n.neighbours {
		n.offerAll(peer)
	}
	for _, cluster := range n.clusters {
		n.postShipment(cluster, false)
	}
	n.postStock(false)
	n.siblings.askForOffers()
	n.loop.Post(n.deliverAll)
}

// Deactivate stops transmitting, and withdraws all that this replica posted.
func (n *Node) Deactivate() {
	if !n.active() {
		return
	}
	n.links.SetActive(false)
	n.incarnation = 0
	for _, slot := range sortedSlots(n.outbox.posted) {
		n.Withdraw(slot.Kind, slot.To, slot.Key)
	}
	for _, peer := range n.neighbours {
		n.closeContact(peer)
		n.orphanFlights(peer)
	}
}

func (n *Node) active() bool { return n.incarnation != 0 }

// OnContact registers a callback for the start of each outgoing contact, and
// for shortly before its end: the moments to post a fresh report.
func (n *Node) OnContact(f func()) { n.onContact = append(n.onContact, f) }

// Now is fleet time, corrected from the neighbours' clocks.
func (n *Node) Now() time.Time { return n.links.Now() }

// sortedValues lists a map's values in order of key, so that effects repeat.
func sortedValues[K cmp.Ordered, V any](m map[K]V) []V {
	values := make([]V, 0, len(m))
	for _, key := range slices.Sorted(maps.Keys(m)) {
		values = append(values, m[key])
	}
	return values
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
