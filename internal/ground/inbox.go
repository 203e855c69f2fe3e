package ground

import (
	"lodestar/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/loop"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/wire"
)

// listen takes what the node hears, and puts what the clusters send through the log.
func (g *Ground) listen() {
	g.config.Node.Inform(g.group)
	g.config.Node.OnCharter(func() {
		g.loop.Post(g.demands.replan)
		g.prepareCiphers()
	})
	g.prepareCiphers()
	handle(g, message.KindReport, func(heard *ledger.Heard[message.Report]) (ledger.Command, bool) {
		// No report counts until the cluster has heard of the ground's new epoch, and only
		// the receipt may be there to tell it. One that was lost would hide the cluster for good.
		if heard.Body.Heard < g.ledger.Reformed() {
			g.outbox.repeatReceipt(heard.Cluster)
		}
		g.outbox.weigh(heard)
		return ledger.Command{Report: heard}, g.ledger.IsNews(*heard)
	})
	handle(g, message.KindLog, func(heard *ledger.Heard[message.Log]) (ledger.Command, bool) {
		return ledger.Command{Log: heard}, true
	})
	handle(g, message.KindAnswer, func(heard *ledger.Heard[message.Answer]) (ledger.Command, bool) {
		return ledger.Command{Answer: heard}, true
	})
	handle(g, message.KindEpochRequest, func(heard *ledger.Heard[message.EpochRequest]) (ledger.Command, bool) {
		return g.ledger.EpochRequestCommand(heard), true
	})
}

// prepareCiphers spares a new leader's loop an exchange of keys with every site, at 0.1 ms each.
func (g *Ground) prepareCiphers() {
	const worthIt = 200
	if len(g.config.Node.Charter().Members) >= worthIt {
		g.loop.Go(g.config.Keys.PrepareCiphers, func() {})
	}
}

func handle[Body any](g *Ground, kind message.Kind, toCommand func(*ledger.Heard[Body]) (command ledger.Command, news bool)) {
	read := func(notice message.Notice) (ledger.Command, bool) {
		cluster := g.ledger.Fleet().Name(notice.Slot.From)
		body, err := wire.Decode[Body](notice.Body)
		if err != nil {
			g.loop.Log().Warn("dropping a notice that cannot be read", "from", cluster, "kind", kind, "error", err)
			return ledger.Command{}, false
		}
		command, news := toCommand(&ledger.Heard[Body]{Cluster: cluster, Stamp: notice.Stamp, Body: body, Clear: len(notice.Encrypted) == 0})
		return command, news && g.ledger.Site(cluster) != nil
	}
	g.config.Node.Handle(kind, func(notice message.Notice, done func()) { g.inbox.add(unread{notice, read, done}) })
}

// mostRecording is enough for the next decision to be full while one is under way.
const mostRecording = 2 * mostDecided

// inbox puts one term's notices through the log, a few at a time. One that waits gives its place to a
// newer one of its slot, as on any relay. So a ground that falls behind has one report to read for each site.
type inbox struct {
	g         *Ground
	waiting   map[message.Slot]unread
	line      []message.Slot
	recording int
	// doubted are the waiting slots of sites that may have been revoked. waited is set once patience has rung.
	doubted  []message.Slot
	patience *loop.Alarm
	waited   bool
}

type unread struct {
	message.Notice
	read func(message.Notice) (command ledger.Command, news bool)
	// done says that its effect is durable.
	done func()
}

func newInbox(g *Ground) *inbox {
	in := &inbox{g: g, waiting: map[message.Slot]unread{}}
	in.patience = loop.NewAlarm(g.loop, func() {
		in.waited = true
		in.reconsider()
	})
	return in
}

func (in *inbox) add(notice unread) {
	if _, waits := in.waiting[notice.Slot]; !waits {
		in.line = append(in.line, notice.Slot)
	}
	in.waiting[notice.Slot] = notice
	in.advance()
}

// advance stops when this replica's term does. The next leader's node is given the notices again.
func (in *inbox) advance() {
	for in.g.inbox == in && in.recording < mostRecording && len(in.line) > 0 {
		next := in.waiting[in.line[0]]
		in.line = in.line[1:]
		if in.setAside(next.Slot) {
			continue
		}
		delete(in.waiting, next.Slot)
		if command, news := next.read(next.Notice); news {
			in.recording++
			in.g.record(command, in.g.leading, func() {
				next.done()
				in.recording--
				in.advance()
			})
		} else {
			next.done()
		}
	}
}

// record commits a command, for as long as this replica leads in one term.
func (g *Ground) record(command ledger.Command, term message.Stamp, done func()) {
	if g.leading != term {
		return
	}
	g.propose(command, func(_ uint64, err error) {
		if api.KindOf(err) == api.Unavailable {
			g.loop.After(loop.Wall(g.loop, retryAfter), func() { g.record(command, term, done) })
			return
		}
		if err != nil {
			g.loop.Log().Warn("dropping a notice that cannot be stored", "error", err)
		}
		done()
	})
}
