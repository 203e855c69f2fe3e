package ground

import (
	"io"

	"lodestar/api"
	"lodestar/internal/content/digest"
	"lodestar/internal/content/media"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/replica"
	"lodestar/internal/protocol/wire"
)

// Health is this replica's account of itself. It is healthy once it runs, has
// a leader, has room to write, hears its links, and holds its key, every release and fetched file, and the logbooks.
func (g *Ground) Health() api.Replica {
	g.flush()
	state := g.group.Status()
	health := api.Replica{
		Index: g.number(), Phase: state.Phase.String(), Leader: state.Leader, Computers: g.listComputers(),
		Epoch: state.Epoch, Stalled: state.Stalled, Version: g.config.Version,
	}
	if state.Leader != replica.NoLeader {
		health.Leader = g.computers().Holder(state.Leader)
	}
	for _, place := range state.WaitingFor {
		health.WaitingFor = append(health.WaitingFor, g.computers().Holder(place))
	}
	for _, peer := range g.peers {
		health.Outside = health.Outside || state.Phase == replica.Waiting && g.loop.Elapsed() < peer.servesUntil
	}
	health.LackingFiles, health.LackingLogbooks = g.files.store.Lacking(g.files.kept), g.logbooks.behind
	health.Lacking, health.Lost = g.retention.lacks(g.follower.unread == 0)
	health.NoLogbooks = g.logbooks.unopened
	room := g.config.Depot.Room()
	health.DiskFree, health.DiskSize = room.Free, room.Size
	health.Spare, health.Short = g.spare()
	g.prospects.stock.review()
	health.Spare = max(health.Spare, 0)
	trouble := g.group.TroubleOf(g.config.Index)
	health.Deaf, health.Keyless = trouble == replica.Deaf, trouble == replica.Keyless
	health.Healthy = g.Serving() && !health.Deaf && !health.Keyless && !state.Stalled && !health.Short && health.Lacks() == ""
	return health
}

// Steps counts the generations that the ledger has in memory, for each cluster.
func (g *Ground) Steps() (steps int) {
	for _, pair := range g.ledger.Touched(ledger.Change{}) {
		steps += len(pair.Steps)
	}
	return steps
}

// Vouch makes a group that cannot prove its log whole go on from the best log
// in reach. Two replicas must be up, though one may be empty.
func (g *Ground) Vouch(caller api.Caller) error {
	if refusal := caller.CheckAdmin(); refusal != nil {
		return refusal
	}
	state, now := g.group.Status(), g.config.Node.Now().Unix()
	if state.Phase != replica.Waiting {
		return api.Errorf(api.Conflict, "ground replica %d is not waiting for anyone to vouch for it", g.number())
	}
	if state.Blank && state.Connected < lan.Replicas-1 {
		return api.Errorf(api.Conflict, "the replicas in reach are empty; start one that has the ground's state, or restore a backup")
	}
	if g.config.Seating != nil {
		if err := g.config.Seating.CheckReform(state); err != nil {
			return api.Errorf(api.Conflict, "%v", err)
		}
	}
	epoch := max(state.HighestEpoch+1, ledger.EpochAt(now))
	vouching := ledger.Vouching{By: caller.Name, Time: now, Suspend: g.MayLackCommands(), Addresses: g.computers().Held()}
	if err := g.group.Reform(epoch, wire.Encode(vouching)); err != nil {
		return api.Errorf(api.Conflict, "%v: start a second replica, with an empty data directory if need be", err)
	}
	return nil
}

// MayLackCommands reports whether a vouching must suspend the tokens. Of two logs,
// one has each revocation. One alone, or a backup, may lack any.
func (g *Ground) MayLackCommands() bool { return g.group.Status().Holders < 2 }

// Backup writes the group's state to w, off the loop, and labels the releases that
// belong with it. One that is not here is fetched, or else counted as lacking.
func (g *Ground) Backup(caller api.Caller, w io.Writer, done func(media.Label, error)) {
	g.operate(caller, ledger.Command{Backup: true}, func(_ uint64, err error) {
		if err != nil {
			done(media.Label{}, err)
			return
		}
		g.CopyState(w, done)
	})
}

// CopyState is Backup, for a caller who has been audited.
func (g *Ground) CopyState(w io.Writer, done func(media.Label, error)) {
	wanted := g.retention.wanted()
	crates := g.retention.boxed.set()
	g.group.Backup(w, func(err error) {
		if err != nil {
			done(media.Label{}, err)
			return
		}
		g.gather(media.Label{Lacking: new(int)}, wanted, func(label media.Label) {
			for _, id := range label.Releases {
				if crates[id] {
					label.Crates++
				}
			}
			done(label, nil)
		})
	})
}

// gather adds to a label those of some releases that this replica has or can fetch.
func (g *Ground) gather(label media.Label, rest []digest.Sum, done func(media.Label)) {
	for ; len(rest) > 0 && g.config.Depot.Has(rest[0]); rest = rest[1:] {
		label.Releases = append(label.Releases, rest[0])
	}
	if len(rest) == 0 {
		done(label)
		return
	}
	g.config.Depot.Fetch(rest[0], func(err error) {
		if err == nil {
			label.Releases = append(label.Releases, rest[0])
		} else {
			label.Absent = append(label.Absent, rest[0])
			*label.Lacking++
		}
		g.gather(label, rest[1:], done)
	})
}
