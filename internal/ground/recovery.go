package ground

import (
	"lodestar/internal/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/replica"
	"lodestar/internal/wire"
)

// Health is this replica's account of itself. It is healthy once it runs, has
// a leader, can write, and holds every release.
func (g *Ground) Health() api.Replica {
	state := g.group.Status()
	health := api.Replica{
		Index: g.config.Index, Phase: state.Phase.String(), Leader: state.Leader, WaitingFor: state.WaitingFor,
		Epoch: state.Epoch, Lacking: len(g.stock.lacking()), Stalled: state.Stalled,
	}
	health.Healthy = state.Phase == replica.Running && state.Leader != replica.NoLeader && !state.Stalled && health.Lacking == 0
	return health
}

// Vouch makes a group that cannot prove its log whole go on from the best log
// in reach, as soon as two replicas are up.
func (g *Ground) Vouch(caller api.Caller) error {
	if refusal := caller.CheckAdmin(); refusal != nil {
		return refusal
	}
	state, now := g.group.Status(), g.config.Node.Now().Unix()
	if state.Phase != replica.Waiting {
		return api.Errorf(api.Conflict, "ground replica %d is not waiting for anyone to vouch for it", g.config.Index)
	}
	// A backup knows nothing of the epochs since, but the clock has passed them.
	epoch := max(state.HighestEpoch+1, uint64(max(now, 0)))
	g.group.Reform(epoch, wire.Encode(ledger.Vouching{By: caller.Name, Time: now}))
	return nil
}
