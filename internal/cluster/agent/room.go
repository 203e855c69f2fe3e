package agent

import (
	"maps"
	"slices"

	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
)

// goesBack reports whether a slot needs a release in order to return to it, or to stay up.
func goesBack(s *slot, release digest.Sum) bool {
	hasRun := s.Good != nil && s.Good.Release == release && s.Good.ID == s.Proved
	return s.goingBack || hasRun || release == s.Previous
}

// isUrgent reports whether a preparation may take the room of other apps' releases.
func isUrgent(s *slot, p *preparation) bool {
	judge, judges := s.agent.config.Depot.(depot.RoomJudge)
	return goesBack(s, p.Release) || judges && judge.IsUrgent(p.Release.Short())
}

// hurry lets a preparation that goes back have the disk's reserve.
func hurry(s *slot, p *preparation) {
	if judge, judges := s.agent.config.Depot.(depot.RoomJudge); judges && isUrgent(s, p) {
		for _, release := range append([]digest.Sum{p.Release}, p.Used...) {
			judge.Hurry(release.Short())
		}
	}
}

// makeRoom follows a preparation that has found the disk too full. Any may have the spare trees, and its own app's release
// before the good one. Other apps' are there for their rollbacks, so only urgent work takes those. The controllers still have them.
func makeRoom(s *slot, p *preparation) {
	a, urgent := s.agent, isUrgent(s, p)
	dropSpares(a)
	for _, other := range a.sorted() {
		if (urgent || other == s) && (!other.Previous.IsZero() || len(other.PreviousUsed) > 0) {
			other.Previous, other.PreviousUsed, other.edited = digest.Sum{}, nil, true
			other.changed()
		}
		// Only once, or an urgent release that can never fit would keep all others out.
		if urgent && !p.madeRoom && other != s && isOnlyFetched(other) && !isUrgent(other, other.fetch) {
			displace(other, s.app)
		}
	}
	p.madeRoom = true
}

func dropSpares(a *Agent) {
	for _, name := range slices.Sorted(maps.Keys(a.config.Runtimes)) {
		if recycler, ok := as[Recycler](a.config.Runtimes[name]); ok {
			recycler.DropSpares()
		}
	}
}

// isOnlyFetched reports whether a slot has fetched a release, or is doing so, that nothing else of it needs.
func isOnlyFetched(s *slot) bool {
	if s.fetch == nil || s.fetch.displaced {
		return false
	}
	needed := appendNeeded(s, nil)
	return !slices.Contains(needed[slices.Index(needed, s.fetch.Release)+1:], s.fetch.Release)
}

// displace gives up the release that a slot has fetched and not begun to run, and fetches it again later.
func displace(s *slot, app string) {
	fetch := s.fetch.Fetch
	s.fetch.cancel()
	s.fetch = &preparation{Fetch: fetch, runtime: s.fetch.runtime, displaced: true, stuck: "its disk has given the room to an urgent release of " + app}
	s.fetch.retry = s.agent.loop.After(s.agent.wall(lastRetry), func() { s.fetch = s.prepare(fetch) })
	s.changed()
}
