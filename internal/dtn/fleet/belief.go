package fleet

import (
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
)

const (
	// LandingTime covers reassembly, repair that is spread out, an fsync and
	// the error of corrected clocks.
	LandingTime = 20 * time.Second
	// SignalDelay gathers acceptances into one signal.
	SignalDelay = 30 * time.Second
	// RefreshGap is how often news is sent in a contact that lasts longer.
	RefreshGap = time.Hour
	// Nearby is the longest delay at which a link hears of its losses in time.
	Nearby = 30 * time.Second
)

// belief is what another site holds, by its inventory and its signals since.
type belief struct {
	Has  map[digest.Short]span.Set
	Owes map[digest.Short]pieces.Claims
	// InventoryAt is when its latest inventory was taken, and KnownAt the latest
	// moment at which Has is known to have been true.
	InventoryAt, KnownAt time.Time
	// Landed are pieces accepted since its latest inventory.
	Landed []*Sending
	// presumed pieces were sent to it with no answer. The last was due at PresumedAt.
	presumed   map[digest.Short]presumption
	PresumedAt time.Time
	// vouched is the first word that a relay gave of each patch, to be checked by its next inventory.
	vouched map[digest.Short]vouch
	// recalled are the patches that have left a cluster's shipment, and that its next inventory may still list.
	recalled map[digest.Short]bool
	// Again is as in message.Shipment.
	Again map[digest.Short]message.Stamp
	// silent, once worked out, is when it will have missed two contacts.
	silent      time.Time
	Incarnation uint32
	SeenCharter uint64
	// Holds is its share. unsliced is set if its last word was that it takes the whole charter.
	Holds    message.Holds
	unsliced bool
	// Spoke is set by each inventory, and cleared as a contact to the site opens, and each RefreshGap of a long one.
	Spoke bool
	// Doubted is set if it has since been silent for so long that it may have lost its members.
	Doubted         bool
	SeenShipment    message.Stamp
	seenWanted      digest.Short
	Custody, Cached int64
	// Reserved and Status are a relay's, for its own program.
	Reserved int64
	Status   []byte
	// Surveys are of its links that have left the plan, by receiver.
	Surveys map[contact.Node]contact.Survey
	// Ways are, by receiver, how its bearers and its short links stand.
	Ways    map[contact.Node][]link.Way
	failing map[contact.Node]int64
	parks   []contact.Node
}

// Sending is a piece that this node has given to a link, with the custody that
// goes with it.
type Sending struct {
	Patch   *pieces.Patch
	Index   int
	Bound   []pieces.Bound
	Class   link.Class
	Created time.Time
	// Arrives is zero until it has left.
	Arrives time.Time
	// Missed is when the neighbour was seen to lack it although it was due.
	Missed time.Time
}

// Run is pieces of one patch that were sent alike, and are due in the same minute.
type Run struct {
	// Sending is the first of them.
	*Sending
	span.Span
}

// mostRecalled bounds what is remembered for a cluster that stays silent.
const mostRecalled = 4096

// Recall forgets that a cluster has a patch. It deletes what it is no longer
// sent, and may not be heard before it needs that again.
func (b *belief) Recall(patch digest.Short) {
	if b.recalled == nil || len(b.recalled) >= mostRecalled {
		b.recalled = map[digest.Short]bool{}
	}
	b.recalled[patch] = true
	b.Forget(patch)
}

// Forget drops all that says that the site has a patch.
func (b *belief) Forget(patch digest.Short) {
	delete(b.Has, patch)
	b.Unpresume(patch)
	b.Landed = slices.DeleteFunc(b.Landed, func(f *Sending) bool { return f.Patch.Short == patch })
}

// WantAgain ends a recall, and reports whether there was one.
func (b *belief) WantAgain(patch digest.Short) bool {
	recalled := b.recalled[patch]
	delete(b.recalled, patch)
	return recalled
}

// TakeAgain takes a shipment's word of the recalls, and returns those that this node had missed or forgotten.
func (b *belief) TakeAgain(again map[digest.Short]message.Stamp) (news []digest.Short) {
	known := b.Again
	b.Again = again
	for _, patch := range slices.Sorted(maps.Keys(again)) {
		if was, had := known[patch]; (!had || was != again[patch]) && b.predates(patch) {
			news = append(news, patch)
		}
	}
	return news
}

// FindAgain is for the ground. An inventory that lists a patch, and is from before that was wanted, shows
// a recall, even one that this node has forgotten. It adds those patches to Again, and returns them.
func (s *Site) FindAgain() (found []digest.Short) {
	for patch, from := range s.WantedFrom {
		_, known := s.Again[patch]
		if listed := len(s.Has[patch]) > 0; listed && !known && s.SeenShipment != (message.Stamp{}) && from.Sub(s.InventoryAt) > clockDoubt {
			found = append(found, patch)
		}
	}
	if len(found) > 0 {
		s.Again = maps.Collect(maps.All(s.Again))
	}
	for _, patch := range found {
		s.Again[patch] = s.SeenShipment
	}
	slices.Sort(found)
	return found
}

// predates reports whether the latest inventory is from before a patch was wanted again.
func (b *belief) predates(patch digest.Short) bool {
	last, again := b.Again[patch]
	return again && b.SeenShipment.Compare(last) <= 0
}

// Accept records a piece that the site has accepted.
func (b *belief) Accept(f *Sending) {
	b.Landed = append(b.Landed, f)
	b.note(f)
}

func (b *belief) note(f *Sending) {
	has := b.Has[f.Patch.Short]
	has.Add(f.Index, f.Index+1)
	b.Has[f.Patch.Short] = has
	for _, to := range f.Bound {
		b.Owes[f.Patch.Short] = b.Owes[f.Patch.Short].With(to, span.Span{Lo: f.Index, Hi: f.Index + 1})
	}
	b.KnownAt = Later(b.KnownAt, f.Arrives)
}

func (b *belief) believe(s *Inventory, now time.Time) {
	taken := time.UnixMilli(s.At)
	// What seems to have landed in the future was dated by a wrong clock, and may be of any age.
	covered := func(f *Sending) bool {
		return taken.After(f.Arrives.Add(LandingTime)) || f.Arrives.Sub(now) > clockDoubt
	}
	*b = belief{
		Has: make(map[digest.Short]span.Set, len(s.Holdings)), Owes: map[digest.Short]pieces.Claims{},
		InventoryAt: taken, KnownAt: taken, Spoke: true, Incarnation: s.Incarnation,
		Holds: s.Share, unsliced: s.Share == message.Holds{}, SeenCharter: s.Charter, SeenShipment: s.Shipment, seenWanted: s.Wanted, Custody: s.Custody, Cached: s.Cached, Reserved: s.Reserved, Status: s.Status,
		Surveys: s.Surveys, Ways: s.Ways, failing: s.Failing, parks: s.Parked, recalled: b.recalled, Again: b.Again,
		Landed: slices.DeleteFunc(b.Landed, covered),
	}
	for _, h := range s.Holdings {
		if b.predates(h.Patch) {
			continue
		}
		b.Has[h.Patch] = h.Pieces.Set()
		for _, o := range h.Owed {
			b.Owes[h.Patch] = append(b.Owes[h.Patch], pieces.Claim{Bound: pieces.Bound{Cluster: o.Cluster}, Pieces: o.Pieces.Set()})
		}
	}
	for _, f := range b.Landed {
		if !b.Has[f.Patch.Short].Has(f.Index) {
			b.note(f)
		}
	}
}

// Lacks is the pieces of a patch that a cluster is neither known nor presumed to have.
func (f *Fleet) Lacks(cluster *Site, p *pieces.Patch) span.Set {
	lacking := f.Unconfirmed(cluster, p)
	if presumed := cluster.Presumed(p); len(presumed) > 0 {
		return lacking.Minus(presumed)
	}
	return lacking
}

// Unconfirmed is the pieces of a patch that a cluster is not known to have.
func (f *Fleet) Unconfirmed(cluster *Site, p *pieces.Patch) span.Set {
	has, listed := cluster.Has[p.Short]
	if !listed && f.Self != f.Ground && cluster.SeenShipment.Compare(cluster.Shipped) > 0 {
		// It has seen a newer shipment than this node, which no longer wants the patch.
		return nil
	}
	return span.Whole(p.Count).Minus(has)
}

// AsOf is when a relay had what it is believed to have, and had passed on no more
// than it has said. Signals tell only of the first, so a recent inventory is preferred.
func (b *belief) AsOf() time.Time {
	if b.KnownAt.Sub(b.InventoryAt) < 3*time.Minute {
		return b.InventoryAt
	}
	return b.KnownAt
}

// SilentFrom is when a relay counts as out of service if no inventory has come.
// One missed contact is only weather.
func (f *Fleet) SilentFrom(relay *Site, started time.Time) time.Time {
	if relay.silent.IsZero() {
		relay.silent = f.MissesTwo(relay, Later(relay.InventoryAt, started))
	}
	return relay.silent
}

// MissesTwo is when a site should have been heard here twice since some time. It is contact.Forever if the plan has no way.
func (f *Fleet) MissesTwo(s *Site, since time.Time) time.Time {
	for range 2 {
		heard, ok := f.Arrival(s.Node, f.Self.Node, since.Add(2*RefreshGap))
		since = heard.Add(LandingTime)
		if !ok {
			return contact.Forever
		}
	}
	return since
}

// StillBound reports whether custody of a piece is worth taking.
func (f *Fleet) StillBound(p *pieces.Patch, to pieces.Bound, index int) bool {
	cluster := f.Sites[to.Cluster]
	switch {
	case cluster == nil:
		// It may be in a charter that is still on its way.
		return !slices.Contains(f.Charter.Retired, to.Cluster)
	case Recalled(p, cluster, to):
		return false
	default:
		return cluster == f.Self || !cluster.Has[p.Short].Has(index)
	}
}

// Recalled reports whether a shipment since a claim was made leaves its patch out.
func Recalled(p *pieces.Patch, cluster *Site, to pieces.Bound) bool {
	if _, wanted := p.Wanted[cluster.Node]; cluster.SeenShipment.Compare(cluster.Shipped) <= 0 {
		return !wanted && cluster.Shipped.Compare(to.Stamp) > 0
	}
	_, listed := cluster.Has[p.Short]
	return !listed && cluster.SeenShipment.Compare(to.Stamp) > 0
}

// Later is the later of two times.
func Later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// ClassOf is the class in which pieces of a priority travel.
func ClassOf(priority message.Priority) link.Class { return link.Urgent + link.Class(priority) }

// PriorityOf undoes ClassOf. A spare copy counts as bulk.
func PriorityOf(class link.Class) message.Priority {
	return message.Priority(min(max(class, link.Urgent), link.Bulk) - link.Urgent)
}

// Confirms reports whether a site's inventory shows that it has the present shipment, which
// bears this stamp. A ground that lost its disks unnoticed can give one stamp to two shipments.
// The site would keep the lost one for good, so the inventory must list the patches too, and as wanted ones.
func (s *Site) Confirms(stamp message.Stamp) bool {
	if s.SeenShipment != stamp || s.seenWanted != 0 && s.seenWanted != s.SumOfWanted() {
		return false
	}
	for _, job := range s.Jobs {
		for _, p := range job.Patches {
			if _, listed := s.Has[p.Short]; !listed {
				return false
			}
		}
	}
	return true
}

// HasAWholePatch reports whether a site has every piece of one that its shipment asks for.
func (s *Site) HasAWholePatch() bool {
	return slices.ContainsFunc(s.Jobs, func(job *Job) bool {
		return slices.ContainsFunc(job.Patches, func(p *pieces.Patch) bool { return s.Has[p.Short].Count() == p.Count })
	})
}

// SumOfWanted sums up the patches that a site's shipment asks it to apply.
func (s *Site) SumOfWanted() digest.Short {
	var ids []byte
	for _, job := range s.Shipment.Jobs {
		for _, patch := range job.Patches {
			ids = append(ids, patch.ID[:]...)
		}
	}
	return digest.Of(ids).Short()
}
