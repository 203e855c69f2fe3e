package ground

import (
	"time"

	"lodestar/api"
	"lodestar/internal/dtn/contact"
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
	g.config.Node.Handle(kind, func(notice message.Notice, done func()) { g.inbox.add(unread{Notice: notice, read: read, done: done}) })
}

// mostRecording is enough for the next decision to be full while one is under way.
const mostRecording = 2 * mostDecided

// inbox puts one term's notices through the log, a few at a time. One that waits gives its place to a
// newer one of its slot, as on any relay. So a ground that falls behind has one report to read for each site.
type inbox struct {
	g       *Ground
	waiting map[message.Slot]unread
	// pressing are from sites with an urgent generation open, and pass line. One that has gone there from line is in both.
	pressing, line []message.Slot
	recording      int
	// later has the slots whose reports only confirm intents, while the leader is strained.
	later *putOff[message.Slot]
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
	// since is when its slot began to wait.
	since time.Duration
	// aside is set while it is put off, and returned once it has been.
	aside, returned bool
	// pressing is set if its slot is in that line.
	pressing bool
}

func newInbox(g *Ground) *inbox {
	in := &inbox{g: g, waiting: map[message.Slot]unread{}}
	in.later = newPutOff(g.loop, g.gate.IsStrained, in.resume)
	in.patience = loop.NewAlarm(g.loop, func() {
		in.waited = true
		in.reconsider()
	})
	return in
}

func (in *inbox) add(notice unread) {
	earlier, waits := in.waiting[notice.Slot]
	notice.since = in.g.loop.Elapsed()
	queued := waits && !earlier.aside
	if queued {
		notice.since, notice.pressing = earlier.since, earlier.pressing
	}
	switch behind := in.recording+len(in.line) > 0; {
	case !notice.pressing && behind && in.awaitsUrgently(notice.Slot.From):
		notice.pressing, in.pressing = true, append(in.pressing, notice.Slot)
	case !queued:
		in.line = append(in.line, notice.Slot)
	}
	in.waiting[notice.Slot] = notice
	in.advance()
}

// resume passes over the slots whose reports have been replaced meanwhile.
func (in *inbox) resume(slots []message.Slot) {
	for _, slot := range slots {
		if notice := in.waiting[slot]; notice.aside {
			notice.aside, notice.returned, notice.since = false, true, in.g.loop.Elapsed()
			in.waiting[slot], in.line = notice, append(in.line, slot)
		}
	}
	in.advance()
}

func (in *inbox) canWait(notice unread, command ledger.Command) bool {
	heard := command.Report
	if heard == nil || notice.returned || in.g.ledger.SiteCount() <= in.g.decider.wide {
		return false
	}
	return in.g.gate.IsStrained() && !in.awaitsUrgently(notice.Slot.From) && in.g.ledger.Site(heard.Cluster).OnlyConfirmedBy(heard.Body)
}

func (in *inbox) awaitsUrgently(from contact.Node) bool {
	site := in.g.ledger.Site(in.g.ledger.Fleet().Name(from))
	return site != nil && site.HasUrgentOpen()
}

// age is how long the next in line has waited. A replica that does not lead has no inbox.
func (in *inbox) age() time.Duration {
	if in == nil {
		return 0
	}
	in.dropTaken()
	if len(in.line) == 0 {
		return 0
	}
	return in.g.loop.Elapsed() - in.waiting[in.line[0]].since
}

// dropTaken brings to the head of each line a slot that has a notice to be read.
func (in *inbox) dropTaken() {
	for _, line := range []*[]message.Slot{&in.pressing, &in.line} {
		for ; len(*line) > 0; *line = (*line)[1:] {
			if notice, waits := in.waiting[(*line)[0]]; waits && !notice.aside {
				break
			}
		}
	}
}

// hasNext keeps room for the pressing ones, which would otherwise wait for a decision of the others.
func (in *inbox) hasNext() bool {
	in.dropTaken()
	if len(in.pressing) > 0 {
		return in.recording < mostRecording+mostDecided
	}
	return len(in.line) > 0 && in.recording < mostRecording
}

// advance stops when this replica's term does. The next leader's node is given the notices again.
func (in *inbox) advance() {
	for read := 0; in.g.inbox == in && in.hasNext(); read++ {
		if read == mostRecording+mostDecided { // most of them were no news, or could wait
			in.g.loop.Spare(in.advance)
			return
		}
		line, pressing := &in.line, len(in.pressing) > 0
		if pressing {
			line = &in.pressing
		}
		next := in.waiting[(*line)[0]]
		*line = (*line)[1:]
		if in.setAside(next.Slot) {
			continue
		}
		delete(in.waiting, next.Slot)
		switch command, news := next.read(next.Notice); {
		case !news:
			next.done()
		case in.canWait(next, command):
			next.aside, next.pressing = true, false
			in.waiting[next.Slot] = next
			in.later.add(next.Slot)
		default:
			in.recording++
			command.Pressing = pressing
			in.g.record(command, in.g.leading, func() {
				next.done()
				in.recording--
				in.advance()
			})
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
