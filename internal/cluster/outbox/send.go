package outbox

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/patch/version"
	"lodestar/internal/dtn/span"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// A priority's parts that no neighbour has taken may fill postedBytes of memory. Each counts for leastPart.
	postedBytes, leastPart = 16 << 20, 16 << 10
	// mostUnderWay bounds the crates of one box that have been sent, and are not home.
	mostUnderWay = 2048
	// A waybill with more than shortBill crates waits for other news.
	shortBill = 64
	// shareGap is the time between two accounts to the other controllers of what was handed over.
	shareGap = 5 * time.Second
	// mostDoublings bounds how the wait for an answer grows while a trunk is slow.
	mostDoublings = 3
	// After one rejection a crate goes with no base, and after mostRejections as plain chunks.
	// failuresAStep builds that fail count as one.
	mostRejections, failuresAStep = 2, 3
	// patchFormat is one that every ground with outboxes reads.
	patchFormat = version.Third
)

// sender is what a dock knows while it leads. Each crate goes as a patch from the one
// before it, home or not, so a month of dumps that waited for one contact costs little
// more than the first. If the ground cannot use a patch, the crate goes whole.
type sender struct {
	*Dock
	lines map[message.Box]*line
	// building is nil unless a patch is being made. failure is why the last could not be.
	building  depot.Job
	failure   error
	restUntil time.Duration
	// answerTime is the link's at timedAt. It takes a search, and thousands of flights may ask at once.
	answerTime, timedAt time.Duration
	// posted counts the bytes of each priority, and turns the parts that have been.
	posted [message.Bulk + 1]int64
	turns  uint64
	// moved has, for each priority, the earliest flight.first of those that this step has seen progress.
	moved [message.Bulk + 1]uint64
	// bill is the last that was posted, and round the Round of the next.
	bill     message.Waybill
	round    uint32
	unshared map[digest.Sum]sent
	share    *loop.Alarm
	doubt    doubt
}

// line is one box's crates that are under way, in the order of their sending.
type line struct {
	flights []*flight
	// turn is the sender's turns when it last posted a part.
	turn uint64
}

// flight is one crate's patch.
type flight struct {
	crate    *held
	priority message.Priority
	// stored is the patch's whole id. It is zero while the patch has yet to be made.
	stored digest.Sum
	// rejections counts the crate's patches that the ground could not use, and failures those that could not be made.
	rejections, failures int
	// first and last are the sender's turns when it began, and when it last posted a part.
	first, last uint64
	// Each part is posted, handed to the next hop, and then seen to have arrived.
	posted, handed, arrived span.Set
	// due is when its answer is overdue. passed is set if routine parts have arrived since that was set.
	due       time.Duration
	passed    bool
	doublings int
}

func (f *flight) patch() message.CratePatch { return f.crate.sent.Patch }

func (f *flight) unposted() span.Set {
	if f.stored.IsZero() {
		return nil
	}
	return span.Whole(f.patch().Parts()).Minus(f.handed).Minus(f.posted)
}

func newSender(d *Dock) *sender {
	s := &sender{Dock: d, lines: map[message.Box]*line{}, unshared: map[digest.Sum]sent{}}
	s.share = loop.NewAlarm(d.loop, func() {
		byCrate := func(a, b sent) int { return a.Patch.Crate.Compare(b.Patch.Crate) }
		d.tellSiblings(news{Sent: slices.SortedFunc(maps.Values(s.unshared), byCrate)})
		clear(s.unshared)
	})
	return s
}

func (s *sender) stop() {
	s.share.Stop()
	if s.building != nil {
		s.building.Cancel()
	}
	for _, l := range s.lines {
		for _, f := range l.flights {
			s.withdraw(f, f.posted)
		}
	}
	if s.stock.depot != nil {
		s.stock.depot.RetainPatches(nil)
	}
}

// inTurn lists the lines, the one that has waited longest first.
func (s *sender) inTurn() []message.Box {
	return slices.SortedFunc(maps.Keys(s.lines), func(a, b message.Box) int {
		return cmp.Or(cmp.Compare(s.lines[a].turn, s.lines[b].turn), a.Compare(b))
	})
}

func (s *sender) step() {
	if s.stock.depot == nil {
		return
	}
	for name := range s.boxes {
		s.lines[name] = cmp.Or(s.lines[name], &line{})
	}
	s.follow()
	s.post()
	s.build()
	s.postBill()
}

// follow takes what the receipt says, and takes for lost what is overdue.
func (s *sender) follow() {
	arriving := map[digest.Short]span.Runs{}
	for _, a := range s.receipt.Arriving {
		arriving[a.Patch] = a.Parts
	}
	now, late := s.loop.Elapsed(), false
	var patches []digest.Sum
	for _, name := range s.inTurn() {
		l := s.lines[name]
		l.flights = slices.DeleteFunc(l.flights, func(f *flight) bool {
			over := s.home.has(f.crate.Release) || !f.crate.on(s.self)
			if over {
				s.withdraw(f, f.posted)
				s.progress(f)
				s.sweep.Stop()
				s.sweep.Within(loop.Wall(s.loop, depot.Grace))
			}
			return over
		})
		for _, f := range l.flights {
			if !f.stored.IsZero() {
				s.hear(f, arriving[f.patch().ID].Set())
			}
		}
	}
	for _, name := range s.inTurn() {
		for _, f := range s.lines[name].flights {
			if f.stored.IsZero() {
				continue
			}
			late = s.judge(f) || late
			s.review.Within(f.due - now)
			patches = append(patches, f.stored)
		}
	}
	s.moved = [message.Bulk + 1]uint64{}
	if late {
		s.round++
	}
	s.stock.depot.RetainPatches(patches)
}

func (s *sender) hear(f *flight, arrived span.Set) {
	if slices.Contains(s.receipt.Rejected, f.patch().ID) && f.rejections < mostRejections {
		s.loop.Log().Warn("the ground cannot use a crate's patch, so it goes whole", "box", f.crate.Box, "crate", f.crate.Release.Short())
		s.withdraw(f, f.posted)
		f.stored, f.crate.sent = digest.Sum{}, sent{}
		f.rejections++
		return
	}
	if len(arrived.Minus(f.arrived)) > 0 {
		s.progress(f)
	}
	// A part that a receipt has shown counts as handed over. So if the next lacks it,
	// as that of a new leader on the ground may, it is not sent again before it is overdue.
	f.arrived, f.handed = arrived, f.handed.Or(arrived)
	s.withdraw(f, f.posted.And(arrived))
}

// progress notes that some of a flight has reached the ground.
func (s *sender) progress(f *flight) {
	s.moved[f.priority] = min(cmp.Or(s.moved[f.priority], f.first), f.first)
}

// judge reports whether a flight was overdue. It is not if something that was posted before
// its last part has just arrived, since it may be next in a relay's line. What arrives from behind it
// says nothing of the kind, unless that has the better priority: a bulk flight then waits longer.
func (s *sender) judge(f *flight) (late bool) {
	f.passed = f.passed || f.priority == message.Bulk && s.moved[message.Routine] != 0
	switch ahead := s.moved[f.priority]; {
	case ahead != 0 && ahead <= f.last:
		s.expect(f)
	case s.loop.Elapsed() < f.due:
	case f.passed && f.doublings < mostDoublings:
		f.doublings++
		s.expect(f)
	default:
		s.resend(f)
		return true
	}
	return false
}

func (s *sender) expect(f *flight) {
	if now := s.loop.Elapsed(); s.answerTime == 0 || now != s.timedAt {
		s.answerTime, s.timedAt = s.config.Link.AnswerTime(), now
	}
	f.due, f.passed = s.timedAt+s.answerTime<<f.doublings, false
}

// resend takes for lost the parts that have not arrived. Custody saves time, but only this makes
// delivery certain. Those still on offer are signed anew too, since their key may have been replaced.
func (s *sender) resend(f *flight) {
	if len(f.handed.Minus(f.arrived)) > 0 {
		f.doublings = min(f.doublings+1, mostDoublings)
	}
	s.withdraw(f, f.posted)
	f.handed = f.arrived
	s.expect(f)
	s.remember(f)
}

// Resend is for when the site has a new key, since its neighbours drop the parts that the last one signed.
func (d *Dock) Resend() {
	s := d.sender
	if s == nil {
		return
	}
	for _, name := range s.inTurn() {
		for _, f := range s.lines[name].flights {
			if !f.stored.IsZero() {
				f.handed, f.doublings = f.arrived, 0
				s.resend(f)
			}
		}
	}
	d.Review()
}

func weight(patch message.CratePatch, index int) int64 {
	return int64(max(leastPart, patch.PartLen(index)))
}

func (s *sender) withdraw(f *flight, parts span.Set) {
	for index := range parts.All {
		s.config.Link.WithdrawPart(message.CrateKey(f.priority, f.patch(), index))
		s.posted[f.priority] -= weight(f.patch(), index)
	}
	f.posted = f.posted.Minus(parts)
}

// post has the boxes take turns, a part at a time, so that a large backlog holds up no other box.
func (s *sender) post() {
	const partsInATurn = 16
	for range partsInATurn {
		l, f := s.nextToPost()
		if f == nil {
			return
		}
		s.turns++
		l.turn, f.first, f.last = s.turns, min(f.first, s.turns), s.turns
		s.postPart(f, f.unposted()[0].Lo)
	}
	s.review.Spare()
}

func (s *sender) nextToPost() (*line, *flight) {
	for _, name := range s.inTurn() {
		for _, f := range s.lines[name].flights {
			if s.posted[f.priority] < postedBytes && len(f.unposted()) > 0 {
				return s.lines[name], f
			}
		}
	}
	return nil, nil
}

func (s *sender) postPart(f *flight, index int) {
	patch := f.patch()
	piece, ok := s.stock.depot.Piece(f.stored, index/message.PartsOfPiece)
	if !ok { // it was damaged, and is made again
		s.withdraw(f, f.posted)
		f.stored = digest.Sum{}
		return
	}
	data := piece.Data[index%message.PartsOfPiece*message.PartSize:][:patch.PartLen(index)]
	f.posted = f.posted.Or(span.One(index))
	s.posted[f.priority] += weight(patch, index)
	s.config.Link.PostPart(message.CrateKey(f.priority, patch, index), wire.Encode(message.CratePart{Patch: patch, Index: index, Data: data}), func() {
		f.posted, f.handed = f.posted.Without(index), f.handed.Or(span.One(index))
		s.posted[f.priority] -= weight(patch, index)
		s.expect(f)
		s.remember(f)
		s.Review()
	})
}

func (s *sender) remember(f *flight) {
	f.crate.sent.Handed, f.crate.due = f.handed.Runs(), f.due
	s.unshared[f.crate.Release] = s.sentOf(f.crate)
	s.share.Within(shareGap)
}

// postBill lists the crates that are under way. It keeps those that have come home until
// there is a new one to add, since saying that they have would cost another receipt.
func (s *sender) postBill() {
	var crates []digest.Short
	for _, l := range s.lines {
		for _, f := range l.flights {
			crates = append(crates, f.crate.Release.Short())
		}
	}
	doubted := s.doubt.listed()
	crates = append(crates, doubted[:min(len(doubted), max(0, message.MostBilled-len(crates)))]...)
	slices.Sort(crates)
	crates = slices.Compact(crates)
	unlisted := func(id digest.Short) bool { _, listed := slices.BinarySearch(s.bill.Crates, id); return !listed }
	if s.round == s.bill.Round && !slices.ContainsFunc(crates, unlisted) {
		return
	}
	post := s.config.Link.Post
	s.bill = (message.Waybill{Crates: crates, Round: s.round})
	if len(crates) > shortBill {
		post = s.config.Link.PostLazily
	}
	post(message.KindWaybill, s.config.Ground, message.ByLink, wire.Encode(s.bill))
}

// Carry lists the crates that are not home, for carried media, and posts the waybill that vouches for them.
// It lists none unless this controller leads. The links go on sending them, since the media may never arrive.
func (d *Dock) Carry() []digest.Sum {
	if d.sender == nil {
		return nil
	}
	ids := d.NotHome()
	if len(ids) > 0 {
		d.config.Link.Post(message.KindWaybill, d.config.Ground, message.ByHand, wire.Encode(message.Waybill{Carried: ids}))
	}
	return ids
}

// NotHome lists the crates here that have had no receipt, up to one waybill's worth.
func (d *Dock) NotHome() (ids []digest.Sum) {
	for _, c := range d.stock.all() {
		if !d.home.has(c.Release) && len(ids) < message.MostBilled {
			ids = append(ids, c.Release)
		}
	}
	return ids
}

// LeftOut says which files that the site has taken are neither home nor among those of NotHome, or is empty.
func (d *Dock) LeftOut() string {
	here, elsewhere := 0, 0
	for _, c := range d.crates {
		switch {
		case d.home.has(c.Release):
		case c.on(d.self):
			here++
		case !d.isNew(c):
			elsewhere += c.Files
		}
	}
	switch awaits := d.absence() != 0; {
	case here > message.MostBilled:
		return fmt.Sprintf("%d crates, since it holds at most %d; export again once the ground's receipt has come", here-message.MostBilled, message.MostBilled)
	case elsewhere > 0:
		return fmt.Sprintf("%d files that this controller has yet to copy from another computer; export again once it is ready", elsewhere)
	case !d.stock.loaded:
		return "the files that this controller has yet to read from its disk; export again once it is ready"
	case awaits && len(d.boxes) > 0:
		return "any files that only a computer which is out of reach has; export again once that is back, or retired"
	}
	return ""
}
