// Package custody is the store-and-forward node that runs at every site.
//
// It joins the parts: flood for notices, pieces for storage, transfer for each
// hop, and schedule for what each contact carries. At the ground and in a cluster
// each of the three replicas runs one: all of them receive, and one transmits.
//
// Nodes act on state, not on events. The ground's shipments say what each
// cluster wants, and every site's inventory says what it holds. Whatever is wanted
// and not held gets sent, whether it was never sent, lost, damaged or wiped.
package custody

import (
	"cmp"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/flood"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/transfer"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// Config is what a node is made of.
type Config struct {
	Self contact.Node
	// Charter is the one from installation, whole or a share. A newer stored one replaces it.
	Charter message.Charter
	Trust   message.Trust
	// Ring is Trust's. Without it the node takes no part in changes of keys.
	Ring Ring
	Loop loop.Loop
	// KV may be shared; the node uses the keys that start with "custody/".
	KV disk.KV
	// KVSpace is the disk that a relay's KV takes however little it holds.
	KVSpace int64
	// Blobs holds pieces. The ground has none.
	Blobs disk.Blobs
	// Patches is where the ground reads pieces. Other roles have none.
	Patches pieces.Source
	// LAN reaches the site's other replicas. A relay has none.
	LAN lan.Net
	// Links is the convergence layer. The node starts it, gives it the plan,
	// and says when it may transmit.
	Links link.Links
	// DecodePlan replaces contact.Decode, so that nodes in one process can share a plan.
	DecodePlan func([]byte) (*contact.Plan, error)
	// Bounds, unless zero, replace the usual ones, so that a small simulated fleet is booked as a wide one is.
	Bounds fleet.Bounds
	// Observe, if set, is told of every piece that arrives.
	Observe func(Arrived)
	// ObserveSent, if set, is told of every piece that has left.
	ObserveSent func(to contact.Node, patch digest.Sum, index int, arrives time.Time)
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
	// Keys passes statements on.
	Keys *Keys

	config Config
	loop   loop.Loop
	links  link.Links
	// noteKeys is nil unless there is a group to tell.
	noteKeys func()

	// given is the charter before AsStrictAs, and holds names it.
	given chartered
	holds message.Holds
	// stored is the latest that is durable.
	stored edition
	// reminded is the version of the plan that the ground was last sent unasked.
	reminded uint64
	// revocations are the signed slices that prove revoked, at any site but the ground.
	revocations [][]byte
	revoked     message.Revoked
	onRevoked   func()
	governor    governor
	// loaded is set once the stored notices have been read.
	loaded bool

	fleet    *fleet.Fleet
	flood    *flood.Flood
	hold     *pieces.Store
	endpoint transfer.Endpoint
	peers    map[contact.Node]*peer
	// opened holds the links' open contacts, even to nodes that no charter has named yet.
	opened   map[contact.Node]contact.Contact
	regions  map[*fleet.Region]*regionState
	bookers  *bookers
	receipts receipts
	// news tells the queues of pieces that have arrived.
	news *loop.Alarm
	// unlisted has, since when, the claims that no shipment lists. review looks for them after contacts.
	unlisted map[claimKey]time.Duration
	review   *loop.Alarm
	// freeWays has the ground look for clusters whose free way has failed, or is back.
	freeWays *loop.Alarm
	// ways is nil once it is out of date.
	ways   *Ways
	census census
	// siblings is nil on a relay.
	siblings *siblings

	onContact  []func()
	onPieces   func()
	onAnyPiece func()
	onStatus   func()
	onCharter  func()
	onMissing  func(patch digest.Sum)
	onRejected func(cluster contact.Node, patches []digest.Short)
}

// New starts a node. A relay transmits at once; a replica after Activate.
func New(config Config) *Node {
	if config.DecodePlan == nil {
		config.DecodePlan = contact.Decode
	}
	n := &Node{config: config, loop: config.Loop, onPieces: func() {}, onCharter: func() {}, onRevoked: func() {}, onMissing: func(digest.Sum) {}}
	n.links, n.fleet, n.peers = config.Links, fleet.New(config.Self), map[contact.Node]*peer{}
	n.fleet.Bounds = cmp.Or(config.Bounds, fleet.UsualBounds)
	n.opened, n.bookers = map[contact.Node]contact.Contact{}, newBookers(n.loop)
	n.news = loop.NewAlarm(n.loop, func() { n.changed(n.fleet.Self) })
	n.freeWays = loop.NewAlarm(n.loop, n.reviewFreeWays)
	n.review = loop.NewAlarm(n.loop, n.reviewCustody)
	n.flood = flood.New(flood.Config{
		Loop: n.loop, KV: config.KV, Trust: config.Trust, Fleet: n.fleet, Links: n.links,
		Act: n.actOn, Stranger: n.meetStranger, Share: func(held *flood.Notice) { n.siblings.share(held) }, Lifted: func() { n.siblings.shareLift() },
		Vouched: n.greetGround,
	})
	n.endpoint = transfer.Endpoint{
		Loop: n.loop, Links: n.links, KV: config.KV, Fleet: n.fleet, Flood: n.flood, Checker: flood.NewChecker(n.flood),
		Changed: func(to *fleet.Site) { missed(n, to) }, Routed: func() { n.postInventory(true) },
	}
	n.Keys = newKeys(n)
	n.loadRevocations()
	n.loadCharter()
	if n.fleet.Self == n.fleet.Ground {
		n.startGovernor()
	}
	n.hold = pieces.Open(pieces.Config{Role: n.fleet.Self.Role, Loop: n.loop, KV: config.KV, Blobs: config.Blobs, Source: config.Patches}, holder{n})
	n.endpoint.Store = n.hold
	n.flood.Load()
	n.loaded = true
	n.flood.LoadParts(n.hold)
	if n.fleet.Self.Role == message.Relay && n.hold.Len() > 0 {
		n.fleet.Restarts.Add(n.loop.Now()) // its own, which has made it forget the others
	}
	n.loadWays()
	n.links.Start(linkUser{n})
	if config.LAN != nil {
		n.siblings = newSiblings(n)
	}
	if n.fleet.Self.Role == message.Relay {
		n.fleet.Self.Reserved = n.reservation(0)
		n.Activate(0, 0)
		n.reviewWithin(0)
	}
	return n
}

// Activate makes this replica the site's transmitter, stamping notices with
// its group's epoch and term. Nothing is posted at first: the caller posts
// whatever is still open.
func (n *Node) Activate(epoch, term uint64) {
	n.Deactivate()
	n.endpoint.Incarnation = n.loop.Rand().Uint32() | 1
	n.links.SetActive(true)
	n.inheritWays()
	n.flood.Activate(epoch, term)
	for _, cluster := range n.fleet.Clusters {
		n.postShipment(cluster, false)
	}
	n.postShares()
	n.postInventory(false)
	n.returnRevocations()
	n.Keys.reviewSoon()
	n.siblings.askForOffers()
	n.loop.Post(n.flood.DeliverAll)
	n.loop.Post(n.reviewWays)
}

// Deactivate stops transmitting, and withdraws all that this replica posted.
func (n *Node) Deactivate() {
	if !n.active() {
		return
	}
	n.links.SetActive(false)
	n.endpoint.Incarnation, n.reminded = 0, 0
	n.flood.Deactivate()
	clear(n.opened)
	for _, s := range n.fleet.Neighbours {
		n.closeContact(n.peers[s.Node])
		n.peers[s.Node].channel.Orphan()
	}
}

func (n *Node) active() bool { return n.endpoint.Incarnation != 0 }

// OnContact registers a callback for the start of each outgoing contact, and
// for shortly before its end: the moments to post a fresh report.
func (n *Node) OnContact(f func()) { n.onContact = append(n.onContact, f) }

// Self is this site's number.
func (n *Node) Self() contact.Node { return n.config.Self }

// Now is fleet time. It expires tokens and fires schedules, so no relay can move it.
func (n *Node) Now() time.Time { return n.links.TrustedNow() }

// TimeIsSeconded reports whether another node's clock has agreed with Now.
func (n *Node) TimeIsSeconded() bool { return n.links.Seconded() }
