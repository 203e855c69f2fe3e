package ground

import (
	"maps"
	"reflect"
	"slices"

	"lodestar/internal/api"
	"lodestar/internal/ground/ledger"
	"lodestar/internal/ground/planner"
	"lodestar/internal/message"
	"lodestar/internal/patch"
	"lodestar/internal/spec"
)

// demands tells the planner of each change in what a pair needs or holds.
type demands struct {
	ledger *ledger.Ledger
	set    func(planner.Demand)
	told   map[ledger.Change]planner.Demand
}

func (d *demands) update(change ledger.Change) {
	if change.Cluster == "" {
		for _, key := range slices.SortedFunc(maps.Keys(d.told), compareChanges) {
			if gone := d.told[key]; d.ledger.Pair(key.Cluster, key.App) == nil {
				d.set(planner.Demand{Cluster: gone.Cluster, App: gone.App})
				delete(d.told, key)
			}
		}
	}
	for _, pair := range d.ledger.Touched(change) {
		if pair.Cluster == spec.GroundName {
			continue // it has its releases already
		}
		key, demand := ledger.Change{Cluster: pair.Cluster, App: pair.App}, d.of(pair)
		if !reflect.DeepEqual(d.told[key], demand) {
			d.told[key] = demand
			d.set(demand)
		}
	}
}

func (d *demands) of(pair *ledger.Pair) planner.Demand {
	demand := planner.Demand{Cluster: d.ledger.Fleet().Node(pair.Cluster), App: pair.App, Keep: pair.Newest().Keep}
	if format := pair.Site().Report.PatchFormat; format != 0 {
		demand.Plain = format < patch.Version
	}
	var removal uint64
	for _, step := range pair.Steps {
		if step.Removes() {
			removal = step.Generation
		}
	}
	needed := pair.Needed()
	for _, step := range pair.Steps {
		need := slices.ContainsFunc(needed, func(s ledger.Step) bool { return s.Generation == step.Generation })
		if step.Release.IsZero() || (step.Generation < removal && !need) {
			continue
		}
		demand.Team = step.Team
		demand.Intents = append(demand.Intents, planner.Intent{
			Release: step.Release, Priority: step.Priority, Saved: api.Unix(step.Saved), Needed: need, Open: pair.Open(step),
		})
	}
	// A removal on its way may delete any release, unless a required
	// generation holds it up.
	doomed := removal > pair.Reported().Generation && needed[0].Generation >= removal
	for _, holding := range pair.Holdings {
		if holding.Carried || (holding.Whole && !doomed) {
			demand.Held = append(demand.Held, holding.Release)
		}
	}
	for _, damage := range pair.Site().Report.Damage {
		current := damage.Release.Short() == pair.Reported().Release
		if current || slices.ContainsFunc(pair.Holdings, func(h ledger.Holding) bool { return h.Release == damage.Release }) {
			demand.Damaged = append(demand.Damaged, damage)
		}
		// No intent asks for the release that a failed generation returns to.
		if current && pair.Reported().State == message.Failed && !pair.Newest().Removes() {
			demand.Intents = append(demand.Intents, planner.Intent{
				Release: damage.Release, Priority: message.Urgent, Saved: api.Unix(pair.Newest().Saved), Needed: true, Open: true,
			})
		}
	}
	return demand
}
