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
	g.config.Node.OnCharter(func() { g.loop.Post(g.demands.replan) })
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

func handle[Body any](g *Ground, kind message.Kind, toCommand func(*ledger.Heard[Body]) (command ledger.Command, news bool)) {
	g.config.Node.Handle(kind, func(notice message.Notice, done func()) {
		cluster := g.ledger.Fleet().Name(notice.Slot.From)
		body, err := wire.Decode[Body](notice.Body)
		if err != nil {
			g.loop.Log().Warn("dropping a notice that cannot be read", "from", cluster, "kind", kind, "error", err)
			done()
			return
		}
		command, news := toCommand(&ledger.Heard[Body]{Cluster: cluster, Stamp: notice.Stamp, Body: body, Clear: len(notice.Encrypted) == 0})
		if !news || g.ledger.Site(cluster) == nil {
			done()
			return
		}
		g.record(command, g.leading, done)
	})
}

// record commits a command, for as long as this replica leads in one term. The
// next leader's node is given the notice again.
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
