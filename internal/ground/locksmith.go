package ground

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/signing"
	"lodestar/internal/protocol/wire"
)

const (
	// filedTogether bounds the sites whose news goes in one command.
	filedTogether = 256
	// fileAgainAfter is the wait after a refusal, as while a restore is unconfirmed.
	fileAgainAfter = 30 * time.Second
)

// locksmith is the leader's part in changes of keys. It takes what the sites and its own ring
// have learned to the ledger, and draws a new key for each site that needs one.
type locksmith struct {
	g     *Ground
	alarm *loop.Alarm
	// news has each site's latest, until the ledger has it. returned is the same for what a restored ground was given back.
	news     map[contact.Node]keyNews
	returned []signing.Statement
	// told is the ring's Untold, as the ledger last took it in this term.
	told []signing.Statement
	// busy is set during a round, and stale if another must follow it.
	busy, stale bool
}

type keyNews struct {
	statements []signing.Statement
	receipt    message.KeysReceipt
	done       func()
}

func newLocksmith(g *Ground) *locksmith {
	l := &locksmith{g: g, news: map[contact.Node]keyNews{}}
	l.alarm = loop.NewAlarm(g.loop, l.review)
	g.config.Node.Keys.OnNews(func() { l.alarm.Within(0) })
	g.config.Node.Handle(message.KindKeys, func(notice message.Notice, done func()) {
		body, _ := wire.Decode[message.KeyNews](notice.Body) // an unreadable one says nothing, and is answered all the same
		l.news[notice.Slot.From] = keyNews{body.Statements, message.KeysReceipt{Body: digest.Of(notice.Body).Short()}, done}
		l.alarm.Within(0)
	})
	return l
}

// lead is for a new term, in which the node gives the sites' news again.
func (l *locksmith) lead() {
	l.told = nil
	clear(l.news)
}

func (l *locksmith) review() {
	g, term := l.g, l.g.leading
	l.stale = l.busy
	if l.busy || term == (message.Stamp{}) {
		return
	}
	l.busy = true
	untold, draw := g.config.Keys.Untold(), g.config.Keys.Drawing(g.config.Node.Now())
	var drawn []signing.Statement
	var err error
	g.loop.Go(func() { drawn, err = draw() }, func() {
		if err != nil {
			g.loop.Log().Warn("cannot give the sites new keys", "error", err)
		}
		l.file(term, untold, drawn)
	})
}

func (l *locksmith) file(term message.Stamp, untold, drawn []signing.Statement) {
	g, taken := l.g, map[contact.Node]keyNews{}
	l.returned = signing.Union(l.returned, g.config.Node.Keys.TakeReturned())
	// What is about a site that the backup lacks waits until the fleet has that again.
	due := slices.DeleteFunc(slices.Clone(l.returned), func(s signing.Statement) bool {
		site, aboutKeys := s.Site()
		return aboutKeys && g.ledger.Fleet().Name(site) == ""
	})
	statements := slices.Concat(signing.Without(untold, l.told), drawn, due)
	for _, site := range slices.Sorted(maps.Keys(l.news)) {
		if len(taken) < filedTogether {
			taken[site], statements = l.news[site], append(statements, l.news[site].statements...)
		}
	}
	done := func(err error) {
		l.busy = false
		switch {
		case g.leading != term:
			l.alarm.Within(0)
		case err != nil:
			g.loop.Log().Debug("the sites' keys must wait", "error", err)
			l.alarm.Within(loop.Wall(g.loop, fileAgainAfter))
		default:
			// The charter takes a moment to reach the ring, which would draw these again.
			g.config.Keys.Learn(drawn)
			l.told, l.returned = untold, signing.Without(l.returned, due)
			l.confirm(taken)
		}
	}
	if g.leading != term || len(statements) == 0 {
		done(nil)
		return
	}
	fileStatements(g, statements, done)
}

func (l *locksmith) confirm(taken map[contact.Node]keyNews) {
	node := l.g.config.Node
	for _, site := range slices.Sorted(maps.Keys(taken)) {
		news := taken[site]
		news.done()
		if l.news[site].receipt == news.receipt {
			delete(l.news, site)
		}
		// A site that repeats itself has lost the last receipt.
		node.Withdraw(message.KindKeysReceipt, site, "")
		node.Post(message.KindKeysReceipt, site, "", wire.Encode(news.receipt))
	}
	if l.stale || len(l.news) > 0 {
		l.alarm.Within(0)
	}
}
