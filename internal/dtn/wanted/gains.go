package wanted

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/dtn/fleet"
	"lodestar/internal/dtn/schedule"
	"lodestar/internal/protocol/message"
)

const (
	// LeastGain is how much sooner a release must arrive for anyone to be asked.
	LeastGain = 20 * time.Minute
	// margin is added to each request, for the releases that come when it is too late to ask.
	margin = 5 * time.Minute
	// One in tightOdds of the releases that end in a window's doubtful part is taken to miss it.
	tightOdds = 4
	// unrouted is how late a release is taken to be if no planned contact can carry it.
	unrouted = 3 * 24 * time.Hour
)

// Gain is what more time would do for one app on one cluster.
type Gain struct {
	Cluster  contact.Node
	App      string
	Priority message.Priority
	// Arrives is when its newest release would be there, and Sooner by how much that is earlier than planned.
	Arrives time.Time
	Sooner  time.Duration
	// Saves is the sum of that over all the generations that wait.
	Saves time.Duration
	// Tight is set if it fits the plan, but only just. Sooner is then what a miss would cost, and Saves a share of that.
	Tight bool
	// Needs are all needed for that.
	Needs []Need
}

// Need is some time after a planned contact.
type Need struct {
	Contact contact.Contact
	Extra   time.Duration
}

type pair struct {
	cluster contact.Node
	app     string
}

// Gains books a region's work and some extra jobs. It changes the input, which should be a schedule.Copy.
func Gains(in *schedule.Input, extra []*fleet.Job, terms Terms) []Gain {
	spare := spares{terms, in}
	in.Stretch = spare.after
	stretched := schedule.Book(in, extra)
	loads := stretched.Loads()
	over := overruns(loads, spare)
	if len(over) == 0 {
		return nil
	}
	in.Stretch = func(c contact.Contact) time.Duration { return -spare.doubtful(c) }
	gains, routes := compare(schedule.Book(in, extra).Deliveries(), stretched.Deliveries())
	var list []Gain
	for key, links := range lastUses(loads, gains, routes) {
		if g := gains[key].needing(links, over); len(g.Needs) > 0 {
			list = append(list, g)
		}
	}
	slices.SortFunc(list, func(a, b Gain) int { return cmp.Or(cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.App, b.App)) })
	return list
}

// needing adds what a gain needs of some overruns, given when its last bytes leave on each link.
func (g Gain) needing(lastUse map[contact.Link]time.Time, over map[contact.Link][]overrun) Gain {
	g.Tight = true
	for _, link := range slices.SortedFunc(maps.Keys(lastUse), contact.Link.Compare) {
		for _, o := range over[link] {
			by := min(o.by, lastUse[link].Sub(o.contact.End))
			if by > -o.doubtful {
				g.Needs = append(g.Needs, Need{o.contact, min(o.most, (by + o.doubtful + margin).Truncate(time.Minute))})
				g.Tight = g.Tight && by <= 0
			}
		}
	}
	if g.Tight {
		g.Saves /= tightOdds
	}
	return g
}

// overrun is a contact that may be lengthened, and whose cargo ends so long after its planned end. That is negative in its doubtful part.
type overrun struct {
	contact            contact.Contact
	by, most, doubtful time.Duration
}

func overruns(loads []schedule.Load, spare spares) map[contact.Link][]overrun {
	over := map[contact.Link][]overrun{}
	for _, load := range loads {
		// An open contact may have begun earlier or later than planned.
		c := load.Contact
		planned, ok := spare.in.Fleet.Plan.Next(c.From, c.To, c.Start)
		if !ok || !planned.Start.Before(c.End) {
			continue
		}
		if o := (overrun{planned, load.Left.Sub(planned.End), spare.after(planned), spare.doubtful(planned)}); o.most > 0 && o.by > -o.doubtful {
			over[c.Link()] = append(over[c.Link()], o)
		}
	}
	return over
}

// compare finds the pairs that gain enough, and the routes of their jobs that do.
func compare(planned, stretched []schedule.Delivery) (gains map[pair]*Gain, routes map[pair][]schedule.Hop) {
	was := make(map[*fleet.Job]time.Time, len(planned))
	for _, d := range planned {
		was[d.Job] = d.At
	}
	gains, routes = map[pair]*Gain{}, map[pair][]schedule.Hop{}
	for _, d := range stretched {
		sooner := was[d.Job].Sub(d.At)
		if sooner < LeastGain {
			continue
		}
		if was[d.Job].Equal(contact.Forever) {
			sooner = unrouted
		}
		key := pair{d.Job.Cluster.Node, d.Job.App}
		g := gains[key]
		if g == nil {
			g = &Gain{Cluster: key.cluster, App: key.app, Priority: d.Priority}
			gains[key] = g
		}
		g.Priority, g.Arrives, g.Sooner = min(g.Priority, d.Priority), d.At, sooner
		g.Saves += sooner * time.Duration(max(1, d.Job.Waiting))
		routes[key] = append(routes[key], d.Route...)
	}
	return gains, routes
}

// lastUses has, for each pair that gains, when the last of its bytes leaves on each link. It needs all the extra time
// on that link until then, even what others would use, since they would otherwise be in its way.
func lastUses(loads []schedule.Load, gains map[pair]*Gain, routes map[pair][]schedule.Hop) map[pair]map[contact.Link]time.Time {
	uses := map[pair]map[contact.Link]time.Time{}
	note := func(key pair, link contact.Link, left time.Time) {
		if uses[key] == nil {
			uses[key] = map[contact.Link]time.Time{}
		}
		uses[key][link] = fleet.Later(uses[key][link], left)
	}
	delays := map[contact.Link]time.Duration{}
	for _, load := range loads {
		delays[load.Contact.Link()] = load.Contact.Delay
		for _, cargo := range load.Cargo {
			key := pair{cargo.Cluster, cargo.App}
			if g := gains[key]; g != nil && !cargo.Left.After(g.Arrives) {
				note(key, load.Contact.Link(), cargo.Left)
			}
		}
	}
	// A patch crosses a shared hop once, as the cargo of only one of its clusters.
	for key, route := range routes {
		for _, hop := range route {
			link := contact.Link{From: hop.From, To: hop.To}
			note(key, link, hop.Arrives.Add(-delays[link]))
		}
	}
	return uses
}
