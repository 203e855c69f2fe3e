package fleet

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

// A cluster may hear and not be heard. Its relays would fill with custody of what
// they have delivered, and nothing new could reach it. So a relay that is short of
// room presumes that what it has long since sent has arrived, and its inventory tells
// the others. The cluster's own next inventory ends every presumption.

// presumption is the pieces of one patch that a cluster is taken to have.
type presumption struct {
	pieces span.Set
	// It holds only while the patch is wanted at this priority or worse. So an urgent
	// fix for a cluster that was really deaf is sent with all that it builds on.
	priority message.Priority
}

// Delivered is the wire form of the presumptions about one cluster.
type Delivered struct {
	_       struct{} `cbor:",toarray"`
	Cluster contact.Node
	// InventoryAt is the cluster's latest inventory that the relay had, in Unix milliseconds.
	InventoryAt int64
	// At is when the last of the pieces was due.
	At      int64
	Patches []deliveredPatch
}

type deliveredPatch struct {
	_        struct{} `cbor:",toarray"`
	Patch    digest.Short
	Priority message.Priority
	Pieces   span.Runs
}

// Presume takes it that some pieces, which were wanted at a priority, arrived when due.
func (b *belief) Presume(patch digest.Short, some span.Set, priority message.Priority, due time.Time) {
	if b.presumed == nil {
		b.presumed = map[digest.Short]presumption{}
	}
	if was := b.presumed[patch]; len(was.pieces) == 0 || priority < was.priority {
		b.presumed[patch] = presumption{some, priority}
	} else if priority == was.priority {
		b.presumed[patch] = presumption{some.Or(was.pieces), priority}
	}
	b.PresumedAt = Later(b.PresumedAt, due)
}

// Presumed is the pieces of a patch that a cluster is taken to have, with no word from it.
func (s *Site) Presumed(p *pieces.Patch) span.Set {
	if one, ok := s.presumed[p.Short]; ok && p.Wanted[s.Node] >= one.priority {
		return one.pieces
	}
	return nil
}

// Delivered lists what this node's neighbours have, or are presumed to have, beyond their own inventories.
func (f *Fleet) Delivered() (list []Delivered) {
	for _, cluster := range f.Neighbours {
		told := belief{presumed: maps.Clone(cluster.presumed), PresumedAt: cluster.PresumedAt}
		if cluster.Role == message.Cluster {
			// These are certain. Its own inventory is too seldom for those who feed an open contact.
			for _, landed := range cluster.Landed {
				told.Presume(landed.Patch.Short, span.One(landed.Index), message.Urgent, landed.Arrives)
			}
		}
		if len(told.presumed) == 0 {
			continue
		}
		entry := Delivered{Cluster: cluster.Node, InventoryAt: cluster.InventoryAt.UnixMilli(), At: told.PresumedAt.UnixMilli()}
		for _, short := range slices.Sorted(maps.Keys(told.presumed)) {
			one := told.presumed[short]
			entry.Patches = append(entry.Patches, deliveredPatch{Patch: short, Priority: one.priority, Pieces: one.pieces.Runs()})
		}
		list = append(list, entry)
	}
	return list
}

// distrustTime is how long relays are not believed once a cluster has contradicted
// one. A relay that lies could otherwise stop the other routes to it for good.
const distrustTime = 24 * time.Hour

type vouch struct {
	pieces span.Set
	heard  time.Time
}

// Presume takes up a relay's presumptions, unless the cluster has spoken since.
func (f *Fleet) Presume(list []Delivered, now time.Time) {
	for _, entry := range list {
		cluster := f.Sites[entry.Cluster]
		if cluster == nil || cluster == f.Self || entry.InventoryAt < cluster.InventoryAt.UnixMilli() || now.Before(cluster.distrustUntil) {
			continue
		}
		if cluster.vouched == nil {
			cluster.vouched = map[digest.Short]vouch{}
		}
		for _, one := range entry.Patches {
			if _, wanted := cluster.Asked[one.Patch]; !wanted {
				continue
			}
			cluster.Presume(one.Patch, one.Pieces.Set(), one.Priority, time.UnixMilli(min(entry.At, now.UnixMilli())))
			if _, known := cluster.vouched[one.Patch]; !known {
				cluster.vouched[one.Patch] = vouch{one.Pieces.Set(), now}
			}
		}
	}
}

// CheckRelays compares a site's new inventory with what relays said of it before that was taken.
func (s *Site) CheckRelays(inventory *Inventory) {
	taken := time.UnixMilli(inventory.At)
	for _, h := range inventory.Holdings {
		if v, ok := s.vouched[h.Patch]; ok && v.heard.Before(taken) && len(v.pieces.Minus(h.Pieces.Set())) > 0 {
			s.distrustUntil = taken.Add(distrustTime)
		}
	}
}

// Unpresume forgets a presumption about a patch that is no longer wanted.
func (b *belief) Unpresume(patch digest.Short) {
	delete(b.presumed, patch)
	delete(b.vouched, patch)
}
