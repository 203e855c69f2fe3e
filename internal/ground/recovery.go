package ground

import (
	"io"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/digest"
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
		Epoch: state.Epoch, Lacking: len(g.stock.lacking()), Stalled: state.Stalled, Version: g.config.Version,
	}
	health.Healthy = state.Phase == replica.Running && state.Leader != replica.NoLeader && !state.Stalled && health.Lacking == 0
	return health
}

// Vouch makes a group that cannot prove its log whole go on from the best log
// in reach. Two replicas must be up, though one may be empty.
func (g *Ground) Vouch(caller api.Caller) error {
	if refusal := caller.CheckAdmin(); refusal != nil {
		return refusal
	}
	state, now := g.group.Status(), g.config.Node.Now().Unix()
	if state.Phase != replica.Waiting {
		return api.Errorf(api.Conflict, "ground replica %d is not waiting for anyone to vouch for it", g.config.Index)
	}
	if state.HighestEpoch == 0 && len(state.WaitingFor) > 0 {
		return api.Errorf(api.Conflict, "the replicas in reach are empty; start one that has the ground's state, or restore a backup")
	}
	// A backup knows nothing of the epochs since, but the clock has passed them.
	epoch := max(state.HighestEpoch+1, uint64(max(now, 0)))
	if err := g.group.Reform(epoch, wire.Encode(ledger.Vouching{By: caller.Name, Time: now})); err != nil {
		return api.Errorf(api.Conflict, "%v: start a second replica, with an empty data directory if need be", err)
	}
	return nil
}

// Backup writes the group's state to w, off the loop, and lists the releases
// that belong with it and are on this replica.
func (g *Ground) Backup(caller api.Caller, w io.Writer, done func(releases []digest.Sum, err error)) {
	g.operate(caller, ledger.Command{Backup: true}, func(_ uint64, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		releases := slices.DeleteFunc(g.stock.wanted(), func(release digest.Sum) bool { return !g.config.Depot.Has(release) })
		g.group.Backup(w, func(err error) { done(releases, err) })
	})
}
