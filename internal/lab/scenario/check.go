package scenario

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/release"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/units"
	"lodestar/internal/platform/yamlfile"
	"lodestar/internal/protocol/spec"
)

func (s *Scenario) checkHeader() error {
	switch {
	case s.Name == "":
		return yamlfile.Field("name", "it is missing")
	case s.Duration <= 0:
		return yamlfile.Field("duration", "it must be above zero")
	case s.Drain < 0:
		return yamlfile.Field("drain", "it cannot be negative")
	}
	for _, name := range slices.Sorted(maps.Keys(s.Standbys)) {
		if count, most := s.Standbys[name], lan.MostControllers-lan.Replicas; s.Cluster(name) == nil || count < 0 || count > most {
			return yamlfile.Field("standbys."+name, "it must be a cluster of %s, with 0 to %d", FleetFile, most)
		}
	}
	if err := s.checkSmall(); err != nil {
		return err
	}
	for i, app := range s.Apps {
		path := fmt.Sprintf("apps[%d].", i)
		switch {
		case app.Name == "" || s.App(app.Name) != &s.Apps[i]:
			return yamlfile.Field(path+"name", "each app needs a name of its own")
		case app.Size <= 0:
			return yamlfile.Field(path+"size", "it must be above zero")
		case app.Size > release.MaxSize:
			return yamlfile.Field(path+"size", "a release may take up to %v", units.Size(release.MaxSize))
		case !slices.Contains([]AppKind{Binary, Tree, Model, Image}, app.Kind):
			return yamlfile.Field(path+"kind", "%q is not binary, tree, model or image", app.Kind)
		case app.Replicas < 1:
			return yamlfile.Field(path+"replicas", "at least one is needed")
		}
		if err := s.checkClusters(path+"preinstalled", app.Preinstalled); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scenario) checkClusters(path string, names []string) error {
	for _, name := range names {
		if s.Cluster(name) == nil {
			return yamlfile.Field(path, "%s has no cluster %q", FleetFile, name)
		}
	}
	return nil
}

func (s *Scenario) checkTime(at time.Duration, previous *time.Duration) error {
	if at < *previous || at > s.End() {
		return yamlfile.Field("at", "%v is not between the line before, at %v, and the end, at %v", at, *previous, s.End())
	}
	*previous = at
	return nil
}

func (s *Scenario) checkTarget(t Target) error {
	switch t.Role {
	case Ground:
		return nil
	case Relay:
		if !slices.ContainsFunc(s.Fleet.Relays, func(r spec.Relay) bool { return r.Name == t.Site }) {
			return yamlfile.Field("target", "%s has no relay %q", FleetFile, t.Site)
		}
		return nil
	}
	if c := s.Cluster(t.Site); c != nil && t.Role == Machine && t.Index >= c.Machines {
		return yamlfile.Field("target", "%s has only machines 0 to %d", t.Site, c.Machines-1)
	}
	if count := s.Controllers(t.Site); t.Role == Controller && t.Index >= count {
		return yamlfile.Field("target", "%s has only controllers 0 to %d", t.Site, count-1)
	}
	return s.checkClusters("target", []string{t.Site})
}

// opOrder checks each op against those before it.
type opOrder struct {
	scenario *Scenario
	previous time.Duration
	versions map[string]int
	// past lists what was done to each app on each cluster.
	past map[[2]string][]OpKind
}

func newOpOrder(s *Scenario) *opOrder {
	order := &opOrder{scenario: s, versions: map[string]int{}, past: map[[2]string][]OpKind{}}
	for _, app := range s.Apps {
		for _, cluster := range app.Preinstalled {
			order.past[[2]string{app.Name, cluster}] = []OpKind{Deploy}
		}
	}
	return order
}

func (o *opOrder) check(op *Op) error {
	if err := o.scenario.checkTime(op.At, &o.previous); err != nil {
		return err
	}
	if o.scenario.App(op.App) == nil {
		return yamlfile.Field("app", "%s has no app %q", HeaderFile, op.App)
	}
	if err := o.scenario.checkClusters("clusters", op.Clusters); err != nil {
		return err
	}
	if op.Kind == Deploy && !op.Abandon {
		o.versions[op.App]++
		if op.Version != o.versions[op.App] {
			return yamlfile.Field("version", "the next version of %s is %d", op.App, o.versions[op.App])
		}
	}
	if o.scenario.OverQuota(op) {
		return nil
	}
	for _, cluster := range op.Clusters {
		key := [2]string{op.App, cluster}
		past := o.past[key]
		if n := len(past); op.Kind == Rollback && (n < 2 || past[n-1] != Deploy || past[n-2] == Remove) {
			return yamlfile.Field("op", "on %s, a rollback must follow a deploy that replaced another version", cluster)
		}
		o.past[key] = append(past, op.Kind)
	}
	return nil
}
