// Package flood signs, stores and passes on notices. Each slot holds only its
// newest notice, which every neighbour with a use for it is offered. It reads only
// the bodies of charters, slices and inventories, and leaves the sending to its owner.
package flood

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/link"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
)

// Config is what a flood is made of.
type Config struct {
	Loop  loop.Loop
	KV    disk.KV
	Trust message.Trust
	Fleet *fleet.Fleet
	Links link.Links
	// Act is given each charter, slice, inventory and shipment as it is stored.
	Act func(*Notice)
	// Share gives a notice to the site's other replicas.
	Share func(*Notice)
	// Stranger is told of a neighbour whose own inventory does not verify, and whether that showed no share.
	Stranger func(peer *fleet.Site, unsliced bool)
	// Lifted is called when Lift has risen, for the site's other replicas.
	Lifted func()
	// Vouched, if set, is called for the first notice of each new epoch of the ground.
	Vouched func()
}

// Flood holds the newest verified notice of every slot, what this site has to
// say, and what each neighbour has yet to be sent.
type Flood struct {
	whole

	config Config
	loop   loop.Loop
	fleet  *fleet.Fleet

	// routes are by addressee, and then by sender.
	routes   map[contact.Node]map[contact.Node]*routeNotices
	handlers map[message.Kind]func(message.Notice, func())
	outbox   outbox
	parts    parts
	passing  passing
	queues   map[contact.Node]*noticeQueue
	// addressees are of the notices that wait for an answer.
	addressees map[contact.Node]*addressee
	// charterCredit is the bytes that each neighbour may be sent of a charter that it has had already.
	charterCredit map[contact.Node]int64
	active        bool
	lift          uint64
	onEpoch       func(uint64)
	// charters counts those adopted.
	charters uint64
	// groundEpoch is the highest in any notice from the ground, or zero.
	groundEpoch uint64
	// answerUntil is when the last intent stops being recent.
	answerUntil time.Duration
}

// New is empty until Load, and offers nothing until Activate.
func New(config Config) *Flood {
	f := &Flood{
		config: config, loop: config.Loop, fleet: config.Fleet, routes: map[contact.Node]map[contact.Node]*routeNotices{},
		handlers: map[message.Kind]func(message.Notice, func()){}, queues: map[contact.Node]*noticeQueue{},
		addressees: map[contact.Node]*addressee{}, charterCredit: map[contact.Node]int64{}, passing: passing{sizes: map[message.Slot]int64{}},
	}
	f.parts = parts{waiting: map[string]*Notice{}, handed: map[string]func(){}, refusing: map[contact.Node]bool{}}
	f.outbox = outbox{
		posted: map[message.Slot]*posting{}, byAddressee: map[contact.Node]map[*posting]bool{}, unsigned: newUnsigned(), signer: signer{flood: f},
		alarm: loop.NewAlarm(f.loop, func() { f.signPosted(false) }), retry: loop.NewAlarm(f.loop, f.retry),
	}
	return f
}

// Activate starts offering notices, and stamping this site's with its group's epoch and term.
func (f *Flood) Activate(epoch, term uint64) {
	f.active = true
	f.outbox.stamp.Epoch, f.outbox.stamp.Term = epoch, term+f.lift
	f.outbox.activated = f.loop.Elapsed()
	for _, peer := range f.fleet.Neighbours {
		f.OfferAll(peer)
	}
}

// Deactivate withdraws all that was posted.
func (f *Flood) Deactivate() {
	f.active = false
	for slot := range f.outbox.posted {
		f.Withdraw(slot)
	}
	for key := range f.parts.handed {
		f.WithdrawPart(key)
	}
}

// Handle registers the receiver of one kind of notice for this site.
func (f *Flood) Handle(kind message.Kind, receive func(notice message.Notice, done func())) {
	f.handlers[kind] = receive
}

// Rechartered is for a new charter. Nodes that have it no longer take what a
// replaced key signed, so with a new key all is signed again, and what could not be decrypted is tried again.
//
// So is all for a site whose level was raised. Relays still hold notices that were withdrawn, in a
// form that an older program would act on, and only a cutoff above those makes them drop them.
func (f *Flood) Rechartered(newKey bool, raised map[contact.Node]bool) {
	f.charters++
	f.outbox.signer.takeBack()
	f.outbox.wakeAll()
	if newKey {
		f.signAgain()
		for _, held := range f.addressedTo(f.fleet.Self.Node) {
			if held.unread {
				held.handled, held.unread = false, false
				f.actOn(held)
			}
		}
	}
	if len(raised) == 0 || f.fleet.Self != f.fleet.Ground {
		return
	}
	for _, slot := range sortedSlots(f.outbox.posted) {
		if raised[slot.To] {
			f.route(slot).recutIn = termOf(f.outbox.stamp)
			f.queuePosting(f.outbox.posted[slot], false)
		}
	}
}

func (f *Flood) signAgain() {
	for _, slot := range sortedSlots(f.outbox.posted) {
		f.queuePosting(f.outbox.posted[slot], false)
	}
}

// Forget withdraws what was posted for a site that has left the fleet.
func (f *Flood) Forget(gone contact.Node) {
	for _, slot := range sortedSlots(f.outbox.posted) {
		if slot.To == gone {
			f.Withdraw(slot)
		}
	}
	delete(f.queues, gone)
}

// Carry lists the signed notices held for a site.
func (f *Flood) Carry(to contact.Node) (signed [][]byte) {
	f.signPosted(true)
	for _, held := range f.addressedTo(to, message.Everyone) {
		if site := f.fleet.Sites[to]; held.Slot.To == to || site == nil || f.fleet.NeedsWhole(site) {
			signed = append(signed, held.Signed)
		}
	}
	return signed
}

// ForSibling lists what another replica of this site should hold, the charter first.
func (f *Flood) ForSibling() (signed [][]byte) {
	list := f.all()
	slices.SortStableFunc(list, func(a, b *Notice) int { return urgency(a.Slot.Kind) - urgency(b.Slot.Kind) })
	for _, held := range list {
		if held.Slot.From != f.fleet.Self.Node || held.Slot.Kind == message.KindCharter {
			signed = append(signed, held.Signed)
		}
	}
	return signed
}

func (f *Flood) noteGroundEpoch(held *Notice) {
	if held.Slot.From == f.fleet.Ground.Node && held.Stamp.Epoch > max(f.groundEpoch, 1) && f.config.Vouched != nil {
		f.groundEpoch = held.Stamp.Epoch
		f.config.Vouched()
	}
}

func (f *Flood) actOn(held *Notice) {
	f.noteGroundEpoch(held)
	switch slot := held.Slot; {
	case slot.Kind == message.KindCharter:
		f.config.Act(held)
		f.actOnEarlyShipments()
	case slot.From == f.fleet.Self.Node:
	case slot.To == f.fleet.Self.Node && (slot.Kind.HasEdition() || slot.Kind == message.KindPlanWanted || slot.Kind == message.KindKeysReceipt):
		held.handled = true
		f.config.Act(held)
		f.actOnEarlyShipments()
	case slot.Kind == message.KindInventory, slot.Kind == message.KindShipment:
		f.config.Act(held)
	case slot.To == f.fleet.Self.Node:
		if slot.Kind == message.KindIntent {
			f.answerUntil = f.loop.Elapsed() + statusGap
			f.outbox.alarm.Within(leastGap) // a report may be waiting out the longer gap
		}
		f.loop.Post(func() { f.deliver(held) })
	case slot.Kind == message.KindReceipt:
		f.dropArrived(held)
	}
}

// actOnEarlyShipments is for those that overtook the charter which names their site, or its key.
func (f *Flood) actOnEarlyShipments() {
	for _, site := range f.fleet.Clusters {
		held := f.held(message.Slot{Kind: message.KindShipment, From: f.fleet.Ground.Node, To: site.Node})
		if held != nil && held.Stamp != site.Shipped {
			f.actOn(held)
		}
	}
}

// DeliverAll gives the receivers the notices that they have not finished with.
func (f *Flood) DeliverAll() {
	for _, held := range slices.Backward(f.addressedTo(f.fleet.Self.Node)) {
		f.deliver(held)
	}
}

func (f *Flood) deliver(held *Notice) {
	receive := f.handlers[held.Slot.Kind]
	if !f.active || receive == nil || held.Slot.To != f.fleet.Self.Node || held.handled || held.gone {
		return
	}
	if notice, ok := f.Read(held); ok {
		receive(notice, func() { held.handled = true })
	}
}

// Read decrypts a notice that is for this site. One that was stored before its
// sender's key was replaced fails, and its sender repeats it if it still matters.
func (f *Flood) Read(held *Notice) (message.Notice, bool) {
	if held.Slot.To != f.fleet.Self.Node {
		return held.Notice, true
	}
	notice, err := held.Decrypt(f.config.Trust)
	if err != nil {
		f.loop.Log().Warn("passing over a notice that cannot be decrypted", "kind", held.Slot.Kind, "error", err)
		held.handled, held.unread = true, true
	}
	return notice, err == nil
}
