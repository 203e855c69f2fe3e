package sim

import (
	"reflect"
	"slices"
	"time"

	"lodestar/internal/content/digest"
	"lodestar/internal/lab/record"
	"lodestar/internal/lab/scenario"
	"lodestar/internal/platform/lan"
)

const (
	// leastApart is the number of clusters from which each site plays in a world of its own.
	leastApart = 100
	// leastLookahead is the shortest delay for which that is worth the exchanges between them.
	leastLookahead = time.Second
	// installing is the time over which such sites get their first apps. All at once, they would need twice the memory.
	installing = setupTime / 8
	// shortLog is how many entries such a site's controllers keep. At their usual length, 6,000 logs take 3 GB.
	shortLog = 16
)

// lookahead is how long sites can play without hearing of each other, or zero if they must share a world.
// They must under a script or IP networks, whose people and routers touch several sites at once,
// and with hotfixes, which add to the catalog that all sites read.
func lookahead(s *scenario.Scenario, options Options) time.Duration {
	contacts := s.Plan.Schedule().Contacts
	plain := reflect.DeepEqual(options.Script, Script{Seed: options.Seed}) && len(s.Weather.IP)+len(s.Weather.Bearers) == 0
	fixes := slices.ContainsFunc(s.Ops, func(op scenario.Op) bool { return s.MayHaveHotfix(&op) })
	if !plain || fixes || len(contacts) == 0 || len(s.Fleet.Clusters) < leastApart && !options.Apart {
		return 0
	}
	least := contacts[0].Delay
	for _, c := range contacts {
		least = min(least, c.Delay)
	}
	for _, opening := range s.Weather.Actual {
		least = min(least, time.Duration(opening.Delay*float64(time.Second)))
	}
	if least < leastLookahead {
		return 0
	}
	return min(least, stride)
}

// playApart gives each relay and cluster a run of its own, in a part of the world. The ground and the
// people stay in r. A part witnesses only its own site, and r gathers what they have all seen.
func (r *run) playApart(lookahead time.Duration) {
	r.parts = map[string]*run{}
	if !r.scenario.Rough { // so the ground loses no op
		r.history.lastRead = map[row]int{}
	}
	for _, site := range r.scenario.Fleet.Sites() {
		if site.Node == r.scenario.Fleet.Ground.Node {
			continue
		}
		fleet := *r.fleet
		fleet.world, fleet.random = r.world.Part(site.Name, lookahead), nil
		part := newWitnesses(&fleet)
		part.storage, part.idPrefix, part.keptEntries = r.storage, site.Name+"/", shortLog
		r.parts[site.Name], r.ordered = part, append(r.ordered, part)
	}
}

// stockGround puts every preinstalled release on each ground replica, so that all are saved at one moment. Were they
// uploaded, the ground would plan each site again for each of its apps, and make patches that the exports then replace.
func (r *run) stockGround() {
	for _, app := range r.scenario.Apps {
		for index := range lan.Replicas {
			if len(app.Preinstalled) > 0 {
				r.groundReplica(index).depot.Import([]digest.Sum{r.catalog.Release(app.Name, 0)}, mustStart)
			}
		}
	}
	r.world.Run(stride)
}

// at is the run that a site's nodes are in.
func (r *run) at(site string) *run {
	if part := r.parts[site]; part != nil {
		return part
	}
	return r
}

// visit calls f in another's world: at once if that is r's own, and otherwise after a delay.
func (r *run) visit(other *run, delay time.Duration, f func()) {
	if other == r {
		f()
	} else {
		r.world.Send(other.world, r.now()+delay, f)
	}
}

// witnessed is the record so far, and then more.
func (r *run) witnessed(more ...[]record.Event) []record.Event {
	logs := [][]record.Event{r.log.Events()}
	for _, part := range r.ordered {
		logs = append(logs, part.log.Events())
	}
	return slices.Concat(append(logs, more...)...)
}

// gather takes over the rest of what the parts have seen, once the run is over.
func (r *run) gather() {
	for _, part := range r.ordered {
		r.adoptWatch(&part.watch)
		r.findings = append(r.findings, part.findings...)
	}
}
