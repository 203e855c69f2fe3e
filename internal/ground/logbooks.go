package ground

import (
	"lodestar/api"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/archive"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/status"
	"lodestar/internal/logbook"
	"lodestar/internal/platform/disk"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// So many parcels and questions may wait for the archive.
const mostParcels, mostLogbookReaders = 4096, 8

// Annex is where a replica keeps the sites' logbooks.
type Annex struct {
	Loop loop.Loop
	// Open is called on that loop, and may block it. With nil, the replica keeps none.
	Open func() disk.KV
	// Limit and Forward are as in archive.Config.
	Limit   int64
	Forward func(map[string]logbook.Series) error
}

// logbooks passes work between the ground's loop and the archive's. It reads no page.
type logbooks struct {
	g     *Ground
	annex Annex
	// archive and kv belong to the annex's loop.
	archive *archive.Archive
	kv      disk.KV

	// asking is the time as the leader of which the archive has been told.
	asking           message.Stamp
	parcels, readers int
	// behind is set until the archive is open, and is then its Behind. toldBehind is the same on the annex's loop.
	behind, toldBehind bool
	// unopened is set once the archive has failed to open.
	unopened bool
	// named is the fleet whose names the archive forwards under, or nil.
	named *ledger.Fleet
	use   LogbookUse
}

// LogbookUse is what a replica's archive holds, and has forwarded.
type LogbookUse struct {
	Bytes int64
	archive.Forwarded
}

func newLogbooks(g *Ground) *logbooks {
	const smallLimit = 64 << 20
	l := &logbooks{g: g, annex: g.config.Annex, behind: true, toldBehind: true}
	if l.annex.Loop == nil {
		l.annex = Annex{Loop: g.loop, Open: func() disk.KV { return g.config.KV }, Limit: smallLimit}
	}
	config := archive.Config{
		Loop: l.annex.Loop, Limit: l.annex.Limit, Forward: l.annex.Forward, WantDetail: l.wantDetail, Index: g.config.Index,
		Send: func(to lan.Peer, data []byte) { g.loop.Post(func() { g.config.Net.Send(to, lan.Logbook, data) }) },
		Want: func(site contact.Node, wanted logbook.Wanted) {
			body := wire.Encode(wanted)
			g.loop.Post(func() { g.config.Node.PostLazily(message.KindPagesWanted, site, "", body) })
		},
	}
	l.annex.Loop.Post(func() {
		config.KV = l.annex.Open()
		if config.KV == nil {
			g.loop.Post(func() { l.unopened = true })
			return
		}
		l.archive, l.kv = archive.Open(config), config.KV
	})
	g.config.Net.Handle(lan.Logbook, l)
	return l
}

func (l *logbooks) post(f func(*archive.Archive)) {
	l.annex.Loop.Post(func() {
		if l.archive == nil {
			return
		}
		f(l.archive)
		if behind := l.archive.Behind(); behind != l.toldBehind {
			l.toldBehind = behind
			l.g.loop.Post(func() { l.behind = behind })
		}
	})
}

func (l *logbooks) Up(peer lan.Peer)   { l.post(func(a *archive.Archive) { a.Up(peer) }) }
func (l *logbooks) Down(peer lan.Peer) { l.post(func(a *archive.Archive) { a.Down(peer) }) }

func (l *logbooks) Receive(peer lan.Peer, data []byte) {
	l.post(func(a *archive.Archive) { a.Receive(peer, data) })
}

func (l *logbooks) take(parcel message.Notice, answer func(accept bool)) {
	if l.parcels == mostParcels {
		answer(false)
		return
	}
	l.parcels++
	now := l.g.config.Node.Now()
	finish := func(accept bool) {
		l.g.loop.Post(func() {
			l.parcels--
			answer(accept)
		})
	}
	l.annex.Loop.Post(func() {
		if l.archive == nil {
			finish(false)
			return
		}
		l.archive.Take(parcel.Slot.From, parcel.Body, now, finish)
	})
}

// follow has the leader's archive forward samples, and ask for detail.
func (l *logbooks) follow() {
	if leading := l.g.leading; leading != l.asking {
		l.asking = leading
		l.post(func(a *archive.Archive) { a.SetAsking(leading != message.Stamp{}) })
	}
	var fleet *ledger.Fleet
	var name func(contact.Node) string
	if l.g.leading != (message.Stamp{}) && l.annex.Forward != nil {
		fleet = l.g.ledger.Fleet()
		name = fleet.Name
	}
	if fleet != l.named {
		l.named = fleet
		l.post(func(a *archive.Archive) { a.Lead(name) })
	}
}

// LogbookUse is as of the call before, since it does not wait for the archive.
func (g *Ground) LogbookUse() LogbookUse {
	g.logbooks.post(func(a *archive.Archive) {
		use := LogbookUse{Bytes: a.Used(), Forwarded: a.Forwarded()}
		g.loop.Post(func() { g.logbooks.use = use })
	})
	return g.logbooks.use
}

// Events reads some sites' logbooks, as this replica has them.
func (g *Ground) Events(caller api.Caller, query api.LogbookQuery, done func([]api.Logbook, error)) {
	readLogbooks(g, caller, query, func(kv disk.Reader, questions []archive.Question) ([]api.Logbook, error) {
		return archive.Events(kv, questions), nil
	}, done)
}

// Samples reads one site's.
func (g *Ground) Samples(caller api.Caller, query api.LogbookQuery, done func([]api.Plot, error)) {
	readLogbooks(g, caller, query, func(kv disk.Reader, questions []archive.Question) ([]api.Plot, error) {
		if len(questions) != 1 {
			return nil, api.Errorf(api.Invalid, "name one cluster or relay")
		}
		return archive.Plots(kv, questions[0]), nil
	}, done)
}

func readLogbooks[T any](g *Ground, caller api.Caller, query api.LogbookQuery, read func(disk.Reader, []archive.Question) (T, error), done func(T, error)) {
	l := g.logbooks
	Read(g, caller, func(view status.View) ([]archive.Question, error) { return view.Logbooks(query) }, func(questions []archive.Question, err error) {
		var answer T
		if err == nil && l.readers == mostLogbookReaders {
			err = g.gate.overloaded("reads no more logbooks")
		}
		if err != nil {
			done(answer, err)
			return
		}
		l.readers++
		finish := func() {
			g.loop.Post(func() {
				l.readers--
				done(answer, err)
			})
		}
		l.annex.Loop.Post(func() {
			switch kv := l.kv.(type) {
			case nil:
				err = api.Errorf(api.Unavailable, "ground replica %d cannot open its logbooks", g.number())
				finish()
			case disk.Freezer:
				frozen := kv.Freeze()
				l.annex.Loop.Go(func() {
					defer frozen.Release()
					answer, err = read(frozen, questions)
				}, finish)
			default:
				answer, err = read(kv, questions)
				finish()
			}
		})
	})
}
