package fleet

import (
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/link"
	"lodestar/internal/dtn/pieces"
	"lodestar/internal/dtn/span"
	"lodestar/internal/protocol/message"
	"lodestar/internal/protocol/spec"
)

// This file says which work may take a way that is paid for, or that has a budget.
//
// Only the ground can tell whether a cluster has a free way, since no relay knows how
// the ground's own links fare. Its shipments pass the answer on.
const (
	// freeWayPatience is how long a free way may be down before a paid one stands in.
	freeWayPatience = 24 * time.Hour
	// overhead is what a clean link adds to a patch. Work is not begun unless that fits too.
	overhead = 1.08
)

// Work is some bytes that wait for a link.
type Work struct {
	App      string
	Priority message.Priority
	Bytes    int64
	// Begun is set once some have crossed, and Free if the site has a free way for them.
	Begun, Free bool
	// Stalled work may take a metered link, though no bearer that has a price.
	Stalled bool
	// Rivals, if set, lists the work that has begun on the same link, as Begun does.
	Rivals func() []Work

	job *Job
}

// OnLink is the bytes that a budget must have left for it.
func (w Work) OnLink() int64 {
	if w.Begun {
		return w.Bytes
	}
	return int64(overhead * float64(w.Bytes))
}

// Over is OnLink for one way. Release 2.0 does not say which replica leads, so all three are sent each byte.
func (w Work) Over(way link.Way) int64 {
	if way.Crossed {
		return 3 * w.OnLink()
	}
	return w.OnLink()
}

// Refusal is why a bearer does not take some work.
type Refusal uint8

// The refusals.
const (
	Taken      Refusal = iota
	NotCarried         // its priority is too low
	Dear               // there is a free way
	OverBudget
)

// Refuses applies a bearer's terms, with its count as a way gives it.
func Refuses(b contact.Bearer, way link.Way, w Work, now time.Time) Refusal {
	period, used := Count(b, way, now)
	if w.Begun {
		way.Lendable += b.Carrier.Reserve()
	}
	b = WithLoans(b, way, period)
	refusal := w.refusedAt(b, way, period, used)
	if refusal == Taken && b.Budget.Bytes > 0 && !w.granted(b, period, used) && w.Over(way) > b.Left(period, used+w.promised(b, way, period, used)) {
		return OverBudget
	}
	return refusal
}

// WithLoans is a bearer with all that it has borrowed from its carrier in a period, or could for new work.
func WithLoans(b contact.Bearer, way link.Way, period int64) contact.Bearer {
	if way.Period != period {
		return b.WithLoan(period, b.Carrier.Common())
	}
	return b.WithLoan(period, way.Lent+max(way.Lendable-b.Carrier.Reserve(), 0))
}

// granted reports whether the work fits in the grants that are open to it.
func (w Work) granted(b contact.Bearer, period, used int64) bool {
	var bytes, until int64
	for _, g := range b.Grants {
		if g.Period == period && (g.App == "" || g.App == w.App) && used <= g.Until {
			bytes, until = bytes+g.Bytes, max(until, g.Until)
		}
	}
	return until > 0 && w.OnLink() <= min(bytes, until-used)
}

func (w Work) refusedAt(b contact.Bearer, way link.Way, period, used int64) Refusal {
	switch {
	case w.granted(b, period, used):
	case b.Carries != contact.CarriesUnsaid && !Carries(b.Carries, w.Priority):
		return NotCarried
	case b.Carries == contact.CarriesUnsaid && b.Paid() && w.Free && w.Priority != message.Urgent:
		return Dear
	}
	if w.Over(way) > b.Left(period, used) {
		return OverBudget
	}
	return Taken
}

// Count is a bearer's present period, and its bytes in that so far.
func Count(b contact.Bearer, way link.Way, now time.Time) (period, used int64) {
	period = b.Budget.Period(now)
	if way.Period < period || way.Period > period+1 {
		return period, 0
	}
	return way.Period, way.Used
}

// Carries reports whether work of a priority is among what c names.
func Carries(c contact.Carries, p message.Priority) bool {
	return c >= contact.CarriesUrgent+contact.Carries(p)
}

// WayOf finds a bearer among ways, or the planned link if its name is empty.
func WayOf(ways []link.Way, bearer string) (link.Way, bool) {
	if i := slices.IndexFunc(ways, func(w link.Way) bool { return w.Bearer == bearer }); i >= 0 {
		return ways[i], true
	}
	return link.Way{Bearer: bearer}, false
}

// PassedOver reports whether a router chooses between a bearer and a better one, which is up. No node can then reach it.
func PassedOver(b contact.Bearer, all []contact.Bearer, ways []link.Way) bool {
	for _, better := range all {
		if better.Name == b.Name {
			break
		}
		if way, _ := WayOf(ways, better.Name); better.Via == b.Via && way.State == link.Up {
			return true
		}
	}
	return false
}

// Ready reports whether work may be planned for one of a link's bearers. A standby is woken
// for it, by way of a better bearer of the same link.
func Ready(b contact.Bearer, all []contact.Bearer, ways []link.Way) bool {
	awake := func(b contact.Bearer) bool {
		way, _ := WayOf(ways, b.Name)
		return way.State == link.Up || way.State == link.Unknown
	}
	way, _ := WayOf(ways, b.Name)
	return awake(b) || way.State == link.Standby && slices.ContainsFunc(all, awake) && !PassedOver(b, all, ways)
}

// FreeRate is the bytes a second that a link can carry for good at no cost, whatever its speed.
// It is 0 if the link is paid for, and follows the budget of the bearer that is in use.
func (f *Fleet) FreeRate(from, to *Site) int64 {
	if from == nil || to == nil || f.Plan.Metered(from.Node, to.Node) {
		return 0
	}
	for _, b := range f.Plan.Bearers(from.Node, to.Node) {
		switch way, _ := WayOf(from.Ways[to.Node], b.Name); {
		case way.State != link.Up && way.State != link.Unknown:
		case b.Paid():
			return 0
		case b.Budget.Bytes > 0:
			return b.Budget.Bytes / int64(b.Budget.Length().Seconds())
		default:
			return contact.MaxRate
		}
	}
	return contact.MaxRate
}

// HasTerms reports whether Takes can ever be false for a link.
func (f *Fleet) HasTerms(from, to *Site) bool {
	return len(f.Plan.Bearers(from.Node, to.Node)) > 0 || f.Plan.Metered(from.Node, to.Node)
}

// Takes reports whether a link would carry some work as it now stands. A bearer that is down has no promised opening.
func (f *Fleet) Takes(from, to *Site, w Work, now time.Time) bool {
	bearers, ways := f.Plan.Bearers(from.Node, to.Node), from.Ways[to.Node]
	if _, planned := WayOf(ways, ""); (planned || len(bearers) == 0) && f.PlanTakes(from, to, w, now) {
		return true
	}
	return slices.ContainsFunc(bearers, func(b contact.Bearer) bool {
		way, _ := WayOf(ways, b.Name)
		return Ready(b, bearers, ways) && Refuses(b, way, w, now) == Taken
	})
}

// PlanTakes is Takes for the planned link alone.
func (f *Fleet) PlanTakes(from, to *Site, w Work, now time.Time) bool {
	// Only its upgrade can teach release 2.0 to choose a bearer, so that goes wherever a budget has room.
	objects := func(b contact.Bearer) bool {
		if w.App != spec.SelfApp {
			return b.Restricted()
		}
		way, _ := WayOf(from.Ways[to.Node], b.Name)
		return way.Crossed && w.Over(way) > b.Left(Count(b, way, now))
	}
	if way, _ := WayOf(from.Ways[to.Node], ""); way.Uncounted && slices.ContainsFunc(f.Plan.Bearers(from.Node, to.Node), objects) {
		return false
	}
	return !w.Free || w.Stalled || w.Priority == message.Urgent || !f.Plan.Planned().Metered(from.Node, to.Node)
}

// WorkOf is what a job has yet to get across the link to a site.
func (f *Fleet) WorkOf(j *Job, priority message.Priority, to *Site, now time.Time) Work {
	w := Work{App: j.App, Priority: priority, Free: Carries(f.FreeFor(j.Cluster, now), priority), Stalled: j.Stalled(), job: j}
	for _, p := range j.Patches {
		lacking := f.Lacks(j.Cluster, p).Minus(to.Has[p.Short])
		w.Bytes, w.Begun = w.Bytes+pieces.Bytes(p.Size, lacking), w.Begun || lacking.Count() < p.Count
	}
	return w
}

// Less is a job's work without the pieces that are under way to a site. They may be in the count already.
func (w Work) Less(j *Job, to *Site, underWay []Run) Work {
	for _, run := range underWay {
		if slices.Contains(j.Patches, run.Patch) {
			w.Bytes, w.Begun = max(w.Bytes-pieces.Bytes(run.Patch.Size, span.Set{run.Span}.Minus(to.Has[run.Patch.Short])), 0), true
		}
	}
	return w
}

// freeWay remembers FreeFor for a minute, or until WaysChanged.
type freeWay struct {
	carries contact.Carries
	minute  int64
	changes uint64
}

// WaysChanged is for news of any link's state.
func (f *Fleet) WaysChanged() { f.wayChanges++ }

// HasPaidWays reports whether any link of the fleet is paid for.
func (f *Fleet) HasPaidWays() bool {
	return len(f.Plan.Schedule().Metered) > 0 || slices.ContainsFunc(f.Plan.AllBearers(), contact.Bearer.Paid)
}

// FreeFor is the work that has a free route to a cluster, on which no link has failed for long.
func (f *Fleet) FreeFor(cluster *Site, now time.Time) contact.Carries {
	if f.Self != f.Ground {
		return cluster.Shipment.FreeFor
	}
	if known := (freeWay{cluster.free.carries, now.Unix() / 60, f.wayChanges}); known == cluster.free {
		return known.carries
	}
	cluster.free = freeWay{contact.CarriesUnsaid, now.Unix() / 60, f.wayChanges}
	for p := message.Routine; p <= message.Bulk && f.HasPaidWays() && f.hasFreeRoute(cluster, p, now); p++ {
		cluster.free.carries = contact.CarriesUrgent + contact.Carries(p)
	}
	return cluster.free.carries
}

func (f *Fleet) hasFreeRoute(cluster *Site, p message.Priority, now time.Time) bool {
	reached := []*Site{cluster}
	for k := 0; k < len(reached); k++ {
		if f.IsFree(f.Ground, reached[k], p, now) {
			return true
		}
		for _, relay := range cluster.Region.Relays {
			if f.IsFree(relay, reached[k], p, now) && !slices.Contains(reached, relay) {
				reached = append(reached, relay)
			}
		}
	}
	return false
}

// IsFree reports whether a link has a free way for a priority, which has not failed for long.
func (f *Fleet) IsFree(from, to *Site, p message.Priority, now time.Time) bool {
	bearers, ways := f.Plan.Bearers(from.Node, to.Node), from.Ways[to.Node]
	sound := func(way link.Way) bool {
		return !way.State.Failed() && way.State != link.Spent || now.Sub(time.Unix(way.Since, 0)) < freeWayPatience
	}
	if way, listed := WayOf(ways, ""); listed && !way.Uncounted || len(bearers) == 0 {
		plan := f.Plan.Planned()
		if _, planned := plan.Next(from.Node, to.Node, now); planned && !plan.Metered(from.Node, to.Node) && sound(way) && f.FailingFor(from, to, now) == 0 {
			return true
		}
	}
	return slices.ContainsFunc(bearers, func(b contact.Bearer) bool {
		way, _ := WayOf(ways, b.Name)
		return !b.Paid() && sound(way) && (b.Carries == contact.CarriesUnsaid || Carries(b.Carries, p))
	})
}

// Unanswered is since when none of a link's ways has answered its calls, if none does.
func Unanswered(ways []link.Way) (since time.Time, unanswered bool) {
	for _, way := range ways {
		if !way.State.Failed() {
			return time.Time{}, false
		}
		since = Later(since, time.Unix(way.Since, 0))
	}
	return since, len(ways) > 0
}

// OutOfTouch reports whether a relay has stopped answering this node, and has not been heard of since.
func (f *Fleet) OutOfTouch(relay *Site) bool {
	since, unanswered := Unanswered(f.Self.Ways[relay.Node])
	return unanswered && !relay.InventoryAt.After(since.Add(time.Second))
}
