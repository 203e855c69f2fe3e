package agent

import (
	"errors"
	"syscall"
	"time"

	"lodestar/internal/cluster/order"
	"lodestar/internal/content/digest"
	"lodestar/internal/platform/loop"
)

// Wall-clock times.
const (
	// lease is how long a permit may be used, from the check of the files that came
	// before asking. It is shorter than the silence after which a controller gives a machine up.
	lease = 2 * time.Second
	// fresh is how old a check may be, to leave enough of the lease for the permit.
	fresh = lease / 2
	// savePatience is how long a start waits for the disk. A full one must not
	// keep apps down.
	savePatience = time.Second

	firstRetry   = 500 * time.Millisecond
	lastRetry    = time.Minute
	refusalRetry = 5 * time.Second
)

// mostLateStarts bounds how often the time for a start doubles.
const mostLateStarts = 10

// RoomChecker is a Runtime that can tell ahead that a start would fail for want
// of room. The instance that it would replace is then left running.
type RoomChecker interface {
	Runtime
	CheckRoom(done func(error))
}

// Prechecker is a Runtime whose Prepare is much quicker if it has lately been told of it.
type Prechecker interface {
	Runtime
	Precheck(app string, release digest.Sum)
}

// SlowStarter is a Runtime whose instance begins some time after Start has returned.
type SlowStarter interface {
	Runtime
	// AfterStart follows a Start, and calls done once that command has begun. It need not if the instance exits first.
	AfterStart(id string, done func())
}

// awaitStart has the slot say that its instance has yet to begin, so that nothing newer is permitted meanwhile.
func awaitStart(s *slot, generation uint64) {
	in := s.instance
	if runtime, slow := as[SlowStarter](in.runtime); slow {
		in.starting = generation
		runtime.AfterStart(in.id, func() {
			in.starting = 0
			s.changed()
		})
	}
}

// starting is the oldest generation that has yet to begin, or 0. A surge may have made its instance outgoing meanwhile.
func starting(s *slot) uint64 {
	for _, in := range s.outgoing {
		if in.starting != 0 {
			return in.starting
		}
	}
	if s.instance == nil {
		return 0
	}
	return s.instance.starting
}

// FilesGiver is a Runtime whose instances can use Files.
type FilesGiver interface {
	Runtime
	// PrepareUsed is Prepare for a release that an app only reads.
	PrepareUsed(app string, release digest.Sum, done func(error))
}

// precheck follows a controller's word that the slot's instance is the next to be replaced.
func (s *slot) precheck() {
	if s.fetch == nil || !s.fetch.ready {
		return
	}
	if runtime, ok := as[Prechecker](s.fetch.runtime); ok {
		runtime.Precheck(s.app, s.fetch.Release)
	}
}

// preparation gets a release's files ready, and keeps trying until it has.
type preparation struct {
	order.Fetch
	runtime Runtime
	ready   bool
	checked time.Duration
	// outdated is set if the app may have changed the files since the check began.
	outdated bool
	// stuck is the error, once there have been two. One may be a damaged chunk
	// that the next fetch repairs.
	stuck     string
	failures  int
	cancelled bool
	// madeRoom is set once it has found the disk full. A displaced one has given its room away, and only waits.
	madeRoom, displaced bool
	retry               loop.Timer
}

func (s *slot) prepare(fetch order.Fetch) *preparation {
	runtime := s.agent.runtime(fetch.Runtime)
	a, p := s.agent, &preparation{Fetch: fetch, runtime: runtime}
	var attempt func()
	finish := func(err error) {
		if p.cancelled {
			retainAgain(a)
			return
		}
		p.ready, p.checked, p.stuck = err == nil, a.loop.Elapsed(), ""
		if err != nil {
			a.loop.Log().Warn("cannot prepare a release", "app", s.app, "release", fetch.Release.Short(), "error", err)
			if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
				makeRoom(s, p)
			}
			if p.failures > 0 {
				p.stuck = err.Error()
			}
			p.retry = a.loop.After(a.wall(min(lastRetry, firstRetry*time.Duration(1+p.failures/2))), attempt)
			p.failures++
		}
		s.changed()
	}
	checkRoom := func(err error) {
		checker, ok := as[RoomChecker](runtime)
		if err != nil || !ok {
			finish(err)
			return
		}
		checker.CheckRoom(func(err error) {
			if s.instance == nil { // there is nothing to lose by trying
				err = nil
			}
			finish(err)
		})
	}
	prepared := func(err error) {
		if err == nil && !p.cancelled && (s.wantsStateful() || s.restore.due()) {
			s.inspect(func() { checkRoom(nil) })
		} else {
			checkRoom(err)
		}
	}
	attempt = func() {
		hurry(s, p)
		s.prepareFrom(p, 0, prepared)
	}
	// The slot's next step retains the release, and must come first.
	s.changed()
	p.retry = a.loop.After(0, attempt)
	return p
}

// prepareFrom gets the Used releases ready from one on, and then the app's own.
func (s *slot) prepareFrom(p *preparation, next int, done func(error)) {
	release, ready := p.Release, func() { layOut(s, p, done) }
	if giver, gives := as[FilesGiver](p.runtime); gives && next < len(p.Used) {
		release, ready = p.Used[next], func() {
			giver.PrepareUsed(s.app, p.Used[next], func(err error) {
				if err != nil || p.cancelled {
					done(err)
					return
				}
				s.prepareFrom(p, next+1, done)
			})
		}
	}
	if s.agent.config.Depot.Has(release) {
		ready()
		return
	}
	s.agent.config.Depot.Fetch(release, func(err error) {
		if err != nil || p.cancelled {
			done(err)
			return
		}
		ready()
	})
}

func (p *preparation) cancel() {
	if p != nil {
		p.cancelled = true
		p.retry.Stop()
	}
}

// launch is the way to one start: the files are checked, then a controller is
// asked, and the start follows its permit at once.
type launch struct {
	files *preparation
	ask   uint64
	// since is when the lease began.
	since   time.Duration
	unasked *unasked
}

func (l *launch) cancel() {
	if l != nil {
		l.files.cancel()
	}
}

// outdate follows the end of an instance, which may write to its release as it stops.
func (l *launch) outdate() {
	if l != nil {
		l.files.outdated = true
	}
}

func (l *launch) asking() uint64 {
	if l == nil {
		return 0
	}
	return l.ask
}

// request asks for a permit. The slot is saved first, so that a power cut just
// after the start cannot make the machine forget its number.
func (s *slot) request(l *launch) {
	if l.files.ready && l.ask == 0 && !s.edited && s.saving == nil && !s.recheck(l) {
		l.ask, l.since = s.agent.draw(), l.files.checked
	}
}

// recheck begins another check if the last is no longer fresh, and reports whether it
// did. Otherwise damage done while a launch waited, for whatever reason, would be started.
func (s *slot) recheck(l *launch) bool {
	if !l.files.outdated && s.agent.loop.Elapsed()-l.files.checked <= s.agent.wall(fresh) {
		return false
	}
	l.files = s.prepare(l.files.Fetch)
	return true
}

type verdict uint8

const (
	undecided verdict = iota
	granted
	// expired means that the launch must begin again, files and all.
	expired
)

// weigh takes one permit. Any controller's is sound, since the keepers were asked, but
// while there is a leader, only that one changes what the machine runs.
func (l *launch) weigh(a *Agent, controller int, permit order.Permit) verdict {
	switch role := a.sessions[controller].role; {
	case role == order.Follower:
		return undecided
	case role == order.Leaderless && a.led() && permit.Instead != nil:
		return undecided
	case a.loop.Elapsed()-l.since > a.wall(lease):
		return expired
	}
	return granted
}
