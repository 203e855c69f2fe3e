package binder

import (
	"cmp"
	"slices"
	"time"

	"lodestar/internal/dtn/span"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

const (
	// parcelBytes of pages leave room for the Contents.
	parcelBytes = message.ParcelSize - 2<<10
	pageHeader  = 48
	// The newest listedStreams of events are in the Contents, with as many older ones, and as many of samples.
	listedStreams = 16
)

// sender is what a binder knows while it leads.
type sender struct {
	leading bool
	sending *loop.Alarm
	// posted are the pages that no neighbour has taken yet, and waiting their bytes.
	posted  map[logbook.Stream]span.Set
	waiting [logbook.Tiers]int64
	// again are the pages that the ground has asked for.
	again map[logbook.Stream]span.Set
	// underWay are the parcels that may not have reached the ground yet, oldest first.
	underWay []handover
	// earlierDue is when all that earlier leaders sent should have. It is 0 until that is worked out.
	earlierDue time.Duration
	// listing is set when samples have been bound and held back. Until listUntil, the Contents then go alone.
	listing   bool
	listUntil time.Duration
	// turn is the last of the older streams that was listed.
	turn int
}

type handover struct {
	pages []logbook.ID
	due   time.Duration
}

// Lead begins or ends the sending. Call it whenever the node is activated or deactivated, which withdraws all parcels.
func (b *Binder) Lead(leading bool) {
	b.sender = sender{leading: leading, sending: b.sending, posted: map[logbook.Stream]span.Set{}, again: map[logbook.Stream]span.Set{}}
	b.lines.spent, b.detail.refilled, b.hours = nil, 0, nil
	b.sendSoon()
}

func (b *Binder) sendSoon() {
	if b.leading && len(b.again)+len(b.shelf.Unsent()) > 0 {
		b.sending.Within(0)
	}
}

// send fills what the open contact can take, coarse to fine. Finer parcels that still
// wait take no room from coarser ones, which pass them on the link.
func (b *Binder) send() {
	if !b.leading {
		return
	}
	room, streams, first := b.config.Link.ParcelRoom(), b.shelf.Streams(b.config.Link.Self()), true
	for tier := range logbook.Tiers {
		var parcel logbook.Parcel
		size := 0
		flush := func() {
			if size == 0 {
				return
			}
			if first || tier == logbook.Hours {
				parcel.Contents = b.contents(streams, tier == logbook.Hours)
			}
			b.post(tier, parcel)
			parcel, size, first = logbook.Parcel{}, 0, false
		}
		room -= b.waiting[tier]
		for _, id := range b.unposted(streams, tier, room) {
			page, ok := shelf.Read(b.config.KV, id)
			if !ok {
				continue
			}
			bytes := len(page.Body) + pageHeader
			if size+bytes > parcelBytes {
				flush()
			}
			parcel.Pages, size = append(parcel.Pages, page), size+bytes
			room -= int64(bytes)
			if room <= 0 {
				break
			}
		}
		flush()
	}
	// Only the Contents can show the ground that events were lost, and must not wait an hour for samples to carry them.
	if now := b.loop.Elapsed(); first && room > 0 && b.listing && now < max(b.listUntil, b.earlierDue+samplesSpan) && b.waiting[logbook.Events] == 0 {
		b.post(logbook.Events, logbook.Parcel{Contents: b.contents(streams, false)})
	}
	b.listing = false
}

// unposted lists a tier's pages that are yet to go. The newest are first, so a
// site that writes more than its links carry is still seen as it is now.
func (b *Binder) unposted(streams []logbook.Stream, tier logbook.Tier, room int64) (ids []logbook.ID) {
	var asked map[logbook.Stream]span.Set
	if tier == logbook.Minutes && room > 0 && b.withholds() {
		asked = b.askedOf()
	}
	for _, stream := range streams {
		if stream.Tier != tier || room <= 0 {
			continue
		}
		state := b.shelf.State(stream)
		unsent := state.Held.Minus(state.Sent.Minus(b.again[stream])).Minus(b.posted[stream])
		if asked != nil {
			unsent = unsent.And(asked[stream].Or(b.again[stream]))
		}
		for number := range unsent.All {
			ids = append(ids, logbook.ID{Stream: stream, Number: number})
		}
	}
	slices.Reverse(ids)
	return ids
}

func (b *Binder) post(tier logbook.Tier, parcel logbook.Parcel) {
	var ids []logbook.ID
	for _, page := range parcel.Pages {
		id := page.ID
		ids, b.posted[id.Stream] = append(ids, id), b.posted[id.Stream].Or(span.One(id.Number))
	}
	body := wire.Encode(parcel)
	size := int64(len(body))
	b.waiting[tier] += size
	b.config.Link.PostParcel(int(tier), body, func() {
		b.waiting[tier] -= size
		for _, id := range ids {
			b.shelf.MarkSent(id)
			remove(b.posted, id)
			remove(b.again, id)
		}
		b.underWay = append(b.underWay, handover{pages: ids, due: b.loop.Elapsed() + b.patience(tier)})
		if tier == logbook.Events && len(ids) > 0 {
			b.listUntil = b.loop.Elapsed() + b.patience(tier) + 2*samplesSpan
		}
		b.sendSoon()
	})
}

// patience is how long a parcel may take to reach the ground. Samples may wait behind other sites' on a narrow trunk.
func (b *Binder) patience(tier logbook.Tier) time.Duration {
	return b.config.Link.AnswerTime() * time.Duration(1+tier)
}

func remove(sets map[logbook.Stream]span.Set, id logbook.ID) {
	sets[id.Stream] = sets[id.Stream].Without(id.Number)
	if len(sets[id.Stream]) == 0 {
		delete(sets, id.Stream)
	}
}

// contents lists the newest streams of events, and those of samples too if asked.
// Older streams of events take turns, so that a restored ground comes to ask for all.
func (b *Binder) contents(streams []logbook.Stream, withSamples bool) *logbook.Contents {
	contents, now := &logbook.Contents{Time: b.now()}, b.loop.Elapsed()
	for _, event := range b.events {
		contents.Time = min(contents.Time, event.Time-1)
		if event.Kind == logbook.Gap {
			contents.Time = min(contents.Time, event.Since)
		}
	}
	if b.firstSample != 0 && !b.joined {
		contents.Time = 0
	}
	if b.earlierDue == 0 {
		b.earlierDue = now + b.patience(logbook.Events)
	}
	b.underWay = slices.DeleteFunc(b.underWay, func(h handover) bool { return h.due <= now })
	listed := map[bool]int{}
	var older []shelf.State
	for _, stream := range slices.Backward(streams) {
		switch state, ofEvents := b.shelf.State(stream), stream.Tier == logbook.Events; {
		case len(state.Had) == 0, !ofEvents && !withSamples:
		case stream.Tier == logbook.Minutes && len(state.Sent) == 0 && b.withholds(): // none can have been lost
		case listed[ofEvents] < listedStreams, stream.Writer == b.writer: // that seems old if its first event was
			contents.Streams = append(contents.Streams, b.extent(state))
			listed[ofEvents]++
		case ofEvents && len(state.Held) > 0:
			older = append(older, state)
		}
	}
	for range min(len(older), listedStreams) {
		b.turn = (b.turn + 1) % len(older)
		contents.Streams = append(contents.Streams, b.extent(older[b.turn]))
	}
	if len(older) > listedStreams {
		contents.Older = logbook.Tally{First: older[len(older)-1].Stream.Writer, Last: older[0].Stream.Writer}
		for _, state := range older {
			contents.Older.Pages += state.Held.Count()
		}
	}
	contents.Withholds = !b.detail.askedUntil(b.now() + int64(day/time.Second))
	contents.Away, contents.Unnoticed = b.away(), int64(b.config.Unnoticed/time.Second)
	return contents
}

// away names a few machines, and lets one absence stand for the rest.
func (b *Binder) away() []logbook.Absence {
	const mostNamed = 8
	if b.config.Away == nil {
		return nil
	}
	away := b.config.Away()
	if len(away) <= mostNamed {
		return away
	}
	longest := slices.MinFunc(away[mostNamed:], func(a, b logbook.Absence) int { return cmp.Compare(a.Since, b.Since) })
	return append(away[:mostNamed], logbook.Absence{Since: longest.Since})
}

func (b *Binder) extent(state shelf.State) logbook.Extent {
	end := state.Had[len(state.Had)-1].Hi
	extent := logbook.Extent{Stream: state.Stream, First: end, Due: end, End: end}
	if len(state.Held) > 0 {
		extent.First = state.Held[0].Lo
	}
	if unsent := state.Held.Minus(state.Sent.Minus(b.again[state.Stream])); len(unsent) > 0 {
		extent.Due = unsent[0].Lo
	}
	for _, h := range b.underWay {
		for _, id := range h.pages {
			if id.Stream == state.Stream {
				extent.Due = min(extent.Due, id.Number)
			}
		}
	}
	if b.loop.Elapsed() < b.earlierDue {
		extent.Due = 0
	}
	return extent
}

// receiveWanted heeds only what is overdue now, so a request that comes twice or late sends nothing twice.
func (b *Binder) receiveWanted(notice message.Notice, done func()) {
	done()
	wanted, err := wire.Decode[logbook.Wanted](notice.Body)
	if err != nil {
		return
	}
	// A node hands over what it has stored as soon as it is activated, which may be before Lead.
	for _, earlier := range wanted.Earlier {
		b.detail.ask(earlier)
	}
	if wanted.Detail.To != 0 {
		b.detail.ask(wanted.Detail)
	}
	if !b.leading {
		return
	}
	for _, pages := range wanted.Pages {
		if state := b.shelf.State(pages.Stream); len(state.Held) > 0 {
			if lost := pages.Numbers.Set().And(state.Held).Minus(span.Set{{Lo: b.extent(state).Due, Hi: 1 << 30}}); len(lost) > 0 {
				b.again[pages.Stream] = b.again[pages.Stream].Or(lost)
			}
		}
	}
	b.sendSoon()
}
