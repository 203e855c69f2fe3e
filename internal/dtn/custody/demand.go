package custody

import (
	"reflect"
	"slices"
	"time"

	"lodestar/internal/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/message"
	"lodestar/internal/wire"
)

// demand is what a cluster wants, by the newest shipment that this node has.
type demand struct {
	shipment message.Shipment
	// shipped is the shipment's stamp. It is unused at the ground.
	shipped message.Stamp
	jobs    []*job
	// owed holds the patches that have a claim for the cluster.
	owed map[digest.Short]*patch
}

// job is a message.Job with its patches looked up.
type job struct {
	cluster   *site
	app, team string
	priority  message.Priority
	since     time.Time
	waiting   int
	patches   []*patch
	// lacking, for each patch, remaining and score are as of the latest ranking.
	lacking   []spans
	remaining int64
	score     float64
}

// Ship says what a cluster needs. Every ground replica is told, and the active
// one sends it.
func (n *Node) Ship(to contact.Node, shipment message.Shipment) {
	cluster := n.sites[to]
	if cluster == nil || reflect.DeepEqual(shipment, cluster.shipment) {
		return
	}
	grew := n.want(cluster, shipment)
	n.postShipment(cluster, !grew)
}

func (n *Node) postShipment(cluster *site, lazy bool) {
	// A cluster that was never sent anything needs no empty shipment.
	slot := message.Slot{Kind: message.KindShipment, From: n.self.Node, To: cluster.Node}
	if n.self == n.ground && (cluster.served() || n.outbox.posted[slot] != nil) {
		n.post(slot, wire.Encode(cluster.shipment), lazy)
	}
}

// checkShipmentSeen sends a shipment again to a cluster that lost it, or that
// still has an earlier leader's.
func (n *Node) checkShipmentSeen(cluster *site) {
	if n.self == n.ground {
		n.postShipment(cluster, true)
		n.outbox.retry.Within(0)
	}
}

// want takes up a shipment, and reports whether it asks for more than the last.
func (n *Node) want(cluster *site, shipment message.Shipment) (grew bool) {
	before := map[*patch]message.Priority{}
	for _, j := range cluster.jobs {
		for _, p := range j.patches {
			if priority, ok := p.wanted[cluster.Node]; ok {
				before[p] = priority
			}
			delete(p.wanted, cluster.Node)
		}
	}
	old := cluster.jobs
	cluster.shipment, cluster.jobs = shipment, nil
	for _, listed := range shipment.Jobs {
		j := &job{cluster: cluster, app: listed.App, team: listed.Team, priority: min(listed.Priority, message.Bulk), since: time.Unix(listed.Since, 0), waiting: listed.Waiting}
		for _, named := range listed.Patches {
			p := n.patch(named.ID, named.Size)
			if p == nil {
				continue
			}
			p.want(cluster.Node, j.priority)
			p.team = j.team
			j.patches = append(j.patches, p)
			if was, ok := before[p]; !ok || j.priority < was {
				grew = true
			}
		}
		cluster.jobs = append(cluster.jobs, j)
	}
	for _, j := range old {
		for _, p := range j.patches {
			n.tidy(p)
		}
	}
	n.hold.victims = nil
	n.releaseDelivered(cluster)
	n.changed(cluster)
	if cluster == n.self {
		if cluster.Role == message.Cluster {
			n.dropUnwanted()
		}
		n.postStock(true)
		n.onPieces()
	}
	return grew
}

// retire forgets a site that has left the fleet.
func (n *Node) retire(gone *site) {
	for _, slot := range sortedSlots(n.outbox.posted) {
		if slot.To == gone.Node {
			n.Withdraw(slot.Kind, slot.To, slot.Key)
		}
	}
	for _, p := range sortedValues(gone.owed) {
		n.release(p, gone, whole(p.count))
	}
	n.want(gone, message.Shipment{})
}

// Progress is how far a patch has come towards a cluster, as the ground knows.
type Progress struct {
	// Lacking bytes are not known to be on the cluster. Unsent ones are not
	// at one of its relays, or on their way, either.
	Lacking, Unsent int64
}

// Progress looks up one patch, listed in a shipment or not.
func (n *Node) Progress(to contact.Node, named message.Patch) Progress {
	cluster, short := n.sites[to], named.ID.Short()
	if cluster == nil {
		return Progress{Lacking: named.Size, Unsent: named.Size}
	}
	all := whole(message.PieceCount(named.Size))
	lacking := all.minus(cluster.has[short])
	if len(lacking) == 0 && !cluster.lists(short) {
		// The cluster applied it, and deleted its pieces.
		lacking = all
	}
	unsent := lacking.minus(cluster.piecesUnderWay()[short])
	for _, relay := range cluster.region.relays {
		unsent = unsent.minus(relay.has[short]).minus(relay.piecesUnderWay()[short])
	}
	return Progress{Lacking: bytesOf(named.Size, lacking), Unsent: bytesOf(named.Size, unsent)}
}

func (d *demand) lists(short digest.Short) bool {
	return slices.ContainsFunc(d.jobs, func(j *job) bool {
		return slices.ContainsFunc(j.patches, func(p *patch) bool { return p.short == short })
	})
}

// OnRejected registers the ground's callback for patches that a cluster says
// arrived whole and did not apply.
func (n *Node) OnRejected(f func(cluster contact.Node, patches []digest.Short)) { n.onRejected = f }

// OnMissing registers the ground's callback for a shipped patch that its depot
// cannot read. The patch is not sent until Restore.
func (n *Node) OnMissing(f func(patch digest.Sum)) { n.onMissing = f }

// Restore says that the ground's depot has a missing patch again.
func (n *Node) Restore(id digest.Sum) {
	if p := n.hold.patches[id.Short()]; p != nil {
		p.held = whole(p.count)
		n.changedEverywhere()
	}
}

// bytesOf is the size of some pieces of a patch.
func bytesOf(size int64, pieces spans) (total int64) {
	for _, r := range pieces {
		total += min(size, int64(r.hi)*message.PieceSize) - min(size, int64(r.lo)*message.PieceSize)
	}
	return total
}
