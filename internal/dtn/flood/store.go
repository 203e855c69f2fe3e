package flood

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/platform/disk"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const noticePrefix = "custody/notice/"

// carriedPatience is how long a replica that does not lead keeps a notice from media. It cannot
// tell whether a leader has dealt with it, and its site may have had none.
const carriedPatience = 30 * 24 * time.Hour

// routeNotices are those from one sender to one addressee.
type routeNotices struct {
	slots map[message.Slot]*Notice
	// cutoff is the highest that the sender has declared.
	cutoff message.Stamp
	// recutIn is the stamp of the term in which the addressee's level was raised. Its cutoff then waits for no cutoffDelay.
	recutIn message.Stamp
	// highest has the highest stamp, even if it has left its slot.
	highest *Notice
}

// Notice is a stored message.Notice.
type Notice struct {
	message.Notice
	Signed []byte
	// Inventory is the body of a KindInventory notice.
	Inventory *fleet.Inventory
	// edition is that of a slice, or has a charter's version.
	edition message.Edition
	// passed lists the neighbours that have it.
	passed []contact.Node
	// gone is set once it is replaced or withdrawn; queues then skip it.
	gone bool
	// kept is when this start of the node got it.
	kept time.Duration
	// handled is set once its effect at this site is durable.
	handled bool
	// unread is set if that is only because it could not be decrypted.
	unread bool
	// sentOneWay is set once a part has gone to a ground that cannot answer.
	sentOneWay bool
	// parcelLine is where a parcel of a logbook waits, and crateLine a part of a crate. They are 0 for any other notice.
	parcelLine, crateLine int
	// site is the sender of a part that a relay holds.
	site uint64
}

func (f *Flood) route(slot message.Slot) *routeNotices {
	if f.routes[slot.To] == nil {
		f.routes[slot.To] = map[contact.Node]*routeNotices{}
	}
	bySender := f.routes[slot.To]
	if bySender[slot.From] == nil {
		bySender[slot.From] = &routeNotices{slots: map[message.Slot]*Notice{}}
	}
	return bySender[slot.From]
}

// held is nil for an empty slot. Unlike route it leaves no trace, so it suits a notice that is not yet verified.
func (f *Flood) held(slot message.Slot) *Notice {
	if r := f.routes[slot.To][slot.From]; r != nil {
		return r.slots[slot]
	}
	return nil
}

// Held is the signed notice in a slot, or nil.
func (f *Flood) Held(slot message.Slot) []byte {
	if held := f.held(slot); held != nil {
		return held.Signed
	}
	return nil
}

// all lists the notices, each sender's oldest first.
func (f *Flood) all() []*Notice { return f.addressedTo(slices.Collect(maps.Keys(f.routes))...) }

// addressedTo is all, for some addressees only.
func (f *Flood) addressedTo(nodes ...contact.Node) (list []*Notice) {
	for _, to := range nodes {
		for _, r := range f.routes[to] {
			list = slices.AppendSeq(list, maps.Values(r.slots))
		}
	}
	return oldestFirst(list)
}

func oldestFirst(list []*Notice) []*Notice {
	slices.SortFunc(list, func(a, b *Notice) int {
		return cmp.Or(cmp.Compare(a.Slot.From, b.Slot.From), a.Stamp.Compare(b.Stamp), compareSlots(a.Slot, b.Slot))
	})
	return list
}

func compareSlots(a, b message.Slot) int {
	return cmp.Or(cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Key, b.Key))
}

func sortedSlots[V any](m map[message.Slot]V) []message.Slot {
	return slices.SortedFunc(maps.Keys(m), compareSlots)
}

func noticeKey(slot message.Slot) string {
	return fmt.Sprintf("%s%d/%d/%d/%s", noticePrefix, slot.Kind, slot.From, slot.To, slot.Key)
}

// Stored yields the signed notices that a node has kept in a KV.
func Stored(kv disk.Reader) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		kv.Scan(noticePrefix, func(_ string, value []byte) bool { return yield(slices.Clone(value)) })
	}
}

// Load reads the stored notices, and acts on them.
func (f *Flood) Load() {
	f.loadLift()
	var stored []*Notice
	for data := range Stored(f.config.KV) {
		opened, signed, err := message.Admit(data)
		held := &Notice{Notice: opened, Signed: signed}
		if err = errors.Join(err, held.parse()); err != nil {
			f.loop.Log().Error("a stored notice is unreadable", "error", err)
			continue
		}
		stored = append(stored, held)
	}
	// The charter names the sites that the others speak of.
	slices.SortStableFunc(stored, func(a, b *Notice) int { return cmp.Compare(urgency(a.Slot.Kind), urgency(b.Slot.Kind)) })
	for _, held := range stored {
		f.fileCharter(held)
		f.countStored(held.Slot, len(held.Signed))
		if _, known := f.sender(held.Slot); known && !f.surplus(held.Slot) && f.isNews(held, false) {
			f.compare(held, nil, true)
			f.keep(held)
		}
	}
}

func (held *Notice) parse() (err error) {
	switch kind := held.Slot.Kind; {
	case kind == message.KindInventory:
		held.Inventory = new(fleet.Inventory)
		*held.Inventory, err = wire.Decode[fleet.Inventory](held.Body)
	case kind.HasEdition():
		held.edition, err = wire.Decode[message.Edition](held.Body)
	case kind == message.KindCharter:
		held.edition.Version, err = versionOf(held.Body)
	}
	return err
}

// Receive verifies and stores a notice from a neighbour, or from nil for
// a sibling or carried media. It returns the notice if it is news.
func (f *Flood) Receive(signed []byte, via *fleet.Site) (*Notice, error) {
	opened, signed, err := message.Admit(signed)
	if err != nil {
		return nil, err
	}
	return f.take(&Notice{Notice: opened, Signed: signed}, via, false)
}

// take is Receive for a notice that has been read, and perhaps verified with the present keys.
func (f *Flood) take(held *Notice, via *fleet.Site, verified bool) (_ *Notice, err error) {
	slot := held.Slot
	if known := f.held(slot); known != nil && slices.Equal(known.Signed, held.Signed) {
		known.PassedBy(via)
		return nil, nil
	}
	if !verified {
		_, err = message.Verify(held.Signed, f.config.Trust)
	}
	if err != nil {
		if via != nil && via.Node == slot.From {
			// It may sign with a retired key, and need the charter whatever its size.
			f.charterCredit[via.Node] = message.MaxNotice
			if held.parse() == nil && held.Inventory != nil {
				f.config.Stranger(via, held.Inventory.Share == message.Holds{})
			}
		}
		return nil, err
	}
	if slot.From == f.fleet.Self.Node && slot.Kind != message.KindCharter {
		f.overtaken(held.Stamp)
		return nil, nil
	}
	if err = f.checkAddress(slot); err != nil {
		return nil, err
	}
	if err = held.parse(); err != nil {
		return nil, err
	}
	f.dropRetired(held)
	f.fileCharter(held)
	news := f.isNews(held, via != nil && via.Node == slot.From)
	f.compare(held, via, news)
	if !news {
		f.returnCharter(held, via)
		return nil, nil
	}
	held.PassedBy(via)
	f.addressee(slot.From).heard = f.loop.Elapsed()
	f.saveNotice(held)
	f.keep(held)
	// A gateway reaches only the leader, and a radio's losses may differ. The sender will not repeat it.
	if via != nil && f.active {
		f.config.Share(held)
	}
	return held, nil
}

// dropRetired forgets a notice that would outrank a verified one, if its key has been replaced since.
// Its sender cannot verify it and so never moves past its stamp: it would block the slot for good.
func (f *Flood) dropRetired(fresh *Notice) {
	slot, r := fresh.Slot, f.route(fresh.Slot)
	known := r.slots[slot]
	if known == nil || slot.Kind == message.KindCharter || slot.To == f.fleet.Self.Node && slot.Kind.HasEdition() || f.isNews(fresh, false) {
		return
	}
	if _, err := message.Verify(known.Signed, f.config.Trust); err != nil {
		known.gone = true
		delete(r.slots, slot)
		// The same key may have set these. Both only save traffic, and are learned again.
		r.highest, r.cutoff = nil, message.Stamp{}
	}
}

// checkAddress keeps a site from speaking for another role. A signature shows only who
// sent a notice, and a relay or cluster could otherwise sign an intent or a charter.
func (f *Flood) checkAddress(slot message.Slot) error {
	from, known := f.sender(slot)
	switch {
	case !known:
		return fmt.Errorf("the notice is from node %d, which is not in the fleet", slot.From)
	case slot.Kind.FromGround() != (from.Node == f.fleet.Ground.Node), from.Role == message.Relay && !onePerSite(slot.Kind),
		slot.Kind == message.KindPart, f.surplus(slot),
		(slot.Kind == message.KindCharter) != (slot.To == message.Everyone):
		return fmt.Errorf("%s may not send this notice of kind %d", from.Name, slot.Kind)
	case slot.Kind == message.KindInventory:
		// Any site may need one, for its signals.
	case f.fleet.Self.Role != message.Relay && slot.To != f.fleet.Self.Node && slot.To != message.Everyone:
		return fmt.Errorf("the notice is for node %d, not for %s", slot.To, f.fleet.Self.Name)
	}
	return nil
}

// surplus reports whether a slot is beyond the one that each site has for such a kind.
// A relay could otherwise fill every node with them.
func (f *Flood) surplus(slot message.Slot) bool {
	return onePerSite(slot.Kind) && (slot.To != f.fleet.Ground.Node || slot.Key != "")
}

// onePerSite reports whether a kind is of those that a relay sends too.
func onePerSite(kind message.Kind) bool {
	return kind == message.KindInventory || kind == message.KindPlanCopy || kind == message.KindKeys
}

// sender finds a notice's. A cluster keeps no Site for the other clusters, and hears only of their successes.
func (f *Flood) sender(slot message.Slot) (message.Member, bool) {
	if site := f.fleet.Sites[slot.From]; site != nil {
		return site.Member, true
	}
	member, listed := f.fleet.Charter.Member(slot.From)
	return member, listed && slot.Kind == message.KindSuccess
}

// PassedBy notes that a neighbour has the notice.
func (held *Notice) PassedBy(peer *fleet.Site) {
	if peer != nil && !slices.Contains(held.passed, peer.Node) {
		held.passed = append(held.passed, peer.Node)
	}
}

// isNews reports whether a notice should replace what its slot holds. direct
// is set if it came straight from its sender.
func (f *Flood) isNews(fresh *Notice, direct bool) bool {
	r := f.route(fresh.Slot)
	known := r.slots[fresh.Slot]
	switch {
	case fresh.Slot.Kind == message.KindCharter:
		return f.charterIsNews(fresh)
	case fresh.Slot.From == f.fleet.Self.Node:
		return false
	case fresh.Inventory != nil && known != nil && fresh.Inventory.Incarnation != known.Inventory.Incarnation:
		return direct || fresh.Inventory.Follows(known.Inventory, f.config.Links.Now())
	case known != nil:
		// A restored ground has later stamps and an older charter.
		return cmp.Or(cmp.Compare(fresh.edition.Version, known.edition.Version), fresh.Stamp.Compare(known.Stamp)) > 0
	default:
		return !r.below(fresh) || fresh.Slot.To == f.fleet.Self.Node
	}
}

// below reports whether the sender has since withdrawn a notice.
func (r *routeNotices) below(held *Notice) bool {
	return !held.Slot.Kind.Standing() && held.Stamp.Compare(r.cutoff) < 0
}

// keep puts a notice in its slot, acts on it, and queues it for the neighbours.
func (f *Flood) keep(held *Notice) {
	r := f.route(held.Slot)
	old := r.slots[held.Slot]
	if old != nil {
		old.gone = true
	}
	r.slots[held.Slot], held.kept = held, f.loop.Elapsed()
	if held.Slot.Kind == message.KindCharter {
		f.keepWhole(held, old)
	}
	if held.Cutoff.Compare(r.cutoff) > 0 {
		r.cutoff = held.Cutoff
		f.dropWithdrawn(r)
	}
	f.actOn(held)
	for _, peer := range f.audience(held.Slot) {
		f.Offer(held, peer)
	}
}

func (f *Flood) dropWithdrawn(r *routeNotices) {
	var batch disk.Batch
	for _, slot := range sortedSlots(r.slots) {
		held := r.slots[slot]
		// One that came on media has the lowest stamp of its term, though it was never withdrawn.
		carried := held.Stamp.Count == 0 && f.loop.Elapsed()-held.kept < carriedPatience
		if waiting := slot.To == f.fleet.Self.Node && (f.active || carried) && !held.handled; r.below(held) && !waiting {
			held.gone = true
			delete(r.slots, slot)
			f.unsave(slot, &batch)
		}
	}
	if len(batch.Changes) > 0 {
		f.config.KV.Write(&batch)
	}
}
