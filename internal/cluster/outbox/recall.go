package outbox

import (
	"errors"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/landing"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// recallGather is the wall time for which parts are gathered before the ground is told of them.
	recallGather = 200 * time.Millisecond
	// mostRecallDoublings bounds how the wait for an answer grows. The ground may never have the crate.
	mostRecallDoublings = 8
)

// recaller gets back from the ground the crates that the site has lost. See message.Recall.
type recaller struct {
	dock  *Dock
	store *landing.Store
	// wanted is what Recall was last given, and filled is as in message.Recall.
	wanted []message.CrateMark
	filled span.Set
	// asked is set once this leader has posted a waybill, which must then be kept true.
	asked, applying bool
	// ended is set once what was wanted is not. Until a new process knows either way, it keeps the parts on its disk.
	ended bool
	round uint32
	// due is when an answer is overdue. It is 0 after any progress.
	due       time.Duration
	doublings int
	review    *loop.Alarm
}

func newRecaller(d *Dock) *recaller {
	r := &recaller{dock: d}
	r.review = loop.NewAlarm(d.loop, r.step)
	if d.config.Blobs != nil {
		r.store = landing.Open(d.loop, d.config.Blobs)
	}
	return r
}

// Lacks reports whether every node in reach has answered, and none has a crate as new as a mark.
func (d *Dock) Lacks(mark message.CrateMark) bool {
	if b := d.boxes[mark.Box]; b != nil && slices.ContainsFunc(b.crates, func(c *held) bool { return c.Order >= mark.Order && !d.purged(c) }) {
		return false
	}
	_, answered := d.poll()
	// A node that has just returned must not end a recall before it has answered.
	return answered || slices.ContainsFunc(d.recaller.wanted, func(wanted message.CrateMark) bool { return wanted.Box == mark.Box })
}

// Recall has a leader ask the ground for some crates, and for no others.
func (d *Dock) Recall(wanted []message.CrateMark) {
	if r := d.recaller; r.store != nil && !slices.Equal(wanted, r.wanted) {
		r.wanted, r.ended = wanted, len(wanted) == 0
		r.progress()
	}
}

// lead is for each change of the lead, which withdraws the waybill.
func (r *recaller) lead() {
	r.asked = false
	if r.store != nil && len(r.wanted)+len(r.patches()) > 0 {
		r.progress()
	}
}

func (r *recaller) patches() []*landing.Patch { return r.store.Of(r.dock.config.Ground) }

func (r *recaller) progress() {
	r.due, r.doublings = 0, 0
	r.review.Within(loop.Wall(r.dock.loop, recallGather))
}

// take is for the receipt in a slot.
func (r *recaller) take(slot int, part *message.CratePart) {
	if r.store == nil {
		return
	}
	r.review.Within(loop.Wall(r.dock.loop, recallGather))
	if part == nil {
		r.filled = r.filled.Without(slot)
		return
	}
	r.filled = r.filled.Or(span.One(slot))
	d := r.dock
	// A patch takes its own room, and then its crate's.
	if !landing.Sound(*part) || d.crates[part.Patch.Crate] != nil || !d.stock.open() || part.Patch.Bytes+int64(len(part.Data)) > d.spareDisk() {
		return
	}
	r.store.Take(d.config.Ground, *part, func(_ bool, err error) {
		if err == nil {
			r.progress()
		}
	})
}

func (r *recaller) step() {
	d, recall := r.dock, message.Recall{Wanted: r.wanted, Filled: r.filled.Runs()}
	for _, p := range r.patches() {
		switch {
		case (r.ended || d.crates[p.Crate] != nil) && !r.applying:
			r.store.Drop(p)
			continue
		case p.Whole() && !r.applying && d.sender != nil && d.stock.open():
			r.apply(p)
		}
		recall.Arriving = append(recall.Arriving, message.Arriving{Patch: p.ID, Parts: p.Held.Runs()})
	}
	isOpen := len(r.wanted)+len(r.filled) > 0
	if d.sender == nil || !isOpen && !r.asked {
		return
	}
	if !r.asked { // the ground may have sent the last leader's round, and this one lacks those parts
		r.asked, r.round = true, max(r.round+1, uint32(d.config.Link.Now().Unix()))
	}
	if now := d.loop.Elapsed(); isOpen && now >= r.due {
		if r.due != 0 && !r.applying {
			r.round, r.doublings = r.round+1, min(r.doublings+1, mostRecallDoublings)
		}
		r.due = now + d.config.Link.AnswerTime()<<r.doublings
	}
	if isOpen {
		r.review.Within(r.due - d.loop.Elapsed())
	}
	d.config.Link.Post(message.KindWaybill, d.config.Ground, message.ByRecall, wire.Encode(message.Waybill{Round: r.round, Recall: &recall}))
}

func (r *recaller) apply(p *landing.Patch) {
	d := r.dock
	r.applying = true
	d.stock.expect(p.Crate)
	d.note(d.self, news{Home: []digest.Short{p.Crate.Short()}}) // or it would be sent to the ground again
	d.stock.depot.Apply(message.Patch{Size: p.Size, Target: p.Crate.Short()}, r.store.Reader(p), func(err error) {
		pause := retryAfter // in which the stock reads its label, so that it is not asked for again
		if err != nil {
			d.loop.Log().Warn("cannot store a crate that the ground has sent back", "crate", p.Crate.Short(), "error", err)
			pause = retryAfter << r.doublings
			r.doublings = min(r.doublings+1, mostRecallDoublings)
		}
		d.loop.After(loop.Wall(d.loop, pause), func() {
			if err == nil || errors.Is(err, depot.ErrBadPatch) {
				r.store.Drop(p)
			}
			r.applying = false
			r.review.Within(0)
		})
	})
}
