package site

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// spareRetry is in wall time.
const spareRetry = 30 * time.Second

// spares is the depot of a standby whose group has one place. No other controller will be
// left to give it a release, so it copies every one that the cluster may start.
type spares struct {
	depot.Depot
	member *Member
	alarm  *loop.Alarm
	// asked is the last list from the depot's user. Nothing is collected until an agent has given one.
	asked    []digest.Sum
	collects bool
	// copies has each release that is wanted and not here.
	copies map[digest.Sum]*spareCopy
}

type spareCopy struct {
	busy, failed bool
	due          time.Duration
}

// KeepSpares is for a standby. It returns the depot for the rest of the process to use, which may have an agent.
func (m *Member) KeepSpares(store depot.Depot, hasAgent bool) depot.Depot {
	if !m.keeper.Seats().Alone {
		return store
	}
	s := &spares{Depot: store, member: m, collects: !hasAgent}
	s.alarm = loop.NewAlarm(m.config.Loop, s.review)
	m.Watch(func(string) { s.alarm.Within(0) })
	store.Watch(func() { s.alarm.Within(0) })
	s.alarm.Within(0)
	return s
}

// Retain implements depot.Depot.
func (s *spares) Retain(releases []digest.Sum) {
	s.asked, s.collects = releases, true
	s.review()
}

// Expect implements depot.Expecter, if the store does.
func (s *spares) Expect(release digest.Sum, controller lan.Peer) {
	if expecter, ok := s.Depot.(depot.Expecter); ok {
		expecter.Expect(release, controller)
	}
}

func (s *spares) wanted() map[digest.Sum]bool {
	wanted := map[digest.Sum]bool{}
	for _, name := range s.member.keeper.Apps() {
		value := s.member.keeper.App(name)
		for _, version := range []*order.Version{value.Begun.Version, value.LastVerdict().Good} {
			if version != nil && !version.Release.IsZero() && !value.Begun.Remove {
				wanted[version.Release] = true
			}
		}
	}
	return wanted
}

func (s *spares) review() {
	wanted := slices.SortedFunc(maps.Keys(s.wanted()), digest.Sum.Compare)
	if s.collects {
		s.Depot.Retain(slices.Concat(wanted, s.asked))
	}
	before := s.copies
	s.copies = map[digest.Sum]*spareCopy{}
	for _, release := range slices.DeleteFunc(wanted, s.Has) {
		job := cmp.Or(before[release], &spareCopy{})
		s.copies[release] = job
		s.copy(release, job)
	}
}

func (s *spares) copy(release digest.Sum, job *spareCopy) {
	l := s.member.config.Loop
	if job.busy {
		return
	}
	if left := job.due - l.Elapsed(); left > 0 {
		s.alarm.Within(left)
		return
	}
	job.busy = true
	s.Fetch(release, func(err error) {
		if err != nil && !job.failed {
			l.Log().Warn("cannot keep a spare copy of a release", "release", release.Short(), "error", err)
		}
		*job = spareCopy{failed: err != nil, due: l.Elapsed() + loop.Wall(l, spareRetry)}
		s.alarm.Within(0)
	})
}
