package ground

import (
	"errors"
	"maps"
	"slices"
	"time"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/dtn/contact"
	"lodestar/internal/ground/ledger/ahead"
	"lodestar/internal/platform/loop"
)

// stockRetry is the time before a replica tries again to copy a build.
const stockRetry = 5 * time.Minute

// stock has the ledger's builds to send ahead, and keeps their releases in this replica's depot while
// that has room to spare. Unlike retention it misses none: they are in no backup, and raise no alert.
type stock struct {
	// builds are by app.
	builds map[string][]ahead.Build

	depot depot.Ground
	now   func() time.Time
	// roomy reports whether the disk has as much again to spare as is held back for urgent deploys.
	roomy func() bool
	// arrived follows each copy, and tidy asks for a collection.
	arrived func(digest.Sum)
	tidy    func()
	// shedThrough is the time of the last build that has given up its room.
	shedThrough int64
	// failed holds the releases that could not be copied since the last retry. True marks one that no replica has.
	failed   map[digest.Sum]bool
	fetching bool
	retry    *loop.Alarm
}

func newStock(g *Ground) *stock {
	s := &stock{
		builds: map[string][]ahead.Build{}, failed: map[digest.Sum]bool{}, depot: g.config.Depot, now: g.config.Node.Now,
		arrived: g.planner.Stocked, tidy: func() { g.retention.tidy.Within(0) },
	}
	s.roomy = func() bool {
		spare, _ := g.spare()
		return spare >= s.depot.Room().Reserve(g.ledger.LargestSeen())
	}
	s.retry = loop.NewAlarm(g.loop, func() {
		maps.DeleteFunc(s.failed, func(_ digest.Sum, nowhere bool) bool { return !nowhere })
		s.fetch()
	})
	return s
}

// replace sets an app's builds, and gives the clusters whose own have changed.
func (s *stock) replace(app string, builds []ahead.Build) (changed []contact.Node) {
	before := s.builds[app]
	delete(s.builds, app)
	if len(builds) > 0 {
		s.builds[app] = builds
	}
	changed = append(onlyIn(before, builds), onlyIn(builds, before)...)
	if len(changed) > 0 {
		for _, build := range slices.Concat(before, builds) {
			delete(s.failed, build.Release) // it may have been uploaded again
		}
		s.fetch()
	}
	slices.Sort(changed)
	return slices.Compact(changed)
}

// onlyIn gives the clusters that have one of some builds, and not the same among others.
func onlyIn(some, others []ahead.Build) (clusters []contact.Node) {
	for _, build := range some {
		alike := slices.DeleteFunc(slices.Clone(others), func(other ahead.Build) bool { return other.Release != build.Release || other.Since != build.Since })
		for _, cluster := range build.Clusters {
			if !slices.ContainsFunc(alike, func(other ahead.Build) bool { return other.IsFor(cluster) }) {
				clusters = append(clusters, cluster)
			}
		}
	}
	return clusters
}

// replaceAll sets every app's, and gives the clusters that have any.
func (s *stock) replaceAll(builds map[string][]ahead.Build) []contact.Node {
	s.builds, s.failed = builds, map[digest.Sum]bool{}
	clusters := map[contact.Node]bool{}
	for _, some := range builds {
		for _, build := range some {
			for _, cluster := range build.Clusters {
				clusters[cluster] = true
			}
		}
	}
	s.fetch()
	return slices.Sorted(maps.Keys(clusters))
}

// releases lists those to keep, in order.
func (s *stock) releases() (releases []digest.Sum) {
	now := s.now().Unix()
	for _, builds := range s.builds {
		for _, build := range builds {
			if build.Since > s.shedThrough && build.Until() > now {
				releases = append(releases, build.Release)
			}
		}
	}
	slices.SortFunc(releases, digest.Sum.Compare)
	return slices.Compact(releases)
}

// review sheds the builds if the disk is filling up.
func (s *stock) review() {
	if len(s.builds) > 0 && !s.roomy() {
		s.shed()
	}
}

// shed lets every build so far go, for good. To copy them again once there is room would only fill it.
func (s *stock) shed() {
	before := s.shedThrough
	for _, builds := range s.builds {
		for _, build := range builds {
			s.shedThrough = max(s.shedThrough, build.Since)
		}
	}
	if s.shedThrough > before {
		s.tidy()
	}
}

// fetch copies the releases that are not here, one at a time.
func (s *stock) fetch() {
	if s.fetching || len(s.builds) == 0 {
		return
	}
	s.review()
	releases := s.releases()
	at := slices.IndexFunc(releases, func(release digest.Sum) bool {
		_, failed := s.failed[release]
		return !failed && !s.depot.Has(release)
	})
	if at < 0 {
		return
	}
	s.fetching = true
	s.depot.Fetch(releases[at], func(err error) {
		s.fetching = false
		if err == nil {
			s.arrived(releases[at])
		} else {
			s.failed[releases[at]] = errors.Is(err, depot.ErrAbsent) && !errors.Is(err, depot.ErrUnheard)
			s.retry.Within(stockRetry)
		}
		s.fetch()
	})
}
