package replica

import "lodestar/internal/platform/lan"

// LogEpoch is the epoch whose log the replica holds. The entries that the epoch
// was founded on are applied before Status.Epoch reaches it.
func (g *Group) LogEpoch() uint64 { return g.store.Identity.Lineage.Epoch }

// Sessions is the handler of the LAN's events.
func (g *Group) Sessions() lan.Handler { return handler{g} }
