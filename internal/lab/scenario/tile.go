package scenario

import (
	"cmp"
	"fmt"
	"slices"

	"lodestar/internal/dtn/contact"
	"lodestar/internal/lab/emulator"
	"lodestar/internal/protocol/spec"
)

// Tile returns a scenario that many times as large: copies of every relay,
// cluster, app, op and fault around the one ground. The ground's own faults
// happen once.
func (s *Scenario) Tile(copies int) (*Scenario, error) {
	if copies == 1 {
		return s, nil
	}
	big := &Scenario{Header: s.Header}
	big.Name, big.Apps, big.Fleet.Ground = fmt.Sprintf("%s x%d", s.Name, copies), nil, s.Fleet.Ground
	big.Standbys, big.Small = map[string]int{}, map[string]int{}
	schedule := contact.Schedule{Period: s.Plan.Schedule().Period}
	var stride contact.Node
	for _, site := range s.Fleet.Sites() {
		stride = max(stride, site.Node)
	}
	for index := range copies {
		t := tile{index, stride, s.Fleet.Ground.Node}
		t.addSites(big, s)
		t.addCarriers(big, s)
		t.addLinks(&schedule, &big.Weather, s)
		t.addWork(big, s)
		for _, offer := range s.Offers {
			offer.App, offer.Clusters = t.name(offer.App), t.names(offer.Clusters)
			big.Offers = append(big.Offers, offer)
		}
	}
	slices.SortStableFunc(big.Ops, func(a, b Op) int { return cmp.Compare(a.At, b.At) })
	for i := range big.Ops {
		big.Ops[i].Line = i + 1
	}
	SortFaults(big.Faults)
	slices.SortStableFunc(big.Offers, func(a, b Offer) int { return cmp.Compare(a.At, b.At) })
	big.Weather.Carriers = carriersOf(big.Fleet)
	var err error
	big.Plan, err = contact.NewPlan(schedule)
	return big, err
}

// tile renames one copy.
type tile struct {
	index          int
	stride, ground contact.Node
}

func (t tile) name(name string) string { return fmt.Sprint(name, "-t", t.index) }

func (t tile) names(names []string) (renamed []string) {
	for _, name := range names {
		renamed = append(renamed, t.name(name))
	}
	return renamed
}

func (t tile) node(node contact.Node) contact.Node {
	if node == t.ground || node == contact.Node(emulator.Any) {
		return node
	}
	return node + contact.Node(t.index)*t.stride
}

func (t tile) selector(s emulator.Selector) emulator.Selector {
	return emulator.Selector(t.node(contact.Node(s)))
}

func (t tile) site(site spec.Site) spec.Site {
	site.Name, site.Node, site.Bearers = t.name(site.Name), t.node(site.Node), slices.Clone(site.Bearers)
	site.Carrier = t.carrier(site.Carrier)
	for i, b := range site.Bearers {
		site.Bearers[i].Carrier = t.carrier(b.Carrier)
		if b.To != "" && b.To != spec.GroundName {
			site.Bearers[i].To = t.name(b.To)
		}
	}
	return site
}

func (t tile) addSites(big, s *Scenario) {
	for _, relay := range s.Fleet.Relays {
		relay.Site = t.site(relay.Site)
		big.Fleet.Relays = append(big.Fleet.Relays, relay)
	}
	for _, cluster := range s.Fleet.Clusters {
		if count := s.Small[cluster.Name]; count > 0 {
			big.Small[t.name(cluster.Name)] = count
		}
		if count := s.Standbys[cluster.Name]; count > 0 {
			big.Standbys[t.name(cluster.Name)] = count
		}
		cluster.Site = t.site(cluster.Site)
		big.Fleet.Clusters = append(big.Fleet.Clusters, cluster)
	}
}

func (t tile) addLinks(schedule *contact.Schedule, weather *emulator.Weather, s *Scenario) {
	for _, c := range s.Plan.Schedule().Contacts {
		c.From, c.To = t.node(c.From), t.node(c.To)
		schedule.Contacts = append(schedule.Contacts, c)
	}
	for _, l := range s.Plan.Schedule().Metered {
		schedule.Metered = append(schedule.Metered, contact.Link{From: t.node(l.From), To: t.node(l.To)})
	}
	for _, row := range s.Weather.Links {
		copied := row
		copied.From, copied.To = t.selector(row.From), t.selector(row.To)
		// The last matching row wins, so one that all copies share comes once.
		if t.index == 0 || copied != row {
			weather.Links = append(weather.Links, copied)
		}
	}
	for _, outage := range s.Weather.Outages {
		outage.From, outage.To = t.selector(outage.From), t.selector(outage.To)
		weather.Outages = append(weather.Outages, outage)
	}
	for _, opening := range s.Weather.Actual {
		opening.From, opening.To = t.node(opening.From), t.node(opening.To)
		weather.Actual = append(weather.Actual, opening)
	}
	for _, site := range s.Weather.IP {
		site.Node = t.node(site.Node)
		if t.index == 0 || site.Node != t.ground {
			weather.IP = append(weather.IP, site)
		}
	}
	for _, bearer := range s.Weather.Bearers {
		bearer.Node = t.node(bearer.Node)
		weather.Bearers = append(weather.Bearers, bearer)
	}
	for _, download := range s.Weather.Downloads {
		download.From, download.To = t.node(download.From), t.node(download.To)
		weather.Downloads = append(weather.Downloads, download)
	}
}

func (t tile) addWork(big, s *Scenario) {
	for _, app := range s.Apps {
		app.Name, app.Preinstalled = t.name(app.Name), t.names(app.Preinstalled)
		big.Apps = append(big.Apps, app)
	}
	for _, op := range s.Ops {
		op.App, op.Clusters = t.name(op.App), t.names(op.Clusters)
		op.Waves = slices.Clone(op.Waves)
		for i, wave := range op.Waves {
			op.Waves[i] = t.names(wave)
		}
		big.Ops = append(big.Ops, op)
	}
	for _, fault := range s.Faults {
		if fault.Target.Role != Ground {
			fault.Target.Site = t.name(fault.Target.Site)
		} else if t.index > 0 {
			continue
		}
		big.Faults = append(big.Faults, fault)
	}
}
