// Package archive is the ground's end of the sites' logbooks. Each replica keeps every
// page that it hears or that another has, asks for those that were lost, and answers
// questions. The leader passes the samples on.
//
// In a real process it has a loop and a KV of its own, so nothing here holds up the ledger.
package archive

import (
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/span"
	"lodestar/internal/logbook"
	"lodestar/internal/logbook/shelf"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/wire"
)

// standing is how far ahead an archive that forwards samples asks for all of them. A site says when its last day has begun.
const standing = 3 * 24 * time.Hour

// Config is what an archive is made of.
type Config struct {
	// Loop, KV, Limit and Send are the shelf's.
	Loop  loop.Loop
	KV    disk.KV
	Limit int64
	Send  func(to lan.Peer, message []byte)
	// Want asks a site for pages.
	Want func(site contact.Node, wanted logbook.Wanted)
	// WantDetail has the leader ask sites for what operators have, until its time as the leader ends.
	WantDetail func(map[contact.Node]logbook.Wanted)
	// Index is this replica's.
	Index int
	// Forward, if set, blocks, and passes on samples by their sites' names.
	Forward func(map[string]logbook.Series) error
}

// Archive is one replica's.
type Archive struct {
	*shelf.Shelf
	config Config
	forwarder
	asker
}

// Open reads what a KV has. Call it, and every method, on the archive's loop.
func Open(config Config) *Archive {
	a := &Archive{config: config}
	a.forwarding = loop.NewAlarm(config.Loop, a.forward)
	a.Shelf = shelf.Open(shelf.Config{
		Loop: config.Loop, KV: config.KV, Limit: func() int64 { return config.Limit }, Send: config.Send,
		OnPage: func(logbook.Page) { a.forwardSoon() }, OnCopies: func() {},
	})
	a.recallRequests()
	return a
}

// Take keeps a site's parcel, and answers once that is durable.
func (a *Archive) Take(from contact.Node, body []byte, now time.Time, answer func(accept bool)) {
	parcel, err := wire.Decode[logbook.Parcel](body)
	if err != nil {
		a.config.Loop.Log().Warn("dropping part of a logbook that cannot be read", "from", from, "error", err)
		answer(true)
		return
	}
	for _, page := range parcel.Pages {
		if page.ID.Stream.Tier == logbook.Events { // No question reaches into the future, where a fast clock would put it.
			page.From, page.To = min(page.From, now.Unix()), min(page.To, now.Unix())
		}
		if page.ID.Stream.Site == from && page.Sound() && !a.Put(page) {
			answer(false)
			return
		}
	}
	if parcel.Contents != nil {
		a.compare(from, *parcel.Contents, now)
	}
	a.config.KV.Sync(func() { answer(true) })
}

// compare asks for what should have come by now, and keeps what readers need of a site's contents.
func (a *Archive) compare(from contact.Node, contents logbook.Contents, now time.Time) {
	wanted := logbook.Wanted{Time: contents.Time}
	kept := logbook.Contents{Time: min(contents.Time, now.Unix()), Away: contents.Away, Unnoticed: max(0, contents.Unnoticed), Older: contents.Older}
	for _, extent := range contents.Streams {
		if extent.Stream.Site != from || extent.First < 0 {
			continue
		}
		if extent.Stream.Tier == logbook.Events {
			kept.Streams = append(kept.Streams, extent)
		}
		if extent.First >= extent.Due {
			continue
		}
		if lost := (span.Set{{Lo: extent.First, Hi: extent.Due}}).Minus(a.State(extent.Stream).Had); len(lost) > 0 {
			wanted.Pages = append(wanted.Pages, logbook.Selection{Stream: extent.Stream, Numbers: lost.Runs()})
		}
	}
	a.SetContents(from, kept)
	if contents.Withholds && a.config.Forward != nil {
		wanted.Detail.To = now.Add(standing).Unix()
	}
	if len(wanted.Pages) > 0 || wanted.Detail.To != 0 {
		a.config.Want(from, wanted)
	}
}
