package outbox

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// Link is the part of a store-and-forward node that a dock uses.
type Link interface {
	Now() time.Time
	AnswerTime() time.Duration
	CanSendCrates() bool
	RateHome() int64
	Post(kind message.Kind, to contact.Node, key string, body []byte)
	PostLazily(kind message.Kind, to contact.Node, key string, body []byte)
	PostPart(key string, body []byte, handed func())
	WithdrawPart(key string)
	Handle(kind message.Kind, receive func(notice message.Notice, done func()))
}

// DockConfig is what a Dock is made of.
type DockConfig struct {
	Loop loop.Loop
	// KV may be shared; the dock uses the keys that start with "outbox/". Losing them costs only bytes on the link, and a wait before a restore.
	KV disk.KV
	// Blobs may be shared too, as in landing.Open. Without any, no crate is recalled.
	Blobs disk.Blobs
	// Net names controllers by place, and Place is this one's. Alone is set if the group has no other.
	Net    lan.Net
	Place  int
	Alone  bool
	Store  Store
	Link   Link
	Ground contact.Node
	// GroundEpoch is the highest that the ground's notices have had.
	GroundEpoch func() uint64
	// Others lists the machines that are not retired, nor on this controller's computer.
	Others func() []int
	// OwnMachine is the one that this controller's computer runs, if there is one.
	OwnMachine func() (index int, hosted bool)
	// GivenUp reports whether a person has retired another controller's computer.
	GivenUp func(controller lan.Peer) bool
	// Epoch is the site's, or 0 while that may run a release without outboxes.
	Epoch func() uint64
	// Lost is told of files that will never come home.
	Lost func(message.Loss)
	// Purged is an app's last generation that deletes its data.
	Purged func(app string) uint64
	// Remembered is the Order of the newest crate that a box is known to have had, which the site may have lost.
	Remembered func(message.Box) int64
	// Changed is told when Status has, and whether that is worth a report of its own.
	Changed func(urgent bool)
	// Heard is told when Newest may have changed.
	Heard func()
}

// Dock is a controller's part.
type Dock struct {
	config DockConfig
	loop   loop.Loop
	self   lan.Peer
	stock  *stock
	home   *receipts
	// sessions has the nodes in reach.
	sessions map[lan.Peer]*session
	// crates has those that this node or one in reach holds.
	crates map[digest.Sum]*held
	boxes  map[message.Box]*box
	// copying has the crates that are being fetched from the other controllers.
	copying map[digest.Sum]bool
	// caughtUp is set once Backlog has found nothing to copy from the others.
	caughtUp bool
	// levelIn is the epoch in which this controller was last level with the others, or 0.
	levelIn uint64
	damaged map[digest.Sum]*damaged
	// sender is nil unless this controller leads.
	sender   *sender
	recaller *recaller
	// receipt is the last for the crates that went by the links.
	receipt message.CrateReceipt
	status  []message.BoxStatus
	// sweep is a late review, since the depot spares a patch that is new.
	review, sweep *loop.Alarm
	nextRoomAsk   time.Duration
}

type session struct {
	// heard is set once it has said all that it holds, and prompted once it was asked to.
	heard, prompted bool
	asks            []ask
	// levelIn is a controller's.
	levelIn uint64
	// grants are for its asks.
	grants map[message.Box]grant
}

// held is a crate, and where it is.
type held struct {
	message.Crate
	holders []lan.Peer
	// ordered is the last step that this leader has given each machine.
	ordered map[int]step
	sent    sent
	// due is when the answer to what was handed is overdue.
	due time.Duration
	// seen is when this node first heard of it.
	seen time.Duration
}

func (c *held) on(peer lan.Peer) bool { return slices.Contains(c.holders, peer) }

func (c *held) controllers() (count int) {
	for _, peer := range c.holders {
		if !peer.Machine {
			count++
		}
	}
	return count
}

type box struct {
	// crates are oldest first.
	crates []*held
	// order is the highest that has been seen or granted.
	order int64
	// taken is for NewestTaken.
	taken message.CrateMark
}

// NewDock starts one, which sends nothing until Lead. Call it on the loop.
func NewDock(config DockConfig) *Dock {
	d := &Dock{
		config: config, loop: config.Loop, self: lan.Replica(config.Place), home: loadReceipts(config.KV), levelIn: loadLevel(config.KV),
		sessions: map[lan.Peer]*session{}, crates: map[digest.Sum]*held{}, boxes: map[message.Box]*box{}, copying: map[digest.Sum]bool{},
	}
	d.review, d.sweep = loop.NewAlarm(d.loop, d.step), loop.NewAlarm(d.loop, d.Review)
	d.recaller = newRecaller(d)
	loaded := !config.Store.Exists
	d.stock = newStock(d.loop, config.Store, func(has []message.Crate, gone []digest.Sum) {
		d.note(d.self, news{Has: has, Gone: gone})
		if len(gone) > 0 || !loaded && len(d.stock.depot.Damaged()) > 0 {
			defer d.setLevel(0) // which tells the others, whose first news must have all that is here
		}
		if !loaded || len(has)+len(gone) > 0 {
			config.Heard()
		}
		if !loaded {
			loaded = true
			d.tellSiblings(d.everything())
		} else if len(has)+len(gone) > 0 {
			d.tellSiblings(news{Has: has, Gone: gone})
		}
	})
	config.Net.Handle(lan.Outbox, d)
	config.Link.Handle(message.KindCrateReceipt, d.receive)
	return d
}

// Lead begins or ends the leader's duties. Call it whenever the node is activated or deactivated, which withdraws all parts.
func (d *Dock) Lead(leading bool) {
	if d.sender != nil {
		d.sender.stop()
	}
	d.sender = nil
	if leading {
		d.sender = newSender(d)
	}
	for _, c := range d.crates {
		clear(c.ordered)
	}
	for _, s := range d.sessions {
		clear(s.grants)
	}
	d.recaller.lead()
	d.Review()
}

// Review is for a change in what the config's functions say.
func (d *Dock) Review() {
	// A step looks at every crate, so with many it is taken less often.
	const eachCrate = 20 * time.Microsecond
	if len(d.boxes) > 0 || d.stock.depot != nil || d.awaitsLevel() {
		d.review.Within(loop.Wall(d.loop, time.Duration(len(d.crates))*eachCrate))
	}
}

func (d *Dock) peers() []lan.Peer { return slices.SortedFunc(maps.Keys(d.sessions), comparePeers) }

// comparePeers puts controllers first.
func comparePeers(a, b lan.Peer) int {
	rank := func(p lan.Peer) int {
		if p.Machine {
			return lan.MostControllers + p.Index
		}
		return p.Index
	}
	return cmp.Compare(rank(a), rank(b))
}

func (d *Dock) names() []message.Box {
	return slices.SortedFunc(maps.Keys(d.boxes), message.Box.Compare)
}

func (d *Dock) box(name message.Box) *box {
	if d.boxes[name] == nil {
		d.boxes[name] = &box{}
	}
	return d.boxes[name]
}

func (d *Dock) everything() news {
	n := news{Has: d.stock.all(), Home: d.home.all(), LevelIn: d.levelIn}
	for _, label := range n.Has {
		if c := d.crates[label.Release]; c != nil && c.sent.Patch.ID != 0 {
			n.Sent = append(n.Sent, d.sentOf(c))
		}
	}
	return n
}

func (d *Dock) sentOf(c *held) sent {
	return sent{Patch: c.sent.Patch, Handed: c.sent.Handed, Left: c.due - d.loop.Elapsed()}
}

func (d *Dock) tellSiblings(n news) {
	n.LevelIn = d.levelIn
	for place := range lan.Replicas {
		if d.sessions[lan.Replica(place)] != nil && d.stock.loaded {
			tell(d.config.Net, lan.Replica(place), n)
		}
	}
}

func (d *Dock) order(machine int, o order) {
	d.config.Net.Send(lan.Machine(machine), lan.Outbox, wire.Encode(o))
}

// Up implements lan.Handler.
func (d *Dock) Up(peer lan.Peer) {
	d.sessions[peer] = &session{}
	// A receipt is passed on only once, and may be for a crate that a machine has yet to bring back.
	if hasNews := d.stock.depot != nil || len(d.home.all()) > 0; hasNews && !peer.Machine && d.stock.loaded {
		tell(d.config.Net, peer, d.everything())
	}
	d.Review()
}

// Down implements lan.Handler.
func (d *Dock) Down(peer lan.Peer) {
	delete(d.sessions, peer)
	for _, c := range d.crates {
		d.forget(peer, c)
		if peer.Machine {
			delete(c.ordered, peer.Index)
		}
	}
	d.Review()
}

// Receive implements lan.Handler.
func (d *Dock) Receive(peer lan.Peer, data []byte) {
	n, err := wire.Decode[news](data)
	s := d.sessions[peer]
	if err != nil || s == nil {
		d.loop.Log().Warn("dropping a message about the outbox", "from", peer, "error", err)
		return
	}
	if n.Tell {
		if d.stock.loaded { // or else it tells all once it is
			tell(d.config.Net, peer, d.everything())
		}
		return
	}
	if peer.Machine {
		n.Home, n.Sent = nil, nil
	}
	first, levelled := !s.heard && !n.More, s.heard && s.levelIn != n.LevelIn
	s.heard, s.asks, s.levelIn = s.heard || !n.More, n.Asks, n.LevelIn
	d.note(peer, n)
	if first && s.prompted || levelled && len(d.boxes) > 0 {
		d.config.Heard()
	}
}

func (d *Dock) note(from lan.Peer, n news) {
	for _, id := range n.Gone {
		if c := d.crates[id]; c != nil {
			d.forget(from, c)
			if from.Machine {
				delete(c.ordered, from.Index)
			}
		}
	}
	for _, label := range n.Has {
		c := d.crates[label.Release]
		if c == nil {
			c = &held{Crate: label, ordered: map[int]step{}, seen: d.loop.Elapsed()}
			b := d.box(c.Box)
			d.crates[c.Release], b.crates, b.order = c, slices.Insert(b.crates, b.place(c), c), max(b.order, c.Order)
		}
		if at, listed := slices.BinarySearchFunc(c.holders, from, comparePeers); !listed {
			c.holders = slices.Insert(c.holders, at, from)
		}
	}
	for _, a := range n.Asks {
		d.box(a.Box)
	}
	for _, s := range n.Sent {
		if c := d.crates[s.Patch.Crate]; c != nil && (d.sender == nil || c.sent.Patch.ID == 0) {
			c.sent, c.due = s, d.loop.Elapsed()+s.Left
		}
	}
	d.home.add(n.Home, d.stock)
	d.Review()
}

func (b *box) place(c *held) int {
	at, _ := slices.BinarySearchFunc(b.crates, c, func(a, b *held) int { return a.Compare(b.Crate) })
	return at
}

// forget notes that a node no longer has a crate, or is out of reach.
func (d *Dock) forget(holder lan.Peer, c *held) {
	c.holders = slices.DeleteFunc(c.holders, func(peer lan.Peer) bool { return peer == holder })
	if len(c.holders) == 0 {
		b := d.boxes[c.Box]
		at := b.place(c)
		b.crates = slices.Delete(b.crates, at, at+1)
		delete(d.crates, c.Release)
	}
}

// receive never calls done, so that each new leader is given the last receipt.
func (d *Dock) receive(notice message.Notice, _ func()) {
	receipt, err := wire.Decode[message.CrateReceipt](notice.Body)
	if err != nil || notice.Slot.From != d.config.Ground {
		d.loop.Log().Warn("dropping a receipt for crates", "from", notice.Slot.From, "error", err)
		return
	}
	if slot, ok := message.ParseRecallKey(notice.Slot.Key); ok {
		d.recaller.take(slot, receipt.Part)
		return
	}
	if fresh := d.home.add(receipt.Home, d.stock); len(fresh) > 0 {
		d.tellSiblings(news{Home: fresh})
	}
	if notice.Slot.Key == message.ByLink {
		d.receipt = receipt
	}
	d.Review()
}
