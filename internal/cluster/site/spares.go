package site

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lodestar/internal/cluster/known"
	"lodestar/internal/cluster/order"
	"lodestar/internal/content/depot"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/lan"
	"lodestar/internal/platform/loop"
)

// spareRetry is in wall time.
const spareRetry = 30 * time.Second

// spareTries bounds the requests for a release that the controller need not have. The first is soon
// repeated, after firstSpareRetry, since a computer that has just started may not have reached the controller.
const spareTries, firstSpareRetry = 20, 2 * time.Second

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
	busy     bool
	failures int
	due      time.Duration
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

// wanted has every release that the controller keeps for a start or a way back. It is false
// for one that the controller need not have, and which is therefore not asked for again and again.
func (s *spares) wanted() map[digest.Sum]bool {
	wanted := map[digest.Sum]bool{}
	for _, name := range s.member.keeper.Apps() {
		value := s.member.keeper.App(name)
		if value.Begun.Remove && value.AtRest() && !value.Settled.CalledOff {
			continue
		}
		want := func(version *order.Version, needed bool) {
			if version == nil {
				return
			}
			wanted[version.Release] = wanted[version.Release] || needed
			for _, used := range version.Used() {
				wanted[used] = wanted[used] || needed && !version.Spec.RunsOnce()
			}
		}
		verdict := value.LastVerdict()
		want(value.Begun.Version, true)
		want(verdict.Good, !value.Begun.Remove)
		want(value.Begun.Spared, false)
		judged := value.Probation.Generation >= verdict.Proven && value.Probation.Stage != known.Trying
		want(verdict.Prior, verdict.Good != nil && verdict.Good.Spec.Rollout.Probation > 0 && !judged)
	}
	delete(wanted, digest.Sum{})
	return wanted
}

func (s *spares) review() {
	needed := s.wanted()
	wanted := slices.SortedFunc(maps.Keys(needed), digest.Sum.Compare)
	if s.collects {
		s.Depot.Retain(slices.Concat(wanted, s.asked))
	}
	before := s.copies
	s.copies = map[digest.Sum]*spareCopy{}
	for _, release := range slices.DeleteFunc(wanted, s.Has) {
		job := cmp.Or(before[release], &spareCopy{})
		s.copies[release] = job
		s.copy(release, job, needed[release])
	}
}

func (s *spares) copy(release digest.Sum, job *spareCopy, needed bool) {
	l := s.member.config.Loop
	if job.busy {
		return
	}
	if left := job.due - l.Elapsed(); left > 0 {
		if needed || job.failures < spareTries {
			s.alarm.Within(left)
		}
		return
	}
	job.busy = true
	s.Fetch(release, func(err error) {
		if err != nil && needed && job.failures == 1 {
			l.Log().Warn("cannot keep a spare copy of a release", "release", release.Short(), "error", err)
		}
		pause := spareRetry
		if err != nil && job.failures == 0 {
			pause = firstSpareRetry
		}
		*job = spareCopy{failures: job.failures + 1, due: l.Elapsed() + loop.Wall(l, pause)}
		s.alarm.Within(0)
	})
}
